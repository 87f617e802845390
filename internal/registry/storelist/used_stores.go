package storelist

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A registry that has been emptied lists only the store servers that have enrolled since. So each server that holds data announces
// itself to any registry on which no node has started. That does not list the server, which may have been retired.
// It tells a rebuild that the server belongs to this registry, and not to another of which this one is a copy.
// It also stops a founding that has overlooked the server.

const (
	// A registry is emptied only while its members are stopped, so a server looks again as soon as its connection breaks.
	// It also does so at each announceEvery, in case it has missed that.
	announceEvery = 10 * time.Second
	// announcePause is the least time between two looks.
	announcePause = 100 * time.Millisecond
)

// KeepAnnouncing announces a store server, whenever that is due and holdsData reports true, until ctx ends.
// Unlike a Registry, it outlives the registry's contents, and tells no member what it has seen of them.
func KeepAnnouncing(ctx context.Context, addrs []string, keys *trust.Keys, s actor.StoreServer, holdsData func() bool) error {
	p, err := kv.NewBarePool(addrs, keys)
	if err != nil {
		return err
	}
	defer p.Close()
	look := kv.Get(schema.GenerationKey).GetRequestRange()
	look.Serializable = true // An old answer does no harm, since the transaction decides.
	announcement := &pb.TxnRequest{
		Compare: kv.When(kv.Absent(schema.GenerationKey)),
		Success: kv.Do(kv.Put(schema.UsedStorePrefix+s.Name, []byte(s.Addr))), // A server that has moved replaces its old announcement.
	}
	for ; ctx.Err() == nil; wait.Sleep(ctx, announcePause) {
		member, err := kv.Call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*grpc.ClientConn, error) {
			resp, err := pb.NewKVClient(c).Range(ctx, look)
			if err == nil && resp.Count == 0 && holdsData() {
				_, err = pb.NewKVClient(c).Txn(ctx, announcement)
			}
			return c, err
		})
		if err == nil {
			connected, cancel := context.WithTimeout(ctx, announceEvery)
			member.WaitForStateChange(connected, connectivity.Ready)
			cancel()
		}
	}
	return nil
}

// Announced returns the name and the address of each server that has announced data.
func (ss Stores) Announced(ctx context.Context) ([]actor.StoreServer, error) {
	return ss.addressesUnder(ctx, schema.UsedStorePrefix)
}
