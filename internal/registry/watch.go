package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// A watch checks that its member is in touch once it has answered nothing for quietFor.
	// That is longer than between two beats of the usual lease, so a node seldom needs to.
	quietFor = 900 * time.Millisecond
	// probeTimeout is the least time that the member gets to answer that check.
	probeTimeout = 500 * time.Millisecond
	// pausePerKey, times the number of keys, is how long a watch gathers changes after showing one. Every node works
	// through the whole list each time, so a thousand joins that were shown one by one would cost the cluster a billion steps.
	pausePerKey = 250 * time.Microsecond
)

// Watch calls fn with all live nodes, sorted by name: once before it returns, and then
// after changes until ctx ends. It does not go quiet behind a frozen member.
func (ns Nodes) Watch(ctx context.Context, fn func([]actor.Node)) error {
	return watch(ctx, ns.r, prefixed(nodePrefix), func(nodes []actor.Node) {
		ns.r.nodeCount.Store(int64(len(nodes)))
		fn(nodes)
	})
}

// Stores has the calls for the list of store servers, and for what repair remembers of each.
type Stores struct{ r *Registry }

// Stores returns the calls for store servers.
func (r *Registry) Stores() Stores { return Stores{r} }

// Watch is Nodes.Watch for the store's servers, which stay listed while they are down.
func (ss Stores) Watch(ctx context.Context, fn func([]actor.StoreServer)) error {
	return watch(ctx, ss.r, prefixed(storePrefix), fn)
}

// List returns the store's servers as of now.
func (ss Stores) List(ctx context.Context) ([]actor.StoreServer, error) {
	resp, err := ss.r.read(ctx, getSpan(prefixed(storePrefix)))
	if err != nil {
		return nil, err
	}
	return decodeAll(all(resp, 0), decodeJSON[actor.StoreServer])
}

// Put adds a store server, or replaces the one of that name. If s has no mark of filling, it keeps the one that is there.
func (ss Stores) Put(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		next := s
		next.Filling = cmp.Or(s.Filling, current.Filling)
		return putStore(next), nil
	})
}

// Update is Stores.Put for a server that was listed a moment ago. It leaves a retirement as it is, even one that has just ended.
func (ss Stores) Update(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Name == "" {
			return nil, actor.Errorf(actor.Conflict, "%s has just been retired", s.Name)
		}
		next := s.WithRetirementOf(current)
		next.Filling = cmp.Or(s.Filling, current.Filling)
		return putStore(next), nil
	})
}

// MarkFilling gives the named server a new mark of filling, if it is listed.
func (ss Stores) MarkFilling(ctx context.Context, name string) error {
	mark := rand.Text()
	return ss.changeStore(ctx, name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Name == "" {
			return nil, nil
		}
		current.Filling = mark
		return putStore(current), nil
	})
}

// MarkFilled takes the mark of filling that s has off that server. A mark from a later start stays.
func (ss Stores) MarkFilled(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Filling == "" || current.Filling != s.Filling {
			return nil, nil
		}
		current.Filling = ""
		return putStore(current), nil
	})
}

// Remove forgets a store server that is still in the retirement that s shows. It refuses any other,
// since the server may have taken packs after that retirement was cancelled.
func (ss Stores) Remove(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Name != "" && (!current.Retiring || current.Retirement != s.Retirement) {
			return nil, actor.Errorf(actor.Conflict, "the retirement of %s has been cancelled", s.Name)
		}
		return nested(&pb.TxnRequest{Success: do(del(storePrefix+s.Name), del(scrubPrefix+s.Name))}), nil
	})
}

func putStore(s actor.StoreServer) *pb.RequestOp { return put(storePrefix+s.Name, encodeJSON(s)) }

