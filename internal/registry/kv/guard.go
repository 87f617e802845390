package kv

import (
	"context"
	"crypto/rand"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/torpor-dev/torpor/internal/actor"
)

// WriteGuarded applies op and writes the key guard, unless guard has changed since the revision seen, or one of also fails.
// It returns the revision of the write, or 0 if no copy of it has been applied or ever will be.
// The error is Unconfirmed if nobody can tell.
//
// Others may have written both keys between two copies of the transaction, so only the guard's history can show an earlier copy.
func (r *Client) WriteGuarded(ctx context.Context, guard string, seen int64, op *pb.RequestOp, also ...*pb.Compare) (int64, error) {
	nonce := rand.Text()
	resp, err := r.Txn(ctx, &pb.TxnRequest{
		Compare: append(When(Unchanged(guard, seen)), also...),
		Success: Do(op, Put(guard, []byte(nonce))),
		Failure: Do(Get(guard)),
	})
	if err != nil {
		return 0, err
	}
	if resp.Succeeded {
		return resp.Header.Revision, nil
	}
	for row := One(resp, 0); row.GetModRevision() > seen; row = One(resp, 0) {
		if string(row.Value) == nonce {
			return row.ModRevision, nil
		}
		earlier := Get(guard)
		earlier.GetRequestRange().Revision = row.ModRevision - 1
		resp, err = r.Run(ctx, earlier) // The read stays out of the batches, because its error would fail the whole batch.
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return 0, actor.Errorf(actor.Unconfirmed, "the change may or may not have been made before another: look, and make it again if need be")
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, nil
}
