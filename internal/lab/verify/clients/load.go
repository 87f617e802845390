package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Load is uneven traffic over a set of actors.
type Load struct {
	*Client
	nodes  []string
	actors []*testActor
	// reserved counts the actors at the end of the list that get no random sessions: the canary, and those with regular work.
	reserved int
	slow     []checker.Actor
	// light has the actors that Canary.NewLight has made while the load ran. They get no sessions.
	light []*testActor
	// regulars are the clients of the agents and the builders. See AddWaiting.
	regulars []func(context.Context, *rand.Rand)
	// suspended keeps new sessions from starting. See Canary.SuspendLoad.
	suspended atomic.Bool
}

// testActor is what the clients remember of an actor.
type testActor struct {
	checker.Actor
	// mayCrash is set on the actors that are asked to crash. The others show whether a fault did harm.
	mayCrash bool
	// slots bounds the sessions through each router, so that a frozen one does not hold up the others'.
	slots map[string]chan struct{}

	mu sync.Mutex
	// calls has the calls as they were sent, so that they can be repeated.
	calls []checker.Op
	// rollbacks is the highest count that any answer has reported.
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
		s.mayCrash = i%4 == 2
	}
	return l, nil
}

func (l *Load) add(ctx context.Context, name string) (*testActor, error) {
	s := &testActor{Actor: l.actor(name), slots: map[string]chan struct{}{}}
	for _, router := range l.Routers {
		s.slots[router] = make(chan struct{}, 3)
	}
	_, err := l.retryUntilOK(ctx, checker.Op{Kind: checker.Create, Actor: s.Actor}, l.Routers)
	l.actors = append(l.actors, s)
	return s, err
}

// Run starts sessions at random times, rate of them a second, until ctx ends. It
// returns when the last has ended. The seed fixes what is asked, but not the timing.
func (l *Load) Run(ctx context.Context, rate float64, seed uint64) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	rng := rand.New(rand.NewPCG(seed, 0))
	sessions.Go(func() { l.createAndDelete(ctx, rand.New(rand.NewPCG(seed, 1))) })
	for i, a := range l.slow {
		sessions.Go(func() { l.sendSlowRequests(ctx, a, rand.New(rand.NewPCG(seed, uint64(3+i)))) })
	}
	for i, regular := range l.regulars {
		sessions.Go(func() { repeat(ctx, rand.New(rand.NewPCG(seed, uint64(3+len(l.slow)+i))), regular) })
	}
	popular := rand.NewZipf(rng, 1.1, 2, uint64(len(l.actors)-l.reserved-1))
	for continueAfter(ctx, time.Duration(rng.ExpFloat64()/rate*float64(time.Second))) {
		if l.suspended.Load() {
			continue
		}
		v := &session{Load: l, testActor: l.actors[popular.Uint64()], router: pick(rng, l.Routers),
			rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), running: ctx}
		select {
		case v.slots[v.router] <- struct{}{}:
			sessions.Go(func() {
				v.play()
				<-v.slots[v.router]
			})
		default:
		}
	}
}

// createAndDelete creates actors and deletes them under load. It uses an id again, with
// the same request ids, whenever nothing sent to the old actor can still arrive.
func (l *Load) createAndDelete(ctx context.Context, rng *rand.Rand) {
	steady := context.WithoutCancel(ctx)
	a := l.actor("mayfly-0")
	for n := 1; continueAfter(ctx, time.Second); n++ {
		if l.suspended.Load() {
			continue
		}
		var mu sync.Mutex
		settled := true
		do := func(kind checker.Kind, key, router string) checker.Op {
			op := l.Do(steady, checker.Op{Kind: kind, Actor: a, Key: key, Router: router, Wait: 2 * time.Second, Durable: key == "1"})
			mu.Lock()
			defer mu.Unlock()
			settled = settled && !op.Unsettled() && (op.OK() || kind == checker.Call)
			return op
		}
		if do(checker.Create, "", pick(rng, l.Routers)).OK() {
			do(checker.Create, "", pick(rng, l.Routers))
			do(checker.Call, "0", pick(rng, l.Routers))
			do(checker.Call, "1", pick(rng, l.Routers))
			var racing sync.WaitGroup
			for _, key := range []string{"2", "3", "4"} {
				router := pick(rng, l.Routers)
				racing.Go(func() { do(checker.Call, key, router) })
			}
			time.Sleep(time.Duration(rng.IntN(40)) * time.Millisecond)
			do(checker.Delete, "", pick(rng, l.Routers))
			racing.Wait()
			do(checker.Call, "0", pick(rng, l.Routers))
		} else {
			do(checker.Delete, "", pick(rng, l.Routers))
		}
		a.Life++
		if !settled {
			a = l.actor(fmt.Sprint("mayfly-", n))
		}
	}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// continueAfter sleeps for d, and reports whether ctx is still alive.
func continueAfter(ctx context.Context, d time.Duration) bool {
	_ = wait.Sleep(ctx, d) // The context is checked below, in case it ended just as the time ran out.
	return ctx.Err() == nil
}
