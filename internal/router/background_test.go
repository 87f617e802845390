package router

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry"
)

// ticking is a guest that always has a timer within a second, and so stays awake in the background.
type ticking struct{ node.Instance }

func (ticking) CanStop() bool                     { return true }
func (ticking) NextTimer() (time.Duration, error) { return time.Second, nil }

func TestACrashThatLostNothingIsNoRollback(t *testing.T) {
	t.Parallel()
	guests := make(chan *nodetest.Instance, 2)
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) {
			guests <- in.(*nodetest.Instance)
			return ticking{in}, nil
		}}
	})
	for works, id := range []actor.ID{"waits", "works"} {
		w := &registry.Workspace{ID: id, Template: "t", Background: true}
		g.check(g.registry.Workspaces().Create(t.Context(), w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
		g.want(g.do(0, durableCall(id, "1", "/")), "1")
		guest := <-guests
		if works == 1 {
			guest.Append("work")
			g.await(func() bool { return g.record(id).Unsaved })
		}
		g.check(g.fence(id))
		if got := g.record(id).Rollbacks; got != uint64(works) {
			t.Errorf("a background actor that %s after its checkpoint has %d rollbacks", id, got)
		}
	}
}

// thinking is a ticking guest whose processor time the test sets.
type thinking struct {
	ticking
	used *atomic.Int64
}

func (g thinking) CPUTime() time.Duration { return time.Duration(g.used.Load()) }

func TestACrashCountsWhatWasComputedInTheBackground(t *testing.T) {
	t.Parallel()
	var used atomic.Int64
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return thinking{ticking{in}, &used}, nil }}
	})
	w := &registry.Workspace{ID: "a", Template: "t", Background: true}
	g.check(g.registry.Workspaces().Create(t.Context(), w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	g.want(g.do(0, durableCall(w.ID, "1", "/")), "1")
	g.await(func() bool {
		used.Add(int64(time.Second))
		return g.record(w.ID).Unsaved
	})
}

// The guest wakes by itself after its checkpoint, and changes only its memory. No client has seen that.
func TestACrashCountsLightWorkInTheBackground(t *testing.T) {
	t.Parallel()
	guests := make(chan *nodetest.Instance, 1)
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) {
			guests <- in.(*nodetest.Instance)
			return ticking{in}, nil
		}}
	})
	w := &registry.Workspace{ID: "a", Template: "t", Background: true}
	g.check(g.registry.Workspaces().Create(t.Context(), w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	g.want(g.do(0, durableCall(w.ID, "1", "/")), "1")
	guest := <-guests
	tick, worked := make(chan struct{}), make(chan struct{})
	go func() {
		guest.Block(tick)
		close(worked)
	}()
	g.await(guest.Stopped)
	close(tick)
	g.awaitClosing(worked)
	before := g.record(w.ID)
	g.check(g.fence(w.ID))
	if g.record(w.ID).Rollbacks == 0 {
		t.Error("the guest had run since its checkpoint, and no rollback was counted")
	}
	g.want(g.do(0, durableCall(w.ID, "2", "/")), "1 2")
	if after := g.record(w.ID); after.Head.Epoch <= before.Epoch {
		t.Errorf("a crash in epoch %d led to checkpoint %d", before.Epoch, after.Head.Epoch)
	}
}

// The lull's checkpoints are put off one interval at a time, so work that ends it is both counted and saved.
func TestAGuestThatOnlyPollsIsNotSavedUntilItWorks(t *testing.T) {
	t.Parallel()
	const every = 100 * time.Millisecond
	guests := make(chan *nodetest.Instance, 1)
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.CheckpointEvery = every
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) {
			guests <- in.(*nodetest.Instance)
			return ticking{in}, nil
		}}
	})
	w := &registry.Workspace{ID: "a", Template: "t", Background: true}
	g.check(g.registry.Workspaces().Create(t.Context(), w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	g.want(g.do(0, durableCall(w.ID, "1", "/")), "1")
	guest := <-guests
	var saved actor.Record
	g.await(func() bool { // The stand-in never blocks, so each interval would otherwise have a checkpoint.
		saved = g.record(w.ID)
		time.Sleep(20 * every)
		return !saved.Unsaved && g.record(w.ID).Head == saved.Head
	})
	if !saved.Head.Awake {
		t.Error("the head does not say that the guest's clocks go on")
	}
	guest.Append("work")
	g.await(func() bool {
		rec := g.record(w.ID)
		return rec.Head != saved.Head && !rec.Unsaved
	})
	g.check(g.fence(w.ID))
	g.want(g.do(0, durableCall(w.ID, "2", "/")), "1 work 2")
}

// Whoever fires the wake timer resumes a background actor that it finds released.
func TestAPauseReplacesTheWakeTimerBeforeItsRelease(t *testing.T) {
	t.Parallel()
	var g *rig
	atRelease := make(chan []actor.Timer, 1)
	g = newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return ticking{in}, nil }}
		cfg.Passed = func(step string) {
			if rec, _, err := g.registry.Actors().Get(t.Context(), "a"); step == "commit" && err == nil && !rec.Held() {
				timers, _ := g.registry.Timers().List(t.Context(), rec)
				atRelease <- timers
			}
		}
	})
	w := &registry.Workspace{ID: "a", Template: "t", Background: true}
	g.check(g.registry.Workspaces().Create(t.Context(), w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	g.want(g.do(0, durableCall(w.ID, "1", "/")), "1")
	g.want(g.do(0, call(w.ID, "2", "/")), "1 2")
	began := time.Now()
	g.check(g.registry.HolderTimers().SetWakeTimer(t.Context(), g.record(w.ID), began)) // E2B's connect does this.
	g.want(g.do(0, pause(w.ID)), "")

	timers := <-atRelease
	i := slices.IndexFunc(timers, func(t actor.Timer) bool { return t.Do == actor.DoWake })
	if i < 0 || timers[i].At.Before(began.Add(actor.WakeCheck)) {
		t.Errorf("at the release of a pause that began at %v, the timers are %+v", began, timers)
	}
}
