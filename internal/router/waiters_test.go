package router

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// planCounter is a link that is never slow. Each of the scheduler's plans asks it for its delay.
type planCounter struct{ plans atomic.Int64 }

func (*planCounter) Near(actor.UID) bool                       { return true }
func (*planCounter) Fetch(context.Context, actor.Record) error { return nil }

func (c *planCounter) Delay() time.Duration {
	c.plans.Add(1)
	return 0
}

// A plan looks at every waiter, under the lock that each refusal needs. So thousands of waiters must not cost a plan each.
func TestThousandsOfWaitersShareTheirPlans(t *testing.T) {
	const patient, waiters = 500, 4000
	counter := new(planCounter)
	g := newRig(t, 1, 0, roomy, func(c *node.Config) { c.Link = counter })
	n := g.routers[0].cfg.Reach(g.routers[0].Nodes()[0])
	var queued atomic.Int64
	serve := func(i int, wait time.Duration) error {
		rec := actor.Record{ID: actor.ID(fmt.Sprint(i)), UID: actor.UID{1, byte(i), byte(i >> 8)}, Template: "t"}
		attempt := &peer.Attempt{Kind: peer.Call, Record: rec, Router: 1, Counter: 1, Wait: wait}
		return n.Serve(t.Context(), attempt, func(peer.Event) error {
			queued.Add(1)
			return nil
		})
	}
	for i := range patient { // These keep the line long, however slowly the others come.
		go serve(waiters+i, time.Hour)
	}
	g.await(func() bool { return queued.Load() == patient })

	began := time.Now()
	var waiting sync.WaitGroup
	for i := range waiters {
		waiting.Go(func() {
			if err := serve(i, 2*time.Second); actor.CodeOf(err) != actor.NotDelivered {
				t.Errorf("a request at a node with no workers got %v", err)
			}
		})
	}
	waiting.Wait()
	took := time.Since(began)
	t.Logf("%d plans in %v", counter.plans.Load(), took)
	// The first few hundred to come each get plans of their own.
	if plans, most := counter.plans.Load(), waiters+int64(took/(10*time.Millisecond)); plans > most {
		t.Errorf("%d waiters caused %d plans in %v", waiters, plans, took)
	}
}
