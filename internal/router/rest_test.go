package router

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

// awaitSaved waits until the head of an actor that is going to sleep holds all of its work.
func (g *rig) awaitSaved(id actor.ID) {
	g.Helper()
	g.await(func() bool {
		rec := g.record(id)
		return !rec.Unsaved && rec.Head.Epoch == rec.Epoch
	})
}

// restRig has two nodes of one worker. The actor "a" has had the request "1", and is asleep and saved on node-0, where "b" runs.
type restRig struct {
	*rig
	guest       node.Instance // guest is the instance of "a".
	activations atomic.Int64
}

type countsActivations struct {
	node.Registry
	count *atomic.Int64
}

func (c countsActivations) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	if s.WantEntries {
		c.count.Add(1)
	}
	return c.Registry.Apply(ctx, s)
}

func newRestRig(t *testing.T) *restRig {
	t.Parallel()
	g := new(restRig)
	guests := make(chan node.Instance, 100)
	g.rig = newRig(t, 2, 1, func(cfg *node.Config) {
		cfg.Memory = 8 << 30
		cfg.Registry = countsActivations{cfg.Registry, &g.activations}
		cfg.Runtime = altered{cfg.Runtime, func(guest node.Instance) (node.Instance, error) {
			guests <- guest
			return guest, nil
		}}
	})
	g.runtime.Bytes = 1 << 30
	g.want(g.do(0, resume(g.create("a"), "node-0")), "")
	g.guest = <-guests
	g.want(g.do(0, call("a", "1", "/")), "1")
	g.want(g.do(0, resume(g.create("b"), "node-0")), "")
	g.awaitSaved("a")
	g.await(func() bool { return g.nodes[0].Report(0).Saving == 0 })
	if !g.record("a").Held() {
		t.Fatal("the node has released a sleeper that it has room for")
	}
	return g
}

func (g *restRig) awaitRelease() { g.await(func() bool { return !g.record("a").Held() }) }

func TestAHeldSleeperWakesWithNoActivation(t *testing.T) {
	g := newRestRig(t)
	before := g.activations.Load()
	g.want(g.do(1, call("a", "2", "/")), "1 2", peer.HeaderWokeFrom, "memory", peer.HeaderEpoch, "2", peer.HeaderCheckpoint, "1")
	if made := g.activations.Load() - before; made > 0 {
		t.Errorf("the wake made %d activations", made)
	}
}

func TestASavedSleeperLosesNothingWithItsNode(t *testing.T) {
	g := newRestRig(t)
	g.check(g.fence("a"))
	g.want(g.do(1, resume("a", "node-1")), "")
	g.want(g.do(1, call("a", "1", "/")), "1", peer.HeaderReplayed, "true")
	g.want(g.do(0, call("a", "2", "/")), "1 2", peer.HeaderNode, "node-1", peer.HeaderRollbacks, "0")
	if lost := g.record("a").Lost; len(lost) > 0 {
		t.Errorf("%v are lost", lost)
	}
}

func TestAHintTakesASleeperFromItsDeadNode(t *testing.T) {
	g := newRestRig(t)
	g.want(g.do(0, pause("a")), "")
	doomed := actor.Node{Holder: actor.Holder{Node: "doomed", Boot: 1}}
	reg := g.etcd.Connect(t)
	session, err := reg.Nodes().Join(t.Context(), doomed, time.Hour)
	g.check(err)
	_, _, err = reg.Steps().Apply(t.Context(), ownership.Activate(g.record("a"), doomed.Holder))
	g.check(err)
	g.check(session.Leave(t.Context()))

	g.check(g.routers[1].Prefetch(g.Context(), "a"))
	if rec, _, err := g.registry.Actors().Get(g.Context(), "a"); err != nil || rec.Held() || rec.Rollbacks != 0 {
		t.Errorf("after the hint, the record is %+v: %v", rec, err)
	}
}

