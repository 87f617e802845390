package kv

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/registry/schema"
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

// Listing is the keys of a span at one revision, and the member that gave them.
type Listing struct {
	from     *grpc.ClientConn
	revision int64
	Rows     []*mvccpb.KeyValue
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
		if value, err := DecodeJSON[T](e.Kv); err == nil {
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
func (v *view[T]) replace(l Listing) {
	puts := make([]*mvccpb.Event, len(l.Rows))
	for i, row := range l.Rows {
		puts[i] = &mvccpb.Event{Kv: row}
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

// Watch calls fn with the decoded values of a span, once before it returns, and then after changes until ctx ends.
// One goroutine follows the registry and another calls fn, so that a slow fn does not hold up the stream of changes.
func Watch[T any](ctx context.Context, r *Client, s schema.Span, fn func([]T)) error {
	l, err := r.List(ctx, s)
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
			r.Follow(ctx, s, l, func(events []*mvccpb.Event) { v.apply(events, false) })
			wait.Sleep(ctx, RetryAfter)
			l, err = r.List(ctx, s)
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

// List reads all of a span, and says which member answered, so that follow can go on from there.
func (r *Client) List(ctx context.Context, s schema.Span) (Listing, error) {
	return Call(ctx, r.pool, func(ctx context.Context, c *grpc.ClientConn) (Listing, error) {
		resp, err := pb.NewKVClient(c).Range(ctx, GetSpan(s).GetRequestRange())
		return Listing{c, resp.GetHeader().GetRevision(), resp.GetKvs()}, err
	})
}

// Follow passes on each change after l, for as long as l's member is in touch with
// the others. One that is frozen or cut off would just fall silent. It returns why it stopped.
func (r *Client) Follow(ctx context.Context, s schema.Span, l Listing, apply func([]*mvccpb.Event)) error {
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
	create := &pb.WatchCreateRequest{Key: []byte(s.From), RangeEnd: []byte(s.To), StartRevision: l.revision + 1}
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
func (p *Pool) awaitSilence(ctx context.Context, c *grpc.ClientConn) {
	probe := func(ctx context.Context, c *grpc.ClientConn) (*pb.RangeResponse, error) {
		return pb.NewKVClient(c).Range(ctx, Get(schema.IdentityKey).GetRequestRange())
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
		_, err = Call(ctx, p, probe)
		if err != nil || p.silence(c) >= quietFor {
			return
		}
	}
}
