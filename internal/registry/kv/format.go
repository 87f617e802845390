package kv

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Format returns the cluster's format, or 0 if it is new or of format 3. The error wraps actor.ErrTooNew if that is a later one.
func (r *Client) Format(ctx context.Context) (uint64, error) {
	format, _, err := r.ReadFormat(ctx)
	return format, err
}

// CheckFormat returns the error of Format.
func (r *Client) CheckFormat(ctx context.Context) error {
	_, err := r.Format(ctx)
	return err
}

// ErrEarlierFormat means that this program cannot write the cluster's format.
var ErrEarlierFormat = fmt.Errorf("no node of this Torpor's format, %d, has run in the cluster: use the torpor that its nodes run, "+
	"or start them with this one", actor.Format)

// CheckSameFormat is CheckFormat, and may also return ErrEarlierFormat.
func (r *Client) CheckSameFormat(ctx context.Context) error {
	format, err := r.Format(ctx)
	if err == nil && format < actor.PreviousFormat {
		return ErrEarlierFormat
	}
	return err
}

// RaiseIf records this program's format, if the conditions hold.
func (r *Client) RaiseIf(ctx context.Context, conditions ...*pb.Compare) error {
	format := strconv.Itoa(actor.Format)
	// A registry that has no format may be of format 3, and not new. So its identity changes too.
	writes := Do(Put(schema.FormatKey, []byte(format)), Put(schema.IdentityKey, []byte(r.identity+logmark.Raised+format)))
	if _, err := r.Txn(ctx, &pb.TxnRequest{Compare: conditions, Success: writes}); err != nil {
		return fmt.Errorf("record the cluster's format: %w", err)
	}
	return nil
}

func (r *Client) ReadFormat(ctx context.Context) (format uint64, revision int64, err error) {
	resp, err := r.Read(ctx, Get(schema.FormatKey))
	if err != nil {
		return 0, 0, fmt.Errorf("read the cluster's format: %w", err)
	}
	row := One(resp, 0)
	format, err = FormatIn(row)
	return format, row.GetModRevision(), err
}

// FormatIn decodes the row of schema.FormatKey, which may be nil, and has this process write that format. Any error wraps actor.ErrTooNew.
func FormatIn(row *mvccpb.KeyValue) (format uint64, err error) {
	if row == nil {
		return 0, nil
	}
	if format, err = strconv.ParseUint(string(row.Value), 10, 64); err != nil {
		return 0, fmt.Errorf("the registry has the unknown format %.20q: %w", row.Value, actor.ErrTooNew)
	}
	actor.NoteClusterFormat(format)
	return format, actor.CheckFormat("the registry", format)
}

// storedIdentity returns the value of schema.IdentityKey, as this client last saw it.
func (r *Client) storedIdentity() string {
	if raised := r.raisedIdentity.Load(); raised != nil {
		return *raised
	}
	return r.identity
}

// txnIfSame runs a transaction, on the further condition that the registry is still this client's.
// A raise to a format that this client can write leaves it so, and the client learns of that before it can read what has followed.
func (r *Client) txnIfSame(ctx context.Context, also []*pb.Compare, ops []*pb.RequestOp) (*pb.TxnResponse, error) {
	for {
		expected := r.storedIdentity()
		same := append(When(ValueIs(schema.IdentityKey, expected)), also...)
		resp, err := r.pool.Txn(ctx, &pb.TxnRequest{Compare: same, Success: ops, Failure: Do(Get(schema.IdentityKey))})
		if err != nil || resp.Succeeded {
			return resp, err
		}
		found := string(One(resp, 0).GetValue())
		raisedTo, isRaise := strings.CutPrefix(found, r.identity+logmark.Raised)
		if found == expected || !isRaise {
			return resp, nil
		}
		format, err := FormatIn(&mvccpb.KeyValue{Value: []byte(raisedTo)})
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
