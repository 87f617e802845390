package registry

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// timerGuest makes the steps of a holder whose guest sets timers.
type timerGuest struct {
	r   *Registry
	ctx context.Context
	rec actor.Record
}

func newTimerGuest(t *testing.T) *timerGuest {
	r, ctx := start(t)
	join(t, r, ann)
	return &timerGuest{r, ctx, activate(t, r, "a", ann)}
}

func (g *timerGuest) apply(s ownership.Step) { g.rec = first(g.r.Steps().Apply(g.ctx, s)) }

// answer delivers a request, whose answer sets or else cancels a timer.
func (g *timerGuest) answer(name string, sets bool) {
	epoch := max(g.rec.Epoch, g.rec.Head.Epoch+1)
	g.apply(ownership.Deliver(g.rec, actor.Entry{Seq: g.rec.Seq + 1, Epoch: epoch}))
	change := actor.TimerChange{Names: []string{name}, Epoch: epoch, Seq: g.rec.Seq, Checkpoints: []actor.Epoch{g.rec.Head.Epoch}}
	if sets {
		change.Set = []actor.Timer{{Name: name, At: noon, Do: actor.DoCall, Seq: g.rec.Seq}}
	}
	check(g.r.HolderTimers().AddGuestTimers(g.ctx, g.rec, change))
}

func (g *timerGuest) save() {
	g.apply(ownership.Commit(g.rec, ownership.Checkpoint{Head: actor.Head{Epoch: g.rec.Epoch}, Seq: g.rec.Seq}))
}

func (g *timerGuest) isCalled(timer actor.Timer) bool {
	return must(g.r.HolderTimers().HasGuestTimer(g.ctx, g.rec, timer.CallID()))
}

func TestACancelledTimerIsCalledOnlyIfTheCancellationWasUndone(t *testing.T) {
	g := newTimerGuest(t)
	g.answer("report", true)
	g.save()
	timer := must(g.r.Timers().List(g.ctx, g.rec))[0]
	inBackup := g.rec // A record lags behind its node's log.

	g.answer("report", false)
	g.apply(ownership.Abandon(g.rec))
	g.apply(ownership.Activate(g.rec, ann))
	g.save()
	equal(t, "a call after a crash that undid the cancellation", g.isCalled(timer), true)

	g.answer("report", false)
	restored := timerGuest{g.r, g.ctx, ownership.Restore(inBackup, GenerationSpan, time.Now())}
	restored.rec.Head.Epoch = GenerationSpan + 1
	equal(t, "a call after a restore that undid the cancellation", restored.isCalled(timer), true)

	g.save()
	g.apply(ownership.Abandon(g.rec))
	equal(t, "a call after a crash that followed its save", g.isCalled(timer), false)
	equal(t, "the timers that are left", len(must(g.r.Timers().List(g.ctx, g.rec))), 0)
}

func TestAnExportHasTheTimersOfItsMemory(t *testing.T) {
	g := newTimerGuest(t)
	g.answer("report", true)
	g.answer("cancelled", true)
	g.save()
	g.answer("cancelled", false)
	g.save()
	g.answer("undone", true)
	g.apply(ownership.Abandon(g.rec))
	want := []actor.Timer{{Name: "report", At: noon, Do: actor.DoCall, Seq: 1}}
	packs := func(context.Context, actor.Root) (actor.PackSizes, error) { return nil, nil }
	g.apply(must(g.r.Forks().PlanFork(g.ctx, g.rec, actor.ForkTargets{Export: actor.UID{1}}, packs)))

	g.apply(ownership.Activate(g.rec, ann))
	g.answer("unsaved", true)
	g.apply(must(g.r.Forks().PlanFork(g.ctx, g.rec, actor.ForkTargets{Export: actor.UID{2}}, packs)))
	check(g.r.HolderTimers().DropGuestTimers(g.ctx, g.rec, []string{"report"}))
	for _, name := range []actor.UID{{1}, {2}} {
		equal(t, "the export's timers", must(g.r.Exports().Get(g.ctx, name)).Timers, want)
	}
}
