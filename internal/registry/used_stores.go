package registry

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A registry that has been emptied looks like a new cluster's, and lists only the store servers that have enrolled since.
// So each server that holds data announces itself to any registry on which no node has started. That does not list the server,
// which may have been retired. It only keeps nodes from founding a second cluster.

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
	p, err := newPool(addrs, keys, "", new(witness))
	if err != nil {
		return err
	}
	defer p.close()
	look := get(generationKey).GetRequestRange()
	look.Serializable = true // An old answer does no harm, since the transaction decides.
	announcement := &pb.TxnRequest{
		Compare: when(absent(generationKey)),
		Success: do(put(usedStorePrefix+s.Name, []byte(s.Addr))), // A server that has moved replaces its old announcement.
	}
	for ; ctx.Err() == nil; wait.Sleep(ctx, announcePause) {
		member, err := call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*grpc.ClientConn, error) {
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

func formerStoreKey(name, addr string) string { return formerStorePrefix + name + "\x00" + addr }

// noteFormerStore returns the writes that go with a change to a server's entry, which is zero if there was none. The registry
// has not overlooked a server that it has itself listed, so that one's announcement must not count once it is retired or replaced.
// To delete the announcement would not do, since a retired server that still runs would make it again.
func noteFormerStore(s actor.StoreServer) []*pb.RequestOp {
	if s.Name == "" {
		return nil
	}
	return do(nested(&pb.TxnRequest{Compare: when(absent(generationKey)), Success: do(put(formerStoreKey(s.Name, s.Addr), nil))}))
}

// AnnouncedStores returns the name and the address of each server that has announced data.
func (r *Registry) AnnouncedStores(ctx context.Context) (servers []actor.StoreServer, err error) {
	resp, err := r.read(ctx, getSpan(prefixed(usedStorePrefix)))
	if err != nil {
		return nil, err
	}
	for _, kv := range all(resp, 0) {
		servers = append(servers, actor.StoreServer{Name: strings.TrimPrefix(string(kv.Key), usedStorePrefix), Addr: string(kv.Value)})
	}
	return servers, nil
}

// UnlistedStores returns the names and addresses of the servers that have announced data, and that the registry has never listed.
func (r *Registry) UnlistedStores(ctx context.Context) ([]string, error) {
	resp, err := r.read(ctx, getSpan(prefixed(storePrefix)), getSpan(prefixed(usedStorePrefix)), getSpan(prefixed(formerStorePrefix)))
	if err != nil {
		return nil, err
	}
	servers, err := decodeAll(all(resp, 0), decodeJSON[actor.StoreServer])
	if err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for _, s := range servers {
		listed[s.Addr] = true
	}
	former := map[string]bool{}
	for _, kv := range all(resp, 2) {
		former[string(kv.Key)] = true
	}
	var unlisted []string
	for _, kv := range all(resp, 1) {
		name := strings.TrimPrefix(string(kv.Key), usedStorePrefix)
		addr := string(kv.Value)
		if !listed[addr] && !former[formerStoreKey(name, addr)] {
			unlisted = append(unlisted, name+" at "+addr)
		}
	}
	return unlisted, nil
}
