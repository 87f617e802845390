package registry

import (
	"context"
	"crypto/rand"
	"maps"
	"reflect"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
)

// probeEvery is how often a watch checks that its member is still in touch, and how long the check may take.
const probeEvery = 500 * time.Millisecond

// WatchNodes calls fn with all live nodes, sorted by name: once before it returns, and then
// after each change until ctx ends. It does not go quiet behind a frozen member.
func (r *Registry) WatchNodes(ctx context.Context, fn func([]actor.Node)) error {
	return watch(ctx, r, prefixed(nodePrefix), fn)
}

// WatchStores is WatchNodes for the store's servers, which stay listed while they are down.
func (r *Registry) WatchStores(ctx context.Context, fn func([]actor.StoreServer)) error {
	return watch(ctx, r, prefixed(storePrefix), fn)
}

// Stores returns the store's servers as of now.
func (r *Registry) Stores(ctx context.Context) ([]actor.StoreServer, error) {
	resp, err := r.read(ctx, getSpan(prefixed(storePrefix)))
	if err != nil {
		return nil, err
	}
	return decodeAll(all(resp, 0), decodeJSON[actor.StoreServer])
}

// PutStore adds a store server, or replaces the one of that name.
func (r *Registry) PutStore(ctx context.Context, s actor.StoreServer) error {
	return r.changeStore(ctx, put(storePrefix+s.Name, encodeJSON(s)))
}

// RemoveStore forgets a store server.
func (r *Registry) RemoveStore(ctx context.Context, name string) error {
	return r.changeStore(ctx, del(storePrefix+name))
}

// changeStore applies op in such a way that a late copy cannot undo a later change.
func (r *Registry) changeStore(ctx context.Context, op *pb.RequestOp) error {
	ours := rand.Text()
	resp, err := r.read(ctx, get(storesChangedKey))
	for err == nil && string(one(resp, 0).GetValue()) != ours {
		resp, err = r.txn(ctx, &pb.TxnRequest{
			Compare: when(unchanged(storesChangedKey, one(resp, 0).GetModRevision())),
			Success: do(op, put(storesChangedKey, []byte(ours))),
			Failure: do(get(storesChangedKey)),
		})
		if resp.GetSucceeded() {
			break
		}
	}
	return err
}

// listing is the keys of a span at one revision, and the member that gave them.
type listing struct {
	from     *grpc.ClientConn
	revision int64
	kvs      map[string]*mvccpb.KeyValue
}

func watch[T any](ctx context.Context, r *Registry, s span, fn func([]T)) error {
	var last []T
	show := func(l listing) {
		values := []T{}
		for _, key := range slices.Sorted(maps.Keys(l.kvs)) {
			if v, err := decodeJSON[T](l.kvs[key]); err == nil {
				values = append(values, v)
			} else {
				r.log.Error("ignoring a member of the cluster", "error", err)
			}
		}
		if !reflect.DeepEqual(values, last) {
			last = values
			fn(slices.Clone(values))
		}
	}
	l, err := r.list(ctx, s)
	if err != nil {
		return err
	}
	show(l)
	go func() {
		for {
			follow(ctx, s, l, show)
			sleep(ctx, retryAfter)
			if l, err = r.list(ctx, s); err != nil {
				return // ctx has ended, or the client is closed
			}
			show(l)
		}
	}()
	return nil
}

func (r *Registry) list(ctx context.Context, s span) (listing, error) {
	return call(ctx, r.pool, func(ctx context.Context, c *grpc.ClientConn) (listing, error) {
		resp, err := pb.NewKVClient(c).Range(ctx, getSpan(s).GetRequestRange())
		l := listing{from: c, revision: resp.GetHeader().GetRevision(), kvs: map[string]*mvccpb.KeyValue{}}
		for _, kv := range resp.GetKvs() {
			l.kvs[string(kv.Key)] = kv
		}
		return l, err
	})
}

// follow shows each change after l, for as long as l's member serves linearizable
// reads. A member that is frozen or cut off would just fall silent.
func follow(ctx context.Context, s span, l listing, show func(listing)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for err := error(nil); err == nil && sleep(ctx, probeEvery); {
			brief, cancel := context.WithTimeout(ctx, probeEvery)
			_, err = pb.NewKVClient(l.from).Range(brief, get(identityKey).GetRequestRange())
			cancel()
		}
	}()
	stream, err := pb.NewWatchClient(l.from).Watch(ctx)
	if err != nil {
		return
	}
	create := &pb.WatchCreateRequest{Key: []byte(s.from), RangeEnd: []byte(s.to), StartRevision: l.revision + 1}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv fails too
	for {
		resp, err := stream.Recv()
		if err != nil || resp.Canceled {
			return
		}
		for _, event := range resp.Events {
			if event.Type == mvccpb.Event_DELETE {
				delete(l.kvs, string(event.Kv.Key))
			} else {
				l.kvs[string(event.Kv.Key)] = event.Kv
			}
		}
		show(l)
	}
}
