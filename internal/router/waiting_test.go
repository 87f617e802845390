package router

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// withWaiters adds two paths to the rig's guests. Both have every task blocked until g.proceed is closed.
// With /wait that is before the response begins, and with /wait-held it is under a hold, after the response.
func withWaiters(g *rig) {
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/wait":
			self.Block(g.proceed)
		case "/wait-held":
			w.Header().Set(peer.HeaderKeepAwake, "1h")
			go self.Block(g.proceed)
		}
		g.guest(self, w, r)
	}
}

// load returns what the first node says of its workers.
func (g *rig) load() NodeLoad {
	load, err := g.routers[0].Load(g.Context(), "node-0")
	g.check(err)
	return load
}

func (g *rig) awaitWaiting(id actor.ID) {
	uid := g.record(id).UID
	g.await(func() bool { return slices.Contains(g.load().Waiting, uid) })
}

func roomy(c *node.Config) { c.Memory = 4 << 30 }

func TestBlockedActorsShareOneWorker(t *testing.T) {
	g := newRig(t, 1, 1, roomy)
	withWaiters(g)
	var answers []<-chan result
	for i := range 5 {
		id := g.create(actor.ID(fmt.Sprint("a", i)))
		answers = append(answers, g.start(0, call(id, "1", "/wait")))
		g.awaitWaiting(id)
	}
	g.await(func() bool { return len(g.load().Running) == 0 && len(g.load().Waiting) == 5 })
	g.want(g.do(0, call(g.create("b"), "1", "/")), "1")
	close(g.proceed)
	for _, answer := range answers {
		g.want(<-answer, "1")
	}
}

func TestAWaitingActorIsNotCutBeforeItsResponseBegins(t *testing.T) {
	g := newRig(t, 1, 1, func(c *node.Config) { c.CheckpointEvery = time.Nanosecond })
	withWaiters(g)
	a := g.create("a")
	first := g.start(0, call(a, "1", "/wait"))
	g.awaitWaiting(a)
	for _, brief := range []*Request{call(a, "2", "/"), pause(a)} {
		brief.Wait = time.Second
		if res := g.do(0, brief); actor.CodeOf(res.err) != actor.NotDelivered && actor.CodeOf(res.err) != actor.Unconfirmed {
			t.Fatalf("got %q, %v behind a request that has not begun its response", res.body, res.err)
		}
	}
	if stored := g.runtime.Stored(); stored != 0 {
		t.Errorf("%d checkpoints were stored", stored)
	}
	close(g.proceed)
	g.want(<-first, "1")
}

func TestAWaitingActorIsSavedOnceAndPausedWithoutAWorker(t *testing.T) {
	var cuts atomic.Int64
	g := newRig(t, 1, 1, roomy, func(c *node.Config) {
		c.CheckpointEvery = 300 * time.Millisecond
		c.Passed = func(step string) {
			if step == "cut" {
				cuts.Add(1)
			}
		}
	})
	withWaiters(g)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/wait-held")), "1")
	g.awaitWaiting(a)
	before := cuts.Load()
	g.await(func() bool { return g.record(a).Head.Epoch > 0 })
	time.Sleep(time.Second)
	if more := cuts.Load() - before; more > 1 {
		t.Errorf("an actor that did not run was cut %d times", more)
	}
	if !g.record(a).Unsaved {
		t.Error("the loss of its hold would not count as a rollback")
	}

	b := g.create("b")
	g.want(g.do(0, call(b, "1", "/stuck")), "1")
	g.want(g.do(0, pause(a)), "")
	if running := g.load().Running; len(running) != 1 || running[0] != g.record(b).UID {
		t.Errorf("the worker has gone to %v", running)
	}
}

func TestARequestContinuesAWaitingActor(t *testing.T) {
	g := newRig(t, 1, 1)
	withWaiters(g)
	a := g.create("a")
	first := g.do(0, call(a, "1", "/wait-held"))
	g.awaitWaiting(a)
	g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderWokeFrom, "memory", peer.HeaderEpoch, first.Get(peer.HeaderEpoch))
	g.awaitWaiting(a)
}

func TestActorsThatComputeTakeTurnsOnOneWorker(t *testing.T) {
	g := newRig(t, 1, 1, roomy)
	var guests sync.Map
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		guests.Store(r.Header.Get(peer.HeaderActor), self)
		g.guest(self, w, r)
	}
	ids := []actor.ID{g.create("a"), g.create("b"), g.create("c")}
	for _, id := range ids {
		g.want(g.do(0, call(id, "1", "/hold")), "1")
	}
	for range 3 {
		for _, id := range ids {
			guest, _ := guests.Load(string(id))
			g.await(func() bool { return !guest.(*nodetest.Instance).Stopped() })
			if load := g.load(); len(load.Running) > 1 {
				t.Fatalf("%d actors are on one worker", len(load.Running))
			}
		}
	}
	g.want(g.do(0, call(g.create("short"), "1", "/")), "1")
}

func TestACrashDuringAnOutboundCallIsARollback(t *testing.T) {
	g := newRig(t, 1, 1)
	guests := make(chan *nodetest.Instance, 1)
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		select {
		case guests <- self:
		default:
		}
		g.guest(self, w, r)
	}
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, pause(a)), "")
	g.want(g.do(0, resume(a, "node-0")), "")
	if g.record(a).Unsaved {
		t.Fatal("the actor has unsaved work before its call")
	}
	guest := <-guests
	guest.SetOutbound(1)
	g.await(func() bool { return g.record(a).Unsaved })
	guest.Close()
	g.await(func() bool { return g.record(a).Rollbacks == 1 })
}

// A node hears of a call only some time after it has begun, and may die meanwhile. So this guest never reports its call as in use.
func TestNoOutboundBytesLeaveBeforeTheirLossWouldBeCounted(t *testing.T) {
	g := newRig(t, 1, 1)
	var guest atomic.Pointer[nodetest.Instance]
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		guest.Store(self)
		g.guest(self, w, r)
	}
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.check(guest.Load().PassGate(t.Context()))
	g.want(g.do(0, pause(a)), "")
	g.want(g.do(0, resume(a, "node-0")), "")
	if g.record(a).Unsaved {
		t.Fatal("the actor has unsaved work before its call")
	}
	g.check(guest.Load().PassGate(t.Context()))
	if !g.record(a).Unsaved {
		t.Fatal("the guest's bytes have left, and a crash would not count as a rollback")
	}
}
