package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// A busy guest keeps its claim to more RAM until it has not grown for grownAfter.
// That is long, because on a busy machine a guest may stall for seconds.
const grownAfter = 10 * time.Second

// An actor that has given way lets the requests go first that come within returnDemotion of its resume. It is a judgement.
const returnDemotion = 30 * time.Second

// State returns what to report to the scheduler. The caller adds the sizes.
func (f *Facts) State() schedule.State {
	s := schedule.State{Wants: f.Running() || f.WantsWorker(), Since: f.Yielded}
	s.Reason = f.ReasonToFill()
	s.Idle = f.Running() && f.Head == nil && !f.Busy()
	s.Computing = s.Idle && f.Now.Before(f.ComputingUntil)
	s.Followed = f.mayGiveWay() && f.followed()
	s.MayGiveWay = f.mayGiveWay() && !s.Followed
	s.InLull = s.MayGiveWay && f.inLongLull()
	s.MayStepAside = f.mayStepAside()
	s.MayAwaitSave = f.mayAwaitSave()
	s.SteppedAside = f.Stopped() && f.Turns.SteppedAside
	s.MaySleep = f.maySleepBetweenCalls() || s.Followed
	if inc := f.Inc; inc != nil {
		s.Answering = inc.AwaitingResponse || inc.Working > 0
		s.Calling = f.Calls.InUse > 0
		s.Pinned = inc.SaveFailed
		s.Saving = f.Frozen && !inc.Resting || f.Stopped() && f.Settling.Begun() || f.requestWaitsForUpload()
	}
	if f.Head != nil {
		s.Since = later(s.Since, f.Head.Arrived)
		s.Passing = f.Head.WorkerWait == placement.ShortWorkerWait
		s.MayMove = !f.Awake() && f.Head.WorkerWait > 0 && f.workerWait() <= Slice
		s.Returning = f.Head.Return
		s.Deadline = later(f.Head.Deadline, f.Head.LastDeadline).Add(WakeGrace)
	}
	if s.Returning {
		s.Since = s.Since.Add(returnDemotion)
	}
	if f.Quiet() {
		s.QuietSince = later(f.LastInput, f.Inc.LastBusy)
	}
	if f.Stopped() {
		s.Since = f.placeInLine()
		s.Blocked = !s.Wants && !f.Turns.preempted
		s.Unblocked = s.Wants && !f.Turns.preempted && !f.Turns.Loaded
	}
	return s
}

// requestWaitsForUpload reports whether the first request is held up by an upload, because a cut should come first.
// Timers' calls that follow one another share the next cut instead, since no client waits for their answers.
func (f *Facts) requestWaitsForUpload() bool {
	if f.Head != nil && f.Head.Timer && f.Inc.AfterTimer && !f.checkpointDue() {
		return false
	}
	return f.Head != nil && !f.Head.Concurrent && !f.Inc.AwaitingResponse && !f.Inc.Uploading.IsZero() && f.WantsCut()
}

// Growth follows a guest's RAM. The zero value is ready.
type Growth struct {
	to int64 // to is the size in bytes that the guest had reached at the time at.
	at time.Time
}

// At returns when the guest last grew.
func (g *Growth) At() time.Time { return g.at }

// MayGrow notes the size in a report to the scheduler, and says whether the report should claim
// the RAM that the actor is likely to grow to. Growth of up to 1 MiB is ignored.
func (g *Growth) MayGrow(s schedule.State, awake bool, now time.Time) bool {
	if !awake || s.Bytes > g.to+1<<20 {
		g.to = s.Bytes
		g.at = now
	}
	return !s.Idle && now.Sub(g.at) < grownAfter
}
