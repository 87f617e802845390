package lifecycle

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// settle plays an idle guest whose worker is wanted. It is blocked but for a moment at each of its timers, which nextTimer gives.
// It returns how long after the start the guest is frozen, and for how much of that time it had a worker.
func settle(t *testing.T, nextTimer func(now time.Duration) time.Duration, blocks bool) (frozenAt, onWorker time.Duration) {
	start := time.Unix(1e9, 0)
	f := Facts{HasInstance: true, TellsTimers: true, Order: schedule.Yield, Turns: Turns{MayBeBlocked: blocks}}
	f.Inc = &Incarnation{LastBusy: start, Dirty: true, DueAt: start}
	for now := time.Duration(0); now < time.Minute; {
		f.Now = start.Add(now)
		switch action := Next(&f); action {
		case Settle:
			f.Settling.Begin(f.Now, 0)
		case LookAtGrace:
			f.Settling.Grace.NoteWork(f.Now, onWorker, false)
		case Stop, Preempt:
			f.Turns.NoteStop(f.Now, action == Preempt)
			f.Order = schedule.None
		case ReadTimer:
			var next time.Duration // A sandbox answers zero unless every task is blocked.
			if blocks {
				next = nextTimer(now) - now
			}
			f.Turns.NoteTimer(f.Now, next)
			f.Settling.NoteTimer(f.Now)
		case Continue:
			f.Turns.NoteContinue(f.Now)
			f.Turns.MayBeBlocked = true
		case Freeze:
			return now, onWorker
		case Wait:
			if f.Running() {
				onWorker += time.Millisecond
			}
			due := nextTimer(now)
			now += time.Millisecond
			if f.Stopped() && now >= due {
				f.Turns.RunnableAt = start.Add(now)
			}
			if f.Stopped() && f.WantsWorker() && blocks {
				f.Order = schedule.Run
			}
		default:
			t.Fatalf("action %d after %v", action, now)
		}
	}
	t.Fatal("the guest is never frozen")
	return 0, 0
}

func TestAGuestIsFrozenOnceItsNearTimersHaveRunOut(t *testing.T) {
	const ms = time.Millisecond
	every := func(period time.Duration) func(time.Duration) time.Duration {
		return func(now time.Duration) time.Duration { return now.Truncate(period) + period }
	}
	for name, c := range map[string]struct {
		period             time.Duration
		blocks             bool
		frozenAt, onWorker time.Duration
	}{
		"no near timer":     {500 * ms, true, 0, 0},
		"one near timer":    {60 * ms, true, 60 * ms, 0},
		"a fast timer":      {2 * ms, true, settleHorizon, 0},
		"it gets no worker": {ms, false, longestGrace, settleSlice},
	} {
		if frozenAt, onWorker := settle(t, every(c.period), c.blocks); frozenAt != c.frozenAt || onWorker != c.onWorker {
			t.Errorf("%s: it is frozen after %v, with a worker for %v; want %v and %v", name, frozenAt, onWorker, c.frozenAt, c.onWorker)
		}
	}
}

func TestABackgroundActorThatLeavesKeepsItsFarTimer(t *testing.T) {
	now := time.Unix(1e9, 0)
	f := Facts{Now: now, HasInstance: true, TellsTimers: true, Closing: true, Background: Background{On: true}, Inc: &Incarnation{}}
	f.Turns.NoteStop(now.Add(-5*time.Second), false)
	f.Turns.NoteTimer(now.Add(-4*time.Second), time.Hour)
	f.Skip(Leave)
	if action := Next(&f); action != Freeze || f.WakeAt().Before(now.Add(time.Minute)) {
		t.Errorf("the action is %d, and it would be woken after %v", action, f.WakeAt().Sub(now))
	}
}
