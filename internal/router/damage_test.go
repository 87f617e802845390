package router

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// altered is a runtime whose guests pass through alter.
type altered struct {
	node.Runtime
	alter func(node.Instance) (node.Instance, error)
}

func (rt altered) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	g, err := rt.Runtime.Start(ctx, rec, t, gate)
	if err != nil {
		return nil, err
	}
	return rt.alter(g)
}

// Whichever node ran the actor last, and whichever alone has its build, one request finds that node.
func TestAnActorFindsTheOneNodeThatCanWakeIt(t *testing.T) {
	const nodes = 3
	var able atomic.Value
	var refusals atomic.Int64
	g := newRig(t, nodes, 1, func(cfg *node.Config) {
		name := cfg.Self.Node
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
			if able.Load() == name {
				return g, nil
			}
			g.Close()
			refusals.Add(1)
			return nil, errors.New("sandbox build is not installed")
		}}
	})
	a := g.create("a")
	for i := range nodes * nodes {
		last := fmt.Sprint("node-", i/nodes)
		next := fmt.Sprint("node-", i%nodes)
		able.Store(last)
		g.want(g.do(0, resume(a, last)), "")
		drop := pause(a)
		drop.Drop = &peer.Drop{Disk: true}
		g.want(g.do(0, drop), "")

		able.Store(next)
		refusals.Store(0)
		req := call(a, fmt.Sprint(i), "/")
		req.Wait = 15 * time.Second
		g.want(g.do(0, req), "", peer.HeaderNode, next, peer.HeaderRollbacks, "0")
		t.Logf("from %s to %s after %d refusals", last, next, refusals.Load())
		g.want(g.do(0, drop), "")
	}
}

// rotten is a guest whose changes cannot be saved, however often that is tried.
type rotten struct{ node.Instance }

type rottenCut struct{ node.Cut }

func (g rotten) Cut() (node.Cut, error) {
	c, err := g.Instance.Cut()
	return rottenCut{c}, err
}

func (rottenCut) Save(context.Context, actor.Fence, actor.PackID) (actor.Root, []actor.PackID, error) {
	return actor.Root{}, nil, fmt.Errorf("a page that spilled fails its checksum: %w: %w", actor.ErrDamaged, actor.ErrChangesDamaged)
}

// Or it would go on acknowledging requests that no checkpoint can ever hold.
func TestASaveThatMeetsDamageEndsTheIncarnation(t *testing.T) {
	var starts atomic.Int64
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.CheckpointEvery = 10 * time.Millisecond
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
			if starts.Add(1) == 2 {
				return rotten{g}, nil
			}
			return g, nil
		}}
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	drop := pause(a)
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")

	durable := call(a, "2", "/")
	durable.Durable = true
	done := g.start(0, durable)
	g.await(func() bool { return g.record(a).Rollbacks == 1 })
	g.wantError(<-done, actor.Interrupted)
	g.want(g.do(0, call(a, "3", "/")), "1 3", peer.HeaderRollbacks, "1")
}

// overDamage is a guest whose saves need stored bytes that cannot be read while damaged is set.
type overDamage struct {
	node.Instance
	damaged *atomic.Bool
}

type overDamageCut struct {
	node.Cut
	damaged *atomic.Bool
}

func (g overDamage) Cut() (node.Cut, error) {
	c, err := g.Instance.Cut()
	return overDamageCut{c, g.damaged}, err
}

func (c overDamageCut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	if c.damaged.Load() {
		return actor.Root{}, nil, fmt.Errorf("read the index: %w: %w", actor.ErrDamaged, actor.ErrPackNotFound)
	}
	return c.Cut.Save(ctx, fence, lent)
}

// A disk may come back, and a crash would only lead to the same damaged checkpoint.
func TestASaveOutlastsDamageInTheStore(t *testing.T) {
	t.Parallel()
	var damaged atomic.Bool
	damaged.Store(true)
	defer damaged.Store(false)
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) { return overDamage{g, &damaged}, nil }}
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	hasty := pause(a)
	hasty.Wait = time.Second
	if res := g.do(0, hasty); res.err == nil {
		t.Fatalf("the pause succeeded, with %s rollbacks", res.Get(peer.HeaderRollbacks))
	}
	damaged.Store(false)
	g.want(g.do(0, pause(a)), "", peer.HeaderRollbacks, "0")
	g.want(g.do(0, call(a, "2", "/")), "1 2")
}

// stuck is a guest that waits for a page which the store cannot give, so that it can be killed but not stopped.
type stuck struct {
	node.Instance
	inCut bool
	waits func()
}

func (g stuck) wait() error {
	g.waits()
	<-g.Done()
	return g.Err()
}

func (g stuck) Freeze() error {
	if g.inCut {
		return g.Instance.Freeze()
	}
	return g.wait()
}

func (g stuck) Cut() (node.Cut, error) { return nil, g.wait() }

func TestDeletingAStuckActorFreesItsWorker(t *testing.T) {
	for name, inCut := range map[string]bool{"in a freeze": false, "in a cut": true} {
		t.Run(name, func(t *testing.T) {
			var starts atomic.Int64
			waiting := make(chan struct{})
			g := newRig(t, 1, 1, func(cfg *node.Config) {
				cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
					if starts.Add(1) == 1 {
						context.AfterFunc(t.Context(), g.Close)
						return stuck{g, inCut, sync.OnceFunc(func() { close(waiting) })}, nil
					}
					return g, nil
				}}
			})
			a, b := g.create("a"), g.create("b")
			g.want(g.do(0, call(a, "1", "/")), "1")
			paused := g.start(0, pause(a))
			<-waiting
			rec, err := g.registry.Actors().Delete(t.Context(), a)
			g.check(err)
			g.routers[0].Forget(t.Context(), rec)
			g.want(g.do(0, call(b, "1", "/")), "1")
			g.wantError(<-paused, actor.NotFound)
		})
	}
}

// lingering is a guest that has hung up, and takes its time to die.
type lingering struct {
	node.Instance
	dead chan struct{}
}

func (g lingering) Done() <-chan struct{} { return g.dead }
func (g lingering) Exiting() bool         { close(g.dead); return true }

func TestAGuestThatIsSlowToDieGetsNoFurtherRequest(t *testing.T) {
	var starts atomic.Int64
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
			if starts.Add(1) == 1 {
				return lingering{g, make(chan struct{})}, nil
			}
			return g, nil
		}}
	})
	a := g.create("a")
	g.wantError(g.do(0, call(a, "1", "/crash")), actor.Interrupted)
	g.want(g.do(0, call(a, "2", "/")), "2", peer.HeaderRollbacks, "1")
}
