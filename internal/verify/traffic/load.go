package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/history"
)

// Load is uneven traffic over a set of actors.
type Load struct {
	*Client
	nodes  []string
	actors []*subject
	// The last so many actors get no visits.
	canaries int
	slow     []history.Actor
}

// subject is what the clients remember of an actor.
type subject struct {
	history.Actor
	// fragile actors are asked to crash. The others show whether a fault did harm.
	fragile bool
	// slots bounds the visits through each router, so that a frozen one does not hold up the others'.
	slots map[string]chan struct{}

	mu        sync.Mutex
	calls     []history.Op // as they were sent
	rollbacks uint64
}

// NewLoad registers the actors. nodes names those to which they may be moved.
func NewLoad(ctx context.Context, c *Client, actors int, nodes []string) (*Load, error) {
	l := &Load{Client: c, nodes: nodes}
	for i := range actors {
		s, err := l.add(ctx, fmt.Sprint(i))
		if err != nil {
			return nil, err
		}
		s.fragile = i%4 == 2
	}
	return l, nil
}

func (l *Load) add(ctx context.Context, name string) (*subject, error) {
	s := &subject{Actor: l.actor(name), slots: map[string]chan struct{}{}}
	for _, router := range l.Routers {
		s.slots[router] = make(chan struct{}, 3)
	}
	_, err := l.insist(ctx, history.Op{Kind: history.Create, Actor: s.Actor}, l.Routers)
	l.actors = append(l.actors, s)
	return s, err
}

// Run starts visits at random times, rate of them a second, until ctx ends. It
// returns when the last has ended. The seed fixes what is asked, but not the timing.
func (l *Load) Run(ctx context.Context, rate float64, seed uint64) {
	var visits sync.WaitGroup
	defer visits.Wait()
	rng := rand.New(rand.NewPCG(seed, 0))
	visits.Go(func() { l.mayflies(ctx, rand.New(rand.NewPCG(seed, 1))) })
	for i, a := range l.slow {
		visits.Go(func() { l.dawdle(ctx, a, rand.New(rand.NewPCG(seed, uint64(3+i)))) })
	}
	popular := rand.NewZipf(rng, 1.1, 2, uint64(len(l.actors)-l.canaries-1))
	for nap(ctx, time.Duration(rng.ExpFloat64()/rate*float64(time.Second))) {
		v := &visit{Load: l, subject: l.actors[popular.Uint64()], router: pick(rng, l.Routers),
			rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), going: ctx}
		select {
		case v.slots[v.router] <- struct{}{}:
			visits.Go(func() {
				v.play()
				<-v.slots[v.router]
			})
		default:
		}
	}
}

// mayflies creates actors and deletes them under load. It uses an id again, with
// the same request ids, whenever nothing sent to the old actor can still arrive.
func (l *Load) mayflies(ctx context.Context, rng *rand.Rand) {
	steady := context.WithoutCancel(ctx)
	a := l.actor("mayfly-0")
	for n := 1; nap(ctx, time.Second); n++ {
		var mu sync.Mutex
		settled := true
		do := func(kind history.Kind, key, router string) history.Op {
			op := l.Do(steady, history.Op{Kind: kind, Actor: a, Key: key, Router: router, Wait: 2 * time.Second, Durable: key == "1"})
			mu.Lock()
			defer mu.Unlock()
			settled = settled && !op.Unsettled() && (op.OK() || kind == history.Call)
			return op
		}
		if do(history.Create, "", pick(rng, l.Routers)).OK() {
			do(history.Create, "", pick(rng, l.Routers))
			do(history.Call, "0", pick(rng, l.Routers))
			do(history.Call, "1", pick(rng, l.Routers))
			var racing sync.WaitGroup
			for _, key := range []string{"2", "3", "4"} {
				router := pick(rng, l.Routers)
				racing.Go(func() { do(history.Call, key, router) })
			}
			time.Sleep(time.Duration(rng.IntN(40)) * time.Millisecond)
			do(history.Delete, "", pick(rng, l.Routers))
			racing.Wait()
			do(history.Call, "0", pick(rng, l.Routers))
		} else {
			do(history.Delete, "", pick(rng, l.Routers))
		}
		a.Life++
		if !settled {
			a = l.actor(fmt.Sprint("mayfly-", n))
		}
	}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// nap sleeps, and reports whether ctx is still alive.
func nap(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
