package registry

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

// formatKey holds the latest format of any node that has joined the cluster. A node of format 4 heeds it too.
const formatKey = logmark.FormatKey

// CheckFormat returns an error that wraps actor.ErrTooNew if a node of a later format has joined the cluster. It writes nothing.
func (r *Registry) CheckFormat(ctx context.Context) error {
	_, _, err := r.readFormat(ctx)
	return err
}

// CheckSameFormat is CheckFormat, and also refuses a cluster whose nodes have all been of earlier formats.
func (r *Registry) CheckSameFormat(ctx context.Context) error {
	format, _, err := r.readFormat(ctx)
	if err == nil && format < actor.Format {
		return fmt.Errorf("no node of this Torpor's format, %d, has run in the cluster: use the torpor that its nodes run, "+
			"or start them with this one", actor.Format)
	}
	return err
}

// RaiseFormat is CheckFormat, and also keeps processes of earlier formats from starting, or from going on.
// While one of those has a lease under another name than self, it only returns that name.
func (r *Registry) RaiseFormat(ctx context.Context, self string) (older string, _ error) {
	nodes, own := prefixed(nodePrefix), bootsOf(self)
	before, after := span{nodes.from, own.from}, span{own.to, nodes.to}
	for {
		name, err := r.anyName(ctx, before, after)
		if err != nil {
			return "", err
		}
		format, revision, err := r.readFormat(ctx)
		if err != nil || format == actor.Format {
			return "", err
		}
		if older, _, _ = strings.Cut(name, "\x00"); older != "" {
			return older, nil
		}
		raise := &pb.TxnRequest{
			Compare: when(unchanged(formatKey, revision), empty(before), empty(after)),
			// A registry that has no format may be of format 3, and not new. So its identity changes too.
			Success: do(put(formatKey, []byte(strconv.Itoa(actor.Format))),
				put(identityKey, []byte(r.identity+logmark.Raised+strconv.Itoa(actor.Format)))),
		}
		if _, err := r.txn(ctx, raise); err != nil {
			return "", fmt.Errorf("record the cluster's format: %w", err)
		}
	}
}

func (r *Registry) readFormat(ctx context.Context) (format uint64, revision int64, err error) {
	resp, err := r.read(ctx, get(formatKey))
	if err != nil {
		return 0, 0, fmt.Errorf("read the cluster's format: %w", err)
	}
	kv := one(resp, 0)
	format, err = formatIn(kv)
	return format, kv.GetModRevision(), err
}

// formatIn decodes the row of formatKey, which may be nil. Any error wraps actor.ErrTooNew.
func formatIn(kv *mvccpb.KeyValue) (format uint64, err error) {
	if kv == nil {
		return 0, nil
	}
	if format, err = strconv.ParseUint(string(kv.Value), 10, 64); err != nil {
		return 0, fmt.Errorf("the registry has the unknown format %.20q: %w", kv.Value, actor.ErrTooNew)
	}
	return format, actor.CheckFormat("the registry", format)
}

// storedIdentity returns the value of identityKey, as this client last saw it.
func (r *Registry) storedIdentity() string {
	if raised := r.raisedIdentity.Load(); raised != nil {
		return *raised
	}
	return r.identity
}

// txnIfSame runs a transaction, on the further condition that the registry is still this client's.
// A raise to this client's own format leaves it so.
func (r *Registry) txnIfSame(ctx context.Context, also []*pb.Compare, ops []*pb.RequestOp) (*pb.TxnResponse, error) {
	for {
		expected := r.storedIdentity()
		same := append(when(valueIs(identityKey, expected)), also...)
		resp, err := r.pool.txn(ctx, &pb.TxnRequest{Compare: same, Success: ops, Failure: do(get(identityKey))})
		if err != nil || resp.Succeeded {
			return resp, err
		}
		found := string(one(resp, 0).GetValue())
		if found == expected || found != r.identity+logmark.Raised+strconv.Itoa(actor.Format) {
			return resp, nil
		}
		r.raisedIdentity.Store(&found)
	}
}
