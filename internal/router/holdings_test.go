package router

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

type readCounter struct {
	Registry
	reads *atomic.Int64
}

func (c readCounter) Get(ctx context.Context, id actor.ID) (actor.Record, bool, error) {
	c.reads.Add(1)
	return c.Registry.Get(ctx, id)
}

// holdOn wakes an actor on a node through the first router, and returns once the actor's directory has heard of that.
func (g *rig) holdOn(id actor.ID, node string) {
	g.Helper()
	g.want(g.do(0, &Request{ID: id, Kind: peer.Resume, Node: node, Wait: time.Minute}), "")
	rec := g.record(id)
	directory, _ := g.routers[0].nodes.directoryOf(id)
	for _, r := range g.routers {
		g.await(func() bool {
			h, _ := r.cfg.Holdings.known.Get(id)
			return r.cfg.Self != directory.Holder || h.UID == rec.UID && h.Fence == rec.Fence
		})
	}
}

func TestNoRouterReadsTheRegistryForACallToAHeldActor(t *testing.T) {
	t.Parallel()
	g := newRig(t, 12, 1)
	var reads atomic.Int64
	for _, r := range g.routers {
		r.cfg.Registry = readCounter{r.cfg.Registry, &reads}
		r.cfg.Holdings.timeout = time.Minute
		r.cfg.Lease = time.Hour // No node then counts as silent, however busy the machine.
	}
	id := g.create("a")
	for _, node := range []string{"node-3", "node-7"} { // At the second, what each router remembers is stale.
		g.holdOn(id, node)
		reads.Store(0)
		for i := range g.routers {
			g.want(g.do(i, call(id, fmt.Sprint(node, "-", i), "/")), "", peer.HeaderNode, node)
		}
		if n := reads.Load(); n > 0 {
			t.Errorf("with the actor on %s, the routers read %d records", node, n)
		}
	}
}

func TestWhatARouterRemembersNeverShowsInAnError(t *testing.T) {
	t.Parallel()
	g := newRig(t, 3, 1)
	id := g.create("a")
	first := g.record(id)
	g.want(g.do(1, call(id, "old", "/")), "old")
	g.check(g.routers[0].Delete(t.Context(), id))
	g.wantError(g.do(1, call(id, "gone", "/")), actor.NotFound)
	older := call(id, "older", "/")
	older.CreatedUpTo = first.Created - 1
	g.wantError(g.do(1, older), actor.NotFound)

	g.create(id)
	forFirst := call(id, "first", "/")
	forFirst.UID = first.UID
	g.wantError(g.do(1, forFirst), actor.NotFound)
	forSecond := call(id, "second", "/")
	forSecond.UID = g.record(id).UID
	g.want(g.do(1, forSecond), "second")
}

type oneTenant struct{ full atomic.Bool }

func (o *oneTenant) Of(actor.ID) actor.Tenant { return actor.Tenant{Name: "t", Full: o.full.Load()} }
func (o *oneTenant) WantPermits()             {}

func TestADeletedActorIsNotFoundThoughItsTenantIsFull(t *testing.T) {
	t.Parallel()
	tenant := new(oneTenant)
	g := newRig(t, 2, 1, func(c *node.Config) { c.Tenants = tenant })
	id := g.create("t-a")
	g.want(g.do(1, call(id, "1", "/")), "1")
	tenant.full.Store(true)
	g.wantError(g.do(1, call(id, "2", "/")), actor.OverQuota)
	g.check(g.routers[0].Delete(t.Context(), id))
	g.wantError(g.do(1, call(id, "3", "/")), actor.NotFound)
}

func TestACallDoesNotWaitForASilentNodeThatItsActorHasLeft(t *testing.T) {
	t.Parallel()
	g := newRig(t, 3, 1)
	id := g.create("a")
	g.holdOn(id, "node-2")
	g.want(g.do(1, call(id, "before", "/")), "before")
	g.holdOn(id, "node-0")
	silence := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if a.Record.Holder.Node == "node-2" {
			<-ctx.Done()
			return ctx.Err()
		}
		return n.Serve(ctx, a, emit)
	}
	g.meddle.Store(&silence)
	g.want(g.do(1, call(id, "after", "/")), "before after", peer.HeaderNode, "node-0")
}
