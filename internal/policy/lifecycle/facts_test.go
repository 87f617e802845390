package lifecycle

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"

	"github.com/torpor-dev/torpor/internal/policy/placement"
)

func TestASaveIsPutOffOnlyIfThatIsLikelyToPay(t *testing.T) {
	now := time.Unix(1e9, 0)
	soon := now.Add(time.Second)
	due := now.Add(5 * time.Second)
	late := now.Add(time.Minute)
	for why, c := range map[string]struct {
		Facts
		next, want time.Time
	}{
		"its next request is near":      {Facts{Workers: 8, Movable: true}, soon, due},
		"it is far":                     {Facts{Workers: 8, Movable: true}, late, now},
		"it may well have to move":      {Facts{Workers: 1, Movable: true}, soon, now},
		"there is no other node":        {Facts{Workers: 1}, soon, due},
		"its next request has come now": {Facts{Workers: 1, Movable: true, Head: new(Request)}, late, due},
	} {
		c.Now = now
		c.Inc = &Incarnation{DueAt: due}
		if got := c.SaveAt(c.next); !got.Equal(c.want) {
			t.Errorf("%s: it is saved after %v", why, got.Sub(now))
		}
	}
}

func TestARequestThatFoundEveryNodeBusyStaysWhileItsQueueMoves(t *testing.T) {
	now := time.Unix(1e9, 0)
	moving := now.Add(time.Second)
	stuck := now.Add(-time.Second)
	for _, c := range []struct {
		wait    time.Duration
		crowded time.Time
		leaves  bool
	}{{placement.ShortWorkerWait, moving, true}, {placement.RoundWorkerWait, moving, false}, {placement.RoundWorkerWait, stuck, true}} {
		f := Facts{Now: now, Crowded: c.crowded, Head: &Request{WorkerWait: c.wait, Queued: now.Add(-time.Minute)}}
		if f.ShouldTryElsewhere() != c.leaves || !c.leaves && !f.Alarm.Equal(moving) {
			t.Errorf("%+v: its alarm is at %v", c, f.Alarm)
		}
	}
}

// A client that parks its actor after each call would otherwise have a fill begin between its pause and the drop, each time.
func TestAGuestThatHasJustBeenFrozenIsNotFilledUnasked(t *testing.T) {
	now := time.Now()
	for reason, reasons := range map[schedule.Reason]FillReasons{
		schedule.Expected: {DueAt: now.Add(fillBeforeDue)},
		schedule.Costly:   {Costly: true},
	} {
		f := Facts{Now: now, HasInstance: true, Frozen: true, Yielded: now, FillReasons: reasons}
		if got := f.ReasonToFill(); got != schedule.NoReason {
			t.Errorf("it is filled at once, as %v", got)
		}
		if want := now.Add(fillAfter); !f.Alarm.Equal(want) {
			t.Errorf("%v: the alarm is after %v, not %v", reason, f.Alarm.Sub(now), fillAfter)
		}
		f.Now = now.Add(fillAfter)
		if got := f.ReasonToFill(); got != reason {
			t.Errorf("later it is filled as %v, not %v", got, reason)
		}
	}
}
