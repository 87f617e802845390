package lifecycle

import (
	"testing"
	"time"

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
