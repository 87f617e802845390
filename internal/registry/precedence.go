package registry

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A holder that has no log rewrites its actor's record at each delivery, so another write that is conditional on the record
// could lose every race. Once it has lost one, it asks for precedence, and the actor's steps wait for it. Safety does not rest on that.

// These are judgements.
const (
	// precedenceLasts is how long a step waits for a writer, which may have died.
	precedenceLasts = time.Second
	precedencePoll  = 5 * time.Millisecond
)

// withPrecedence has a transaction ask for precedence if it fails while stillWanted holds, and give that up if it succeeds.
func withPrecedence(txn *pb.TxnRequest, uid actor.UID, stillWanted ...*pb.Compare) {
	key := schema.PrecedenceKey(uid)
	txn.Success = append(txn.Success, kv.Del(key))
	txn.Failure = append(txn.Failure, kv.Nested(&pb.TxnRequest{
		Compare: append(stillWanted, kv.Present(schema.UserKey(uid))),
		Success: kv.Do(kv.Put(key, nil)),
	}))
}

// giveWay returns once the key of a precedence has changed. If that takes too long, it removes the key.
func (r *Registry) giveWay(ctx context.Context, precedence *mvccpb.KeyValue) error {
	key := string(precedence.Key)
	for began := time.Now(); time.Since(began) < precedenceLasts && wait.Sleep(ctx, precedencePoll) == nil; {
		resp, err := r.Read(ctx, kv.Get(key))
		if err != nil || kv.One(resp, 0).GetModRevision() != precedence.ModRevision {
			return err
		}
	}
	_, err := r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Unchanged(key, precedence.ModRevision)), Success: kv.Do(kv.Del(key))})
	return err
}
