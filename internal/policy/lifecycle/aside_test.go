package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// setAside returns the facts of a blocked guest under a hold, which was set aside a second ago.
func setAside() Facts {
	now := time.Unix(1e9, 0)
	f := Facts{Now: now, HasInstance: true, CheckpointEvery: time.Hour}
	f.Inc = &Incarnation{Fence: 1, Epoch: 1, Dirty: true, HoldUntil: now.Add(time.Hour)}
	f.Turns.NoteStop(now.Add(-time.Minute), false)
	f.Turns.SetAside(schedule.Park, now.Add(-time.Second))
	return f
}

func TestAGuestThatIsSetAside(t *testing.T) {
	for _, c := range []struct {
		name         string
		change       func(*Facts)
		cut          Action
		lowers, runs bool
	}{
		{"is saved first", func(*Facts) {}, Cut, false, false},
		{"is then lowered", func(f *Facts) { f.Inc.Dirty = false }, Wait, true, false},
		{"is not saved before its response begins", func(f *Facts) { f.Inc.AwaitingResponse = true }, CutLocally, false, false},
		{"lets a timer wait", func(f *Facts) { f.Turns.RunnableAt = f.Now.Add(-timerSlack) }, Cut, false, false},
		{
			"runs for a timer that has waited",
			func(f *Facts) {
				f.Inc.Dirty = false
				f.Turns.RunnableAt = f.Now.Add(-timerSlack)
			},
			Wait, false, true,
		},
		{"runs for input", func(f *Facts) { f.LastInput = f.Now }, Wait, false, true},
		{
			"runs for a request that comes during its upload",
			func(f *Facts) {
				f.Inc.Uploading = f.Now
				f.Head = &Request{Fence: 1}
			},
			Wait, false, true,
		},
	} {
		f := setAside()
		c.change(&f)
		due := allDue(f)
		if slices.Contains(due, Cut) != (c.cut == Cut) || slices.Contains(due, CutLocally) != (c.cut == CutLocally) {
			t.Errorf("it %s, but the actions are %v", c.name, due)
		}
		if f.MayLower() != c.lowers || f.WantsWorker() != c.runs {
			t.Errorf("it %s, but it may be lowered: %v, and wants a worker: %v", c.name, f.MayLower(), f.WantsWorker())
		}
	}
}

// A guest is put to sleep when its hold ends. A timer that is still waiting then would not fire until the next request.
func TestATimerDoesNotWaitPastTheEndOfAHold(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(f *Facts, end time.Time)
		runs   bool
	}{
		{"a hold that the guest asked for", func(f *Facts, end time.Time) { f.Inc.HoldUntil = end }, true},
		{"a gap between two calls", func(f *Facts, end time.Time) { f.Calls.BeginGap(end.Add(-callGap)) }, true},
		{"a request, which has no such end", func(f *Facts, _ time.Time) { f.Inc.Working = 1 }, false},
		{"a call, which has no such end", func(f *Facts, _ time.Time) { f.Calls.InUse = 1 }, false},
	} {
		f := setAside()
		f.Inc.Dirty = false
		f.Inc.HoldUntil = time.Time{}
		f.Calls.Limit = f.Now.Add(time.Hour)
		f.Turns.RunnableAt = f.Now
		c.change(&f, f.Now.Add(timerSlack-time.Second))
		if f.WantsWorker() != c.runs {
			t.Errorf("under %s, the guest wants a worker for its timer: %v", c.name, f.WantsWorker())
		}
	}
}

func TestAGuestThatComesBackToItsWorkIsNotQuiet(t *testing.T) {
	f := setAside()
	f.Turns.NoteStop(f.Now.Add(-time.Minute), true)
	f.Turns.StepAside(schedule.Park, f.Now.Add(-time.Minute))
	f.Turns.RunnableAt = f.Now.Add(-time.Second)
	f.Turns.NoteContinue(f.Now)
	if f.Quiet() {
		t.Error("a guest that was preempted counts as quiet, and so claims no RAM")
	}
}

func TestAHoldDoesNotEndWhileItsGuestWaitsForRAM(t *testing.T) {
	f := setAside()
	f.Inc.HoldUntil = f.Now
	f.Turns.RunnableAt = f.Now.Add(-time.Minute)
	f.Turn.Withheld = true
	if f.ShouldFreeze() || !f.WantsWorker() {
		t.Error("the guest is put to sleep before its turn")
	}
	f.Turn.Withheld = false
	f.Order = schedule.Run
	if f.ShouldFreeze() || !f.WantsWorker() {
		t.Error("the guest is put to sleep when its turn has come")
	}
}

func TestAGuestThatCannotBeSavedIsStoppedOnlyIfASaveCanFollow(t *testing.T) {
	f := setAside()
	f.Turns.NoteContinue(f.Now)
	f.Inc.SaveFailed = true
	f.Turn.Withheld = true
	if !f.State().MayAwaitSave || !f.ShouldPreempt() {
		t.Error("a guest under a hold cannot be stopped")
	}
	f.Inc.AwaitingResponse = true
	if f.State().MayAwaitSave {
		t.Error("a guest may be stopped before its response, which its next save waits for")
	}
}

func TestACallerWhoseSaveHasFailedStepsAside(t *testing.T) {
	f := setAside()
	f.Inc.SaveFailed = true
	if f.State().MayStepAside {
		t.Error("a guest may step aside while its save is tried again and again")
	}
	f.Inc.AwaitingResponse = true
	f.Calls.InUse = 0
	if f.State().MayStepAside {
		t.Error("a request that waits for nobody may lose its RAM to a wake that cannot be saved")
	}
	f.Calls.InUse = 1
	f.Turns.StepAside(schedule.Park, f.Now)
	if !f.State().MayStepAside || !slices.Contains(allDue(f), CutLocally) {
		t.Errorf("a guest in a request has the state %+v, and the actions %v", f.State(), allDue(f))
	}
}

// Only the request in progress, or the upload of the last cut, comes before a save that is due. The scheduler has no say.
func TestADueSaveWaitsForNoWorkerAndNoRAM(t *testing.T) {
	for name, change := range map[string]func(*Facts){
		"waits for a worker": func(*Facts) {},
		"waits for RAM":      func(f *Facts) { f.Turn.Withheld = true },
		"is being lowered": func(f *Facts) {
			f.Turns.StepAside(schedule.Park, f.Now)
			f.Moving = true
		},
		"is asleep in a storm": func(f *Facts) { f.Frozen, f.Strained = true, true },
	} {
		f := setAside()
		f.Turns.NoteStop(f.Now, true)
		f.Turns.RunnableAt = f.Now
		f.Inc.DueAt = f.Now
		change(&f)
		if due := allDue(f); !slices.Contains(due, Cut) {
			t.Errorf("a guest that %s has the actions %v", name, due)
		}
	}
}
