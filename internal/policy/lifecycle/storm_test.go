package lifecycle

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

func TestAStormPutsASaveOffButNeverPastItsTime(t *testing.T) {
	t.Parallel()
	now := time.Unix(1000, 0)
	for dueIn, want := range map[time.Duration]time.Duration{time.Second: 0, time.Hour: strainedSaveDelay} {
		f := Facts{Now: now, Strained: true, Inc: &Incarnation{DueAt: now.Add(dueIn)}}
		if got := f.SaveAt(now.Add(2 * time.Hour)).Sub(now); got != want {
			t.Errorf("a save that is due in %v is made after %v, want %v", dueIn, got, want)
		}
	}
}

func TestAStormsActorGivesWayBeforeItsSliceIsOver(t *testing.T) {
	t.Parallel()
	woke := time.Unix(1000, 0)
	for _, outranked := range []bool{false, true} {
		f := Facts{Now: woke.Add(Slice / 2), WokeAt: woke, HasInstance: true, Inc: &Incarnation{Working: 1}}
		f.Turn = schedule.Turn{Ending: true, Overloaded: true, Outranked: outranked}
		if f.ShouldPreempt() != outranked {
			t.Errorf("with %+v, the guest is preempted: %v", f.Turn, !outranked)
		}
	}
}

func TestASliceIsLongOnlyIfAllThatWaitAreLongToo(t *testing.T) {
	t.Parallel()
	woke := time.Unix(1000, 0)
	for turn, want := range map[schedule.Turn]time.Duration{
		{}:                                     Slice,
		{Shortest: Slice}:                      Slice,
		{Shortest: 300 * time.Millisecond}:     600 * time.Millisecond,
		{Shortest: time.Hour}:                  firstSlice,
		{Shortest: time.Hour, Urgent: true}:    Slice,
		{Shortest: time.Hour, Outranked: true}: stormSlice,
	} {
		f := Facts{Now: woke, WokeAt: woke, HasInstance: true, Inc: &Incarnation{Working: 1}, Turn: turn}
		f.Turn.Ending = true
		if f.ShouldPreempt() || f.Alarm.Sub(woke) != want {
			t.Errorf("with %+v, the slice is %v, want %v", turn, f.Alarm.Sub(woke), want)
		}
	}
}
