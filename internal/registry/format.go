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

// formatKey holds the format that the cluster writes. A node of format 4 heeds it too.
const formatKey = logmark.FormatKey

// Format returns the cluster's format, or 0 if it is new or of format 3. The error wraps actor.ErrTooNew if that is a later one.
func (r *Registry) Format(ctx context.Context) (uint64, error) {
	format, _, err := r.readFormat(ctx)
	return format, err
}

// CheckFormat returns the error of Format.
func (r *Registry) CheckFormat(ctx context.Context) error {
	_, err := r.Format(ctx)
	return err
}

// CheckSameFormat is CheckFormat, and also refuses a cluster whose format this program cannot write.
func (r *Registry) CheckSameFormat(ctx context.Context) error {
	format, err := r.Format(ctx)
	if err == nil && format < actor.PreviousFormat {
		return fmt.Errorf("no node of this Torpor's format, %d, has run in the cluster: use the torpor that its nodes run, "+
			"or start them with this one", actor.Format)
	}
	return err
}

// RaiseFormat gives the cluster this program's format, which keeps processes of earlier formats from starting, or from going on.
// While any node has a lease under another name than self, it only returns that name.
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
		if err := r.raiseIf(ctx, unchanged(formatKey, revision), empty(before), empty(after)); err != nil {
			return "", err
		}
	}
}

// SwitchFormat is RaiseFormat for a cluster that serves. It fails if a node of an earlier format has a lease.
// One that takes a lease later is refused: see Session.take.
func (r *Registry) SwitchFormat(ctx context.Context) error {
	leases := prefixed(nodePrefix)
	for {
		resp, err := r.read(ctx, get(formatKey), getSpan(leases))
		if err != nil {
			return err
		}
		if format, err := formatIn(one(resp, 0)); err != nil || format == actor.Format {
			return err
		}
		nodes, err := decodeAll(all(resp, 1), decodeJSON[actor.Node])
		if err != nil {
			return err
		}
		for _, n := range nodes {
			if n.Format < actor.Format {
				return actor.Errorf(actor.Conflict, "the node %s must first run a Torpor of format %d", n.Node, actor.Format)
			}
		}
		noneJoined := modified(leases.from, pb.Compare_LESS, resp.Header.Revision+1)
		noneJoined.RangeEnd = []byte(leases.to)
		if err := r.raiseIf(ctx, unchanged(formatKey, one(resp, 0).GetModRevision()), noneJoined); err != nil {
			return err
		}
	}
}

// raiseIf records this program's format, if the conditions hold.
func (r *Registry) raiseIf(ctx context.Context, conditions ...*pb.Compare) error {
	format := strconv.Itoa(actor.Format)
	// A registry that has no format may be of format 3, and not new. So its identity changes too.
	writes := do(put(formatKey, []byte(format)), put(identityKey, []byte(r.identity+logmark.Raised+format)))
	if _, err := r.txn(ctx, &pb.TxnRequest{Compare: conditions, Success: writes}); err != nil {
		return fmt.Errorf("record the cluster's format: %w", err)
	}
	return nil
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

// formatIn decodes the row of formatKey, which may be nil, and has this process write that format. Any error wraps actor.ErrTooNew.
func formatIn(kv *mvccpb.KeyValue) (format uint64, err error) {
	if kv == nil {
		return 0, nil
	}
	if format, err = strconv.ParseUint(string(kv.Value), 10, 64); err != nil {
		return 0, fmt.Errorf("the registry has the unknown format %.20q: %w", kv.Value, actor.ErrTooNew)
	}
	actor.NoteClusterFormat(format)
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
// A raise to a format that this client can write leaves it so, and the client learns of that before it can read what has followed.
func (r *Registry) txnIfSame(ctx context.Context, also []*pb.Compare, ops []*pb.RequestOp) (*pb.TxnResponse, error) {
	for {
		expected := r.storedIdentity()
		same := append(when(valueIs(identityKey, expected)), also...)
		resp, err := r.pool.txn(ctx, &pb.TxnRequest{Compare: same, Success: ops, Failure: do(get(identityKey))})
		if err != nil || resp.Succeeded {
			return resp, err
		}
		found := string(one(resp, 0).GetValue())
		raisedTo, isRaise := strings.CutPrefix(found, r.identity+logmark.Raised)
		if found == expected || !isRaise {
			return resp, nil
		}
		format, err := formatIn(&mvccpb.KeyValue{Value: []byte(raisedTo)})
		if err != nil {
			r.Disown(err)
		}
		_, known, _ := strings.Cut(expected, logmark.Raised)
		if before, _ := strconv.ParseUint(known, 10, 64); err != nil || format < max(before, actor.PreviousFormat) {
			return resp, nil
		}
		r.raisedIdentity.Store(&found)
	}
}
