package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// When RAM is short, a waiting guest that hears nothing from outside can be set aside: it is saved and lowered, and keeps
// its lease and its connections. Nearly every real program has a timer that ticks once or twice a second, so no guest would
// get that far if its timers had it continued at once. They wait for a while, and only input or a request does not.
//
// If that frees too little, the scheduler has a busy guest step aside. That is the same,
// but nothing brings it back until it has been lowered.
//
// These times are judgements.
const (
	// A guest is quiet once nothing has reached it for silentFor, if it blocks for at least restFor at a time.
	silentFor = 2 * time.Second
	restFor   = 200 * time.Millisecond

	// timerSlack is how late a timer of a lowered guest fires. While the guest is still being saved and lowered, it is twice that.
	timerSlack = 5 * time.Second

	// A guest that has stepped aside stays there for leastAside once it has been lowered, so that the room goes to the one it was for.
	// If its save or its lowering is stuck, it stays for mostAside.
	leastAside = time.Second
	mostAside  = time.Minute

	// LoweringRetry is how long a waiting guest stays in RAM after its lowering has failed. Others may be waiting for that RAM.
	LoweringRetry = 30 * time.Second
)

// SetAside notes that the stopped guest is to be saved, and then lowered by a move. That lasts until it is continued.
func (t *Turns) SetAside(move schedule.Move, now time.Time) {
	t.Aside = move
	t.asideAt = now
}

// StepAside is SetAside for a guest that may have work to do.
func (t *Turns) StepAside(move schedule.Move, now time.Time) {
	t.SetAside(move, now)
	t.SteppedAside = true
	t.LoweredAt = time.Time{}
}

// mayStepAside reports whether the guest could be stopped and lowered, whatever it is doing.
func (f *Facts) mayStepAside() bool {
	if !f.Awake() || !f.Busy() || f.Forking || f.Inc.LoweringFailed {
		return false
	}
	// A failed save is tried again each second, which would end any lowering. But no try comes before the response of a request,
	// and that may depend on another guest that needs this RAM. A local cut then does in place of the save.
	// A guest with no call open stays: whoever took its RAM could most likely not be saved either, and would not give that back.
	if f.Inc.SaveFailed && (!f.Inc.AwaitingResponse || f.Inc.MaySplit || f.Calls.InUse == 0) {
		return false
	}
	// A drain or a stop waits for each response to begin. This guest's may depend on another guest that needs its RAM.
	mustAnswerFirst := f.Closing && f.Inc.AwaitingResponse && !f.Halting
	return !f.Leaving() || mustAnswerFirst
}

// mayAwaitSave reports whether a guest whose save has failed could be stopped until one succeeds. No cut may need it to run first.
func (f *Facts) mayAwaitSave() bool {
	return f.Awake() && f.Busy() && f.Inc.SaveFailed && !f.Inc.AwaitingResponse && !f.Doubted() && !f.Leaving()
}

// ShouldStepAside reports whether the scheduler wants the RAM of a guest that is not quiet, or cannot wait for it to stay so.
func (f *Facts) ShouldStepAside() bool {
	return f.Turn.StepAside && f.Move.Lowers() && f.mayStepAside() && !f.StaysAside()
}

// StaysAside reports whether a guest that has stepped aside must not run yet, whatever comes for it.
func (f *Facts) StaysAside() bool {
	t := &f.Turns
	if !t.SteppedAside || !f.mayStepAside() || f.ReachedOrSetAlarm(t.asideAt.Add(mostAside)) {
		return false
	}
	return t.LoweredAt.IsZero() || !f.ReachedOrSetAlarm(t.LoweredAt.Add(leastAside))
}

// OwedTurn reports whether a guest has work that it cannot do, because it has stepped aside or waits for RAM.
// Its holds do not end meanwhile.
func (f *Facts) OwedTurn() bool {
	turnHasCome := f.isAside() && f.Order == schedule.Run
	keptOut := f.Turns.SteppedAside || f.Turn.Withheld || turnHasCome
	return f.Stopped() && keptOut && !f.Turns.RunnableAt.IsZero()
}

// goesDown reports whether a guest that has been set aside is still to be saved and lowered.
func (f *Facts) goesDown() bool { return f.isAside() && (f.StaysAside() || f.Quiet()) }

// Quiet reports whether the guest only waits, and could be set aside the next time that it is stopped.
func (f *Facts) Quiet() bool {
	if !f.Awake() || !f.Busy() || f.Leaving() || f.Forking || f.Head != nil || f.Computing() {
		return false
	}
	if f.Inc.SaveFailed || f.Inc.LoweringFailed || f.holdEndsSoon() || f.OwedTurn() {
		return false
	}
	t := &f.Turns
	if t.Aside != schedule.NoMove {
		return !f.LastInput.After(t.asideAt)
	}
	if !f.ReachedOrSetAlarm(later(f.LastInput, f.Inc.LastBusy).Add(silentFor)) {
		return false
	}
	return t.rested || t.Stopped && t.RunnableAt.IsZero() && f.ReachedOrSetAlarm(t.stoppedAt.Add(restFor))
}

// holdEndsSoon reports whether the guest will be idle within timerSlack, and may then be put to sleep.
// Its timers must not wait any more, or the work that the hold was for would not be done until the next request.
func (f *Facts) holdEndsSoon() bool {
	if f.Inc.Working > 0 || f.Calls.InUse > 0 {
		return false
	}
	end := later(f.Inc.HoldUntil, f.Calls.gapUntil)
	return f.ReachedOrSetAlarm(end.Add(-timerSlack))
}

// isAside reports whether the guest is stopped, and on its way down the ladder or at the end of it.
func (f *Facts) isAside() bool { return f.Stopped() && f.Turns.Aside != schedule.NoMove }

// shouldSetAside reports whether the scheduler wants the RAM of a busy guest that can give it up.
func (f *Facts) shouldSetAside() bool {
	return f.ShouldStepAside() || f.Stopped() && !f.isAside() && f.Move.Lowers() && f.Quiet()
}

// shouldCutLocally reports whether a guest that has been set aside needs a cut that is never stored or committed.
// Only pages that a cut holds can be lowered, and no checkpoint may hold a request whose response has not begun, or a doubted guest.
func (f *Facts) shouldCutLocally() bool {
	if !f.isAside() || f.Turns.CutLocally || !f.Inc.AwaitingResponse && !f.Doubted() {
		return false
	}
	return f.Inc.Dirty && f.Inc.Uploading.IsZero() && f.goesDown() && !f.WantsWorker()
}

// readyToLower reports whether a cut holds all of a guest that has been set aside, and is not being uploaded.
func (f *Facts) readyToLower() bool {
	return (!f.Inc.Dirty || f.Turns.CutLocally) && f.Inc.Uploading.IsZero()
}

// timersWait reports whether a stopped guest that has a reason to run should stay aside for now.
func (f *Facts) timersWait() bool {
	if !f.isAside() || !f.Quiet() || f.Doubted() { // A doubt stands still while the guest's timers wait.
		return false
	}
	slack := timerSlack
	if !f.readyToLower() || f.Moving {
		slack *= 2
	}
	return !f.ReachedOrSetAlarm(f.Turns.RunnableAt.Add(slack))
}
