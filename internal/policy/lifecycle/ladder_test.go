package lifecycle

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

func TestAnIdleGuestMayFinishComputingOnAFreeWorker(t *testing.T) {
	idleSince := time.Unix(1000, 0)
	for _, c := range []struct {
		name      string
		idle, cpu time.Duration
		order     schedule.Order
		freeze    bool
	}{
		{"at rest", idleFor, SampleEvery / 10, schedule.Run, true},
		{"computing", idleFor, SampleEvery, schedule.Run, false},
		{"computing on a worker that is wanted", idleFor, SampleEvery, schedule.Yield, true},
		{"computing without end", idleFor + collectFor, SampleEvery, schedule.Run, true},
	} {
		now := idleSince.Add(c.idle)
		var computing Computing
		computing.Sample(time.Hour, now.Add(-SampleEvery))
		computing.Sample(time.Hour+c.cpu, now)
		f := Facts{Now: now, Order: c.order, HasInstance: true, ComputingUntil: computing.Until(), Inc: &Incarnation{LastBusy: idleSince}}
		if got := f.ShouldFreeze(); got != c.freeze {
			t.Errorf("%s: ShouldFreeze is %v", c.name, got)
		}
	}
}

func TestOnlyARegularThatWaitedForPagesIsFilled(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name         string
		requests     uint64
		stalled      time.Duration
		holds, lacks int64
		fill         bool
	}{
		{"a workspace", 50, time.Second, 200 * mib, 400 * mib, true},
		{"a cold actor in a storm", 2, time.Second, 200 * mib, 400 * mib, false},
		{"one whose working set was foreseen", 50, 5 * time.Millisecond, 200 * mib, 400 * mib, false},
		{"one that uses little of its memory", 50, time.Second, 30 * mib, 400 * mib, false},
	} {
		heaviest := schedule.Use{Stalled: c.stalled, Holds: c.holds}
		if got := Regular(c.requests, false) && WorthFilling(schedule.Use{Holds: 10 * mib}, heaviest, c.lacks); got != c.fill {
			t.Errorf("%s: WorthFilling is %v", c.name, got)
		}
	}
}

func TestACostlyGuestIsFilledOnlyAtRest(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, c := range []struct {
		name  string
		facts Facts
		want  schedule.Reason
	}{
		{"idle on its worker", Facts{Inc: &Incarnation{}}, schedule.Costly},
		{"serving a request", Facts{Inc: &Incarnation{Working: 1}}, schedule.NoReason},
		{"being paused", Facts{Inc: &Incarnation{}, Pausing: true}, schedule.NoReason},
		{"just frozen, so its client may yet drop it", Facts{Frozen: true, Yielded: now}, schedule.NoReason},
		{"asleep", Facts{Frozen: true, Yielded: now.Add(-fillAfter)}, schedule.Costly},
	} {
		f := c.facts
		f.Now = now
		f.HasInstance = true
		f.FillReasons.Costly = true
		if got := f.ReasonToFill(); got != c.want {
			t.Errorf("%s: the reason is %v, want %v", c.name, got, c.want)
		}
	}
}

func TestACrowdedNodeFillsOnlyGuestsThatUseMuchOfTheirMemory(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name                     string
		oneWake, touched, others int64
		fill                     bool
	}{
		{"a sparse user, with RAM to spare", 130, 130, 1000, true},
		{"a sparse user in a crowd", 130, 130, 1100, false},
		{"that guest, after a wake from its whole image", 130, 0, 2000, false},
		{"that guest, once its requests have brought half of it", 130, 270, 2000, true},
		{"a workspace whose own request was light", 230, 90, 2000, true},
		{"a kind that has never woken from packs here", 0, 90, 2000, true},
	} {
		room := Room{
			Whole: 470 * mib, Sandbox: 70 * mib, Touched: c.touched * mib, OneWake: c.oneWake * mib, Others: c.others * mib, Memory: 3000 * mib,
		}
		if got := room.WorthItsRoom(); got != c.fill {
			t.Errorf("%s: WorthItsRoom is %v", c.name, got)
		}
	}
}