// changeStore applies the write, if any, that change returns for the named server's entry. That entry is zero if there is none.
// A late copy cannot undo a later change.
func (ss Stores) changeStore(ctx context.Context, name string, change func(actor.StoreServer) (*pb.RequestOp, error)) error {
	ours := rand.Text()
	resp, err := ss.r.read(ctx, get(storesChangedKey), get(storePrefix+name))
	for err == nil && string(one(resp, 0).GetValue()) != ours {
		var current actor.StoreServer
		if kv := one(resp, 1); kv != nil {
			if current, err = decodeJSON[actor.StoreServer](kv); err != nil {
				return err
			}
		}
		op, refusal := change(current)
		if op == nil {
			return refusal
		}
		resp, err = ss.r.txn(ctx, &pb.TxnRequest{
			Compare: when(unchanged(storesChangedKey, one(resp, 0).GetModRevision())),
			Success: do(op, put(storesChangedKey, []byte(ours))),
			Failure: do(get(storesChangedKey), get(storePrefix+name)),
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
	kvs      []*mvccpb.KeyValue
}

// view is a span's values in the order of their keys. It decodes only those that change.
type view[T any] struct {
	log *slog.Logger
	// changed has a token while there is a change that values has not returned.
	changed chan struct{}

	mu    sync.Mutex
	items []item[T]
}

// item is one key of a view, with its value as it is stored (text) and as it is decoded.
type item[T any] struct {
	key   string
	text  string
	value T
}

func (v *view[T]) findLocked(key []byte) (int, bool) {
	return slices.BinarySearchFunc(v.items, string(key), func(it item[T], key string) int { return strings.Compare(it.key, key) })
}

// apply makes the puts and deletions as one change. If whole is set, they are all that there is.
func (v *view[T]) apply(events []*mvccpb.Event, whole bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	changed := false
	named := map[string]bool{}
	for _, e := range events {
		named[string(e.Kv.Key)] = true
		i, found := v.findLocked(e.Kv.Key)
		if found && v.items[i].text == string(e.Kv.Value) { // A deletion has no value, so it never matches.
			continue
		}
		changed = true
		if found {
			v.items = slices.Delete(v.items, i, i+1)
		}
		if e.Type == mvccpb.Event_DELETE {
			continue
		}
		if value, err := decodeJSON[T](e.Kv); err == nil {
			v.items = slices.Insert(v.items, i, item[T]{string(e.Kv.Key), string(e.Kv.Value), value})
		} else {
			v.log.Error("ignoring a member of the cluster", "error", err)
		}
	}
	if whole {
		had := len(v.items)
		v.items = slices.DeleteFunc(v.items, func(it item[T]) bool { return !named[it.key] })
		changed = changed || len(v.items) < had
	}
	if changed && len(v.changed) == 0 {
		v.changed <- struct{}{}
	}
}

// replace makes the view equal to a listing.
func (v *view[T]) replace(l listing) {
	puts := make([]*mvccpb.Event, len(l.kvs))
	for i, kv := range l.kvs {
		puts[i] = &mvccpb.Event{Kv: kv}
	}
	v.apply(puts, true)
}

// values returns a copy of the view's values, and takes the token from v.changed.
func (v *view[T]) values() []T {
	v.mu.Lock()
	defer v.mu.Unlock()
	select {
	case <-v.changed:
	default:
	}
	values := make([]T, len(v.items))
	for i, it := range v.items {
		values[i] = it.value
	}
	return values
}

// watch calls fn with the decoded values of a span, once before it returns, and then after changes until ctx ends.
// One goroutine follows the registry and another calls fn, so that a slow fn does not hold up the stream of changes.
func watch[T any](ctx context.Context, r *Registry, s span, fn func([]T)) error {
	l, err := r.list(ctx, s)
	if err != nil {
		return err
	}
	v := &view[T]{log: r.log, changed: make(chan struct{}, 1)}
	v.replace(l)
	fn(v.values())
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for {
			v.replace(l)
			r.follow(ctx, s, l, func(events []*mvccpb.Event) { v.apply(events, false) })
			wait.Sleep(ctx, retryAfter)
			l, err = r.list(ctx, s)
			if err != nil { // ctx has ended, or the client is closed.
				return
			}
		}
	}()
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-v.changed:
			}
			values := v.values()
			fn(values)
			wait.Sleep(ctx, time.Duration(len(values))*pausePerKey)
		}
	}()
	return nil
}

// list reads all of a span, and says which member answered, so that follow can go on from there.
func (r *Registry) list(ctx context.Context, s span) (listing, error) {
	return call(ctx, r.pool, func(ctx context.Context, c *grpc.ClientConn) (listing, error) {
		resp, err := pb.NewKVClient(c).Range(ctx, getSpan(s).GetRequestRange())
		return listing{c, resp.GetHeader().GetRevision(), resp.GetKvs()}, err
	})
}

// follow passes on each change after l, for as long as l's member is in touch with
// the others. One that is frozen or cut off would just fall silent. It returns why it stopped.
func (r *Registry) follow(ctx context.Context, s span, l listing, apply func([]*mvccpb.Event)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		r.pool.awaitSilence(ctx, l.from)
	}()
	stream, err := pb.NewWatchClient(l.from).Watch(ctx)
	if err != nil {
		return err
	}
	create := &pb.WatchCreateRequest{Key: []byte(s.from), RangeEnd: []byte(s.to), StartRevision: l.revision + 1}
	// If Send fails, Recv does too.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	for {
		resp, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case resp.CompactRevision != 0:
			return ErrCompacted
		case resp.Canceled:
			return fmt.Errorf("the registry cancelled a watch: %s", resp.CancelReason)
		}
		apply(resp.Events)
	}
}

// awaitSilence returns once c serves no linearizable read, and another member does. If all
// are slow it keeps waiting, since every node would otherwise ask an overloaded registry for the whole list.
func (p *pool) awaitSilence(ctx context.Context, c *grpc.ClientConn) {
	probe := func(ctx context.Context, c *grpc.ClientConn) (*pb.RangeResponse, error) {
		return pb.NewKVClient(c).Range(ctx, get(identityKey).GetRequestRange())
	}
	for wait.Sleep(ctx, quietFor-p.silence(c)) == nil {
		if p.silence(c) < quietFor {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, max(probeTimeout, 2*p.pace()))
		_, err := probe(brief, c)
		cancel()
		if err == nil {
			p.noteAnswer(c)
			continue
		}
		_, err = call(ctx, p, probe)
		if err != nil || p.silence(c) >= quietFor {
			return
		}
	}
}