func TestASleeperThatHasWokenCountsItsRollback(t *testing.T) {
	g := newRestRig(t)
	g.want(g.do(0, call("a", "2", "/")), "1 2")
	g.check(g.fence("a"))
	g.want(g.do(1, call("a", "3", "/")), "1 3", peer.HeaderRollbacks, "1", peer.HeaderEpoch, "3")
}

func TestAHeldSleeperMovesIfItsNodeHasNoWorker(t *testing.T) {
	g := newRestRig(t)
	g.want(g.do(0, call("b", "1", "/stuck")), "1", peer.HeaderNode, "node-0")
	g.want(g.do(0, call("a", "2", "/")), "1 2", peer.HeaderNode, "node-1", peer.HeaderRollbacks, "0")
}

func TestTheDeathOfASleepersSandboxIsNoCrash(t *testing.T) {
	g := newRestRig(t)
	g.guest.Close()
	g.awaitRelease()
	g.want(g.do(0, call("a", "2", "/")), "1 2", peer.HeaderRollbacks, "0")
	if end := timeline.Entries(g.record("a"))[0].End; end != "slept" {
		t.Errorf("the incarnation's end is %q", end)
	}
}

func TestAHeldSleeperIsPausedAndForkedWithNoNewCheckpoint(t *testing.T) {
	g := newRestRig(t)
	g.fork(0, "a", "copy")
	g.want(g.do(1, pause("a")), "{\"checkpoint\":1}\n")
	if g.record("a").Held() {
		t.Error("a paused actor is held")
	}
	g.want(g.do(0, call("copy", "2", "/")), "1 2")
}

func TestAHeldSleeperGetsALargerDiskAtItsNextWake(t *testing.T) {
	g := newRestRig(t)
	change := &Request{ID: "a", Kind: peer.Limit, Wait: time.Minute}
	change.Limits.To.Disk = 8 << 30
	g.want(g.do(0, change), "", peer.HeaderDiskPending, "")
	starts := g.runtime.Starts.Load()
	g.want(g.do(0, call("a", "2", "/")), "1 2")
	if g.runtime.Starts.Load() == starts {
		t.Error("the actor woke in the instance that has the old disk")
	}
}

func TestADrainReleasesHeldSleepers(t *testing.T) {
	g := newRestRig(t)
	g.drain(0)
	g.awaitDrained()
	g.want(g.do(0, call("a", "2", "/")), "1 2", peer.HeaderNode, "node-1", peer.HeaderRollbacks, "0")
}

func TestASleeperIsHeldOnEveryRungUntilItIsClosed(t *testing.T) {
	g := newRestRig(t)
	g.nodes[0].SetMemory(2500 << 20)
	g.await(func() bool { return g.guest.Rung() != schedule.Frozen })
	if rec := g.record("a"); rec.Fence != 1 {
		t.Errorf("the lowered sleeper is at fence %d", rec.Fence)
	}
	g.nodes[0].SetMemory(1 << 20)
	g.awaitRelease()
	<-g.guest.Done()
	g.want(g.do(0, call("a", "2", "/")), "1 2", peer.HeaderRollbacks, "0")
}

func TestAResumeIsRememberedAfterItsSandboxWasClosed(t *testing.T) {
	g := newRestRig(t)
	g.want(g.do(0, resume("a", "node-0")), "")
	g.nodes[0].SetMemory(1 << 20)
	<-g.guest.Done()
	g.nodes[0].SetMemory(8 << 30)
	g.want(g.do(0, resume("b", "node-0")), "")
	g.want(g.do(0, call("b", "1", "/stuck")), "1", peer.HeaderNode, "node-0")
	next := g.start(0, call("a", "2", "/"))
	time.Sleep(time.Second) // That is longer than any other request would wait for a worker.
	close(g.proceed)
	g.want(<-next, "1 2", peer.HeaderNode, "node-0")
}
