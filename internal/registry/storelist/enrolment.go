package storelist

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// enrolmentEvery is the time between two looks of AwaitEnrolment.
const enrolmentEvery = time.Second

// AwaitEnrolment waits until the catalog has the entry that the named store server made in that Instance, or the entry is gone.
// It reports whether the entry was lost with the registry's contents. One that goes from the same Instance has been retired.
// Like KeepAnnouncing, it outlives the registry's contents.
func AwaitEnrolment(ctx context.Context, addrs []string, keys *trust.Keys, name, instance string) (lost bool, _ error) {
	p, err := kv.NewBarePool(addrs, keys)
	if err != nil {
		return false, err
	}
	defer p.Close()
	look := &pb.TxnRequest{Success: kv.Do(kv.Get(schema.IdentityKey), kv.Get(schema.StorePrefix+name), kv.Get(schema.MarkKey))}
	for ; ctx.Err() == nil; wait.Sleep(ctx, enrolmentEvery) {
		resp, err := kv.Call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*pb.TxnResponse, error) {
			return pb.NewKVClient(c).Txn(ctx, look)
		})
		if err != nil {
			continue
		}
		now := logmark.IdentityIn(kv.One(resp, 0).GetValue())
		entry := kv.One(resp, 1)
		if entry == nil {
			return now != instance, nil
		}
		if kv.DecodeMark(kv.One(resp, 2).GetValue()).Reached >= entry.CreateRevision {
			return false, nil
		}
		instance = now
	}
	return false, ctx.Err()
}
