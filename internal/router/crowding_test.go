package router

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// Each guest computes for ever, in a request or under a hold, and the node has room for one of them.
func TestBusyActorsTakeTurnsInRAM(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 4, func(c *node.Config) { c.Memory = 200 << 20 })
	g.runtime.Bytes = 130 << 20
	var progress [3]atomic.Int64
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		mine := &progress[r.URL.Path[1]-'0']
		compute := func() {
			for t.Context().Err() == nil {
				self.AwaitWorker()
				mine.Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		}
		if r.URL.Path == "/0" {
			compute()
			return
		}
		w.Header().Set(peer.HeaderKeepAwake, "1h")
		go compute()
	}
	ids := []actor.ID{g.create("a"), g.create("b"), g.create("c")}
	g.start(0, call(ids[0], "1", "/0"))
	g.await(func() bool { return progress[0].Load() > 0 })
	for i := 1; i < len(ids); i++ {
		g.want(g.do(0, call(ids[i], "1", fmt.Sprint("/", i))), "")
	}
	for i, id := range ids {
		before := progress[i].Load()
		g.await(func() bool { return progress[i].Load() > before+10 })
		if rec := g.record(id); !rec.Held() || rec.Fence != 1 {
			t.Errorf("%s has been put to sleep in the middle of its work", id)
		}
	}
}

// The node has room for one of two guests, and neither can answer until the other has run, as when one has called the other.
// A drain waits for both answers, and so does a stop.
func TestActorsThatMustLeaveStillTakeTurnsInRAM(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 2, func(c *node.Config) { c.Memory = 200 << 20 })
	g.runtime.Bytes = 130 << 20
	var began, ranInDrain atomic.Int64
	var draining atomic.Bool
	g.runtime.Serve = func(self *nodetest.Instance, _ http.ResponseWriter, r *http.Request) {
		bit := int64(1) << (r.URL.Path[1] - '0')
		began.Or(bit)
		for ; ranInDrain.Load() != 3 && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			self.AwaitWorker()
			if draining.Load() {
				ranInDrain.Or(bit)
			}
		}
	}
	first := g.start(0, call(g.create("a"), "1", "/0"))
	g.await(func() bool { return began.Load() == 1 })
	second := g.start(0, call(g.create("b"), "1", "/1"))
	g.await(func() bool { return began.Load() == 3 })
	g.check(g.nodes[0].Drain(g.Context(), peer.Drain{}))
	draining.Store(true)
	g.await(func() bool { return ranInDrain.Load() == 3 })
	g.await(func() bool { return len(first) == 1 && len(second) == 1 })
	g.want(<-first, "")
	g.want(<-second, "")
}

// beating is a guest whose server has always just answered it, and whose lowering would free nothing.
type beating struct{ node.Instance }

func (beating) LastAnswered() time.Time { return time.Now() }
func (beating) ArrivedSinceCut() bool   { return false }
func (beating) HoldCalls(bool)          {}
func (beating) HeldCalls() int          { return 0 }

func (g beating) Footprint(schedule.Rung) int64 { return g.Instance.Footprint(schedule.Frozen) }
func (g beating) Resident() int64               { return g.Footprint(schedule.Frozen) }

// giveWay returns an actor that has just been put to sleep between two calls. cameBack gets the result of its ComeBack.
func giveWay(t *testing.T, cameBack chan<- error, tweaks ...func(*node.Config)) (g *rig, agent actor.ID) {
	var starts atomic.Int64
	g = newRig(t, 1, 2, func(c *node.Config) {
		c.Memory = 200 << 20
		c.ComeBack = func(ctx context.Context, rec actor.Record, limit time.Time) error {
			cameBack <- g.routers[0].ComeBack(ctx, rec, limit)
			return nil
		}
		c.Runtime = altered{c.Runtime, func(in node.Instance) (node.Instance, error) {
			if starts.Add(1) == 1 {
				return beating{in}, nil
			}
			return in, nil
		}}
		for _, tweak := range tweaks {
			tweak(c)
		}
	})
	g.runtime.Bytes = 130 << 20
	agent = g.create("agent")
	g.want(g.do(0, call(agent, "1", "/")), "1")
	time.Sleep(aWhile)
	g.want(g.do(0, call(g.create("other"), "1", "/")), "1")
	return g, agent
}

func TestAnActorThatSleptBetweenTwoCallsComesBack(t *testing.T) {
	t.Parallel()
	cameBack := make(chan error, 1)
	g, agent := giveWay(t, cameBack)
	g.check(<-cameBack)
	if rec := g.record(agent); !rec.Held() || !rec.Unsaved {
		t.Errorf("the actor does not go on with its calls: %+v", rec)
	}
	g.want(g.do(0, call(agent, "2", "/")), "1 2", peer.HeaderRollbacks, "0")
}

func TestAPauseKeepsAnActorThatGaveWayAsleep(t *testing.T) {
	t.Parallel()
	cameBack := make(chan error, 1)
	g, agent := giveWay(t, cameBack)
	g.want(g.do(0, pause(agent)), "")
	g.check(<-cameBack)
	if g.record(agent).Held() {
		t.Error("the actor was paused, and has been woken with no request")
	}
}

