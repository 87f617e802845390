package clients

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// hintClients is how many clients send hints at once.
const hintClients = 6

// Hint sends prefetches until ctx ends. Most follow a pause that parks or drops the actor, and most are followed by a
// request, at any moment of the prefetch. A hint promises nothing, so the history has only the pauses and the requests.
func (l *Load) Hint(ctx context.Context, seed uint64) {
	var all sync.WaitGroup
	defer all.Wait()
	for i := range hintClients {
		rng := rand.New(rand.NewPCG(seed, uint64(1000+i)))
		all.Go(func() {
			for continueAfter(ctx, 100*time.Millisecond) {
				if l.suspended.Load() {
					continue
				}
				testActor := pick(rng, l.actors[:len(l.actors)-l.reserved])
				v := &session{Load: l, testActor: testActor, router: pick(rng, l.Routers), rng: rng, running: ctx}
				v.hint()
			}
		})
	}
}

func (v *session) hint() {
	if v.rng.IntN(4) > 0 {
		op := v.op(checker.Pause)
		op.Query = pick(v.rng, []string{"?drop=memory", "?drop=true"})
		v.send(op)
		continueAfter(v.running, v.upTo(time.Second))
	}
	api := client.New(pick(v.rng, v.Routers), v.Token)
	defer api.HTTP.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(v.running, time.Second)
	defer cancel()
	_ = api.Prefetch(ctx, v.Actor.ID) // The router may be down.
	if continueAfter(v.running, v.upTo(500*time.Millisecond)) && v.rng.IntN(4) > 0 {
		v.retry(v.call())
	}
}

// DropAndHint wakes the nth of the load's actors on a node, has that node park it and close it, and sends a hint for it.
// It counts from the least popular, and wraps around. The request that wakes it keeps the node from doubting its hints.
func (c *Canary) DropAndHint(ctx context.Context, node string, n int) error {
	others := c.load.actors[:len(c.load.actors)-c.load.reserved]
	actor := others[len(others)-1-n%len(others)].Actor
	if err := c.callAndDrop(ctx, actor, node, "memory", "true"); err != nil {
		return err
	}
	c.sendHint(ctx, actor)
	return nil
}

// SleepOn calls the canary on a node, and has that node park it or close it.
func (c *Canary) SleepOn(ctx context.Context, node string, closed bool) error {
	if closed {
		return c.callAndDrop(ctx, c.actor, node, "true")
	}
	return c.callAndDrop(ctx, c.actor, node, "memory")
}

// Hint sends a hint for the canary.
func (c *Canary) Hint(ctx context.Context) { c.sendHint(ctx, c.actor) }

// callAndDrop calls an actor on a node, and pauses it once with each value of ?drop.
func (c *Client) callAndDrop(ctx context.Context, actor checker.Actor, node string, drops ...string) error {
	steps := []checker.Op{{Kind: checker.Resume, Query: "?node=" + node}, {Kind: checker.Call}}
	for _, drop := range drops {
		steps = append(steps, checker.Op{Kind: checker.Pause, Query: "?drop=" + drop})
	}
	for _, op := range steps {
		op.Actor = actor
		if _, err := c.retryUntilOK(ctx, op, c.Routers); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) sendHint(ctx context.Context, actor checker.Actor) {
	api := client.New(c.Routers[0], c.Token)
	defer api.HTTP.CloseIdleConnections()
	_ = api.Prefetch(ctx, actor.ID) // The router may be down.
}
