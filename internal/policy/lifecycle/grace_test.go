package lifecycle

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

func TestACutIsCommittedOnceItsGuestHasRunOn(t *testing.T) {
	start := time.Unix(1e9, 0)
	preempted := Turns{Stopped: true, preempted: true, RunnableAt: start}
	aside := preempted
	aside.StepAside(schedule.Park, start)
	for name, c := range map[string]struct {
		turns                 Turns
		computes, awaitsStore bool
		want                  time.Duration
	}{
		"it was stopped while blocked": {turns: Turns{Stopped: true, RunnableAt: start}},
		"it has stepped aside":         {turns: aside},
		"it computes":                  {computes: true, want: graceWork},
		"it waits for the store":       {computes: true, awaitsStore: true, want: longestGrace},
		"it gets no processor":         {want: longestGrace},
		"it gets no worker":            {turns: preempted, want: longestGrace},
	} {
		f := Facts{Now: start, HasInstance: true, TellsTimers: true, Turns: c.turns}
		f.Inc = &Incarnation{HoldUntil: start.Add(time.Hour), Uploading: start, UploadEnded: true, CutGrace: NewGrace(start, 0)}
		for action := Next(&f); action != Commit; action = Next(&f) {
			switch {
			case action == LookAtGrace && c.computes:
				f.Inc.CutGrace.NoteWork(f.Now, f.Now.Sub(start), c.awaitsStore)
			case action == LookAtGrace:
				f.Inc.CutGrace.NoteWork(f.Now, 0, false)
			case action == Wait && f.State().Wants && !f.Alarm.IsZero():
				f.Now = f.Alarm
			default:
				t.Fatalf("%s: the action is %d, the alarm is %v, and the state is %+v", name, action, f.Alarm, f.State())
			}
			f.Alarm = time.Time{}
		}
		if took := f.Now.Sub(start); took < c.want || took > min(c.want*5/4, longestGrace) {
			t.Errorf("%s: the commit comes after %v, want %v", name, took, c.want)
		}
	}
}

func TestAGuestThatHasComputedWhileItSettledNeedsNoFurtherGrace(t *testing.T) {
	start := time.Unix(1e9, 0)
	f := Facts{Now: start.Add(longestSettle), HasInstance: true, TellsTimers: true, Inc: &Incarnation{}}
	f.Settling.Begin(start, time.Hour)
	first := Next(&f)
	f.Settling.Grace.NoteWork(f.Now, time.Hour+graceWork, false)
	if second := Next(&f); first != LookAtGrace || second != Freeze {
		t.Errorf("the actions are %d and %d", first, second)
	}
}