// unstartable is a runtime that starts no instance while broken is set.
type unstartable struct {
	node.Runtime
	broken *atomic.Bool
}

func (rt unstartable) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	if rt.broken.Load() {
		return nil, context.DeadlineExceeded
	}
	return rt.Runtime.Start(ctx, rec, t, gate)
}

// The actor's node forgets it, as one that is killed does. The registry then has all that another needs, even after a wake has failed.
func TestAnActorThatGaveWayComesBackWithoutItsNode(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	g, agent := giveWay(t, nil, func(c *node.Config) {
		c.ComeBack = func(context.Context, actor.Record, time.Time) error { return nil }
		c.Runtime = unstartable{c.Runtime, &broken}
	})
	g.await(func() bool { return g.record(agent).GaveWay })
	timers := g.timers(agent)
	if len(timers) != 1 || time.Until(timers[0].At) > actor.WakeCheck {
		t.Fatalf("the actor has the timers %+v", timers)
	}

	g.routers[0].drop(t.Context(), peer.Drop{UID: g.record(agent).UID}, "node-0")
	broken.Store(true)
	// The call's time is up after seven failed wakes. A real deadline may fall within a wake, and a slow node then leaves it in doubt.
	var failed atomic.Int64
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if failed.Load() == 7 {
			return actor.Errorf(actor.NotDelivered, "its time is up")
		}
		err := n.Serve(ctx, a, emit)
		if back, ok := errors.AsType[*peer.TurnedBack](err); ok && back.Reason == peer.Failed {
			failed.Add(1)
		}
		return err
	}))
	g.wantError(g.do(0, call(agent, "2", "/")), actor.NotDelivered)
	if failed.Load() != 7 {
		t.Fatalf("the call was refused after %d failed wakes", failed.Load())
	}
	g.meddle.Store(nil)
	broken.Store(false)
	g.await(func() bool { return !g.record(agent).Held() })

	g.check(g.routers[0].BringBack(t.Context(), g.record(agent), timers[0].Away))
	if rec := g.record(agent); !rec.Held() || !rec.Unsaved {
		t.Errorf("the actor does not go on with its calls: %+v", rec)
	}
}

// unlowerable is a guest whose lowering would free nothing. It stands for many guests whose sandboxes fill the node.
type unlowerable struct{ node.Instance }

func (g unlowerable) Footprint(schedule.Rung) int64 { return g.Instance.Footprint(schedule.Frozen) }
func (g unlowerable) Resident() int64               { return g.Footprint(schedule.Frozen) }

// A held actor is never put to sleep, and a node keeps its bound. So the wake must go to another node, or be refused.
func TestAWakeThatSandboxesUnderHoldsKeepOutGoesElsewhereOrIsRefused(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 2, func(c *node.Config) {
		c.Memory = 200 << 20
		c.Runtime = altered{c.Runtime, func(in node.Instance) (node.Instance, error) { return unlowerable{in}, nil }}
	})
	g.runtime.Bytes = 130 << 20
	g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(peer.HeaderKeepAwake, "1h")
	}
	holders := []actor.ID{g.create("first"), g.create("second")}
	for _, id := range holders {
		g.want(g.do(0, call(id, "1", "/")), "")
	}
	other := g.create("other")
	g.await(func() bool {
		req := call(other, "1", "/")
		req.Wait = 3 * time.Second
		res := g.do(0, req)
		g.wantError(res, actor.NotDelivered)
		return strings.Contains(res.err.Error(), "fill the node")
	})
	for _, id := range holders {
		if rec := g.record(id); !rec.Held() || rec.Fence != 1 {
			t.Errorf("%s has been put to sleep under its hold", id)
		}
	}
	g.want(g.do(0, pause(holders[1])), "")
	g.want(g.do(0, call(other, "1", "/")), "")
}

// The caller's save has failed, and cannot be tried again before its response. That waits for the callee, which needs its RAM.
func TestACallerThatCannotBeSavedMakesRoomForItsCallee(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 2, func(c *node.Config) {
		c.Memory = 200 << 20
		c.CheckpointEvery = time.Hour
	})
	g.runtime.Bytes = 130 << 20
	g.runtime.Full.Store(true)
	var calling, answered atomic.Bool
	g.runtime.Serve = func(self *nodetest.Instance, _ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/call" {
			self.SetOutbound(1)
			defer self.SetOutbound(0)
		}
		for ; r.URL.Path == "/call" && !answered.Load() && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			self.AwaitWorker()
			calling.Store(true)
		}
	}
	caller, callee := g.create("caller"), g.create("callee")
	g.want(g.do(0, call(caller, "1", "/")), "")
	g.await(func() bool {
		req := pause(caller)
		req.Wait = time.Second
		return g.do(0, req).err != nil && g.runtime.FailedSaves.Load() > 0
	})
	outer := g.start(0, call(caller, "2", "/call"))
	g.await(calling.Load)
	inner := call(callee, "1", "/")
	inner.Wait = 2 * time.Minute
	g.want(g.do(0, inner), "")
	answered.Store(true)
	g.runtime.Full.Store(false)
	g.want(<-outer, "", peer.HeaderRollbacks, "0")
}
