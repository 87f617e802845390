package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// A busy guest is stopped, and gives up its worker, when all its tasks are blocked or its time slice is over. It stays awake:
// its clocks run, and its requests, streams and connections stay open. Clients see it as "waiting".
// It is continued when it has a reason to run and has been given a worker. journal/waiting.md has the measurements behind these times.
const (
	// Slice is how long a busy guest may compute on a worker that another actor waits for.
	Slice = 100 * time.Millisecond
	// On an overloaded node, firstSlice takes its place for work that has just begun, unless the other actor is in the middle of
	// a stream or a call. Most requests end within it. To slice those would only make them all late, and keep them all in RAM.
	firstSlice = time.Second
	// Requests that are alike would all end late if they were sliced. So one that is known to compute for longer than a slice
	// waits for up to patience times its own length, within firstSlice. journal/overload.md has what that gains.
	patience = 2
	// stormSlice takes its place for one of a storm's actors, if the other was active before the storm.
	stormSlice = 10 * time.Millisecond
	// A guest that has used up its slice lets others go first that come within demotion.
	// So an actor that needs only a moment does not wait for a slice of each long build.
	demotion = 3 * Slice

	// A stop and a continue cost processor time and latency. So a blocked guest keeps a worker that nobody wants for
	// linger after a request has made progress, and after a stop that lasted less than shortStop.
	linger    = 100 * time.Millisecond
	shortStop = 50 * time.Millisecond
	// A guest keeps even a worker that is wanted for inFlight after a request has made progress.
	// The request may still be on its way in, or the end of its answer on its way out.
	inFlight = 5 * time.Millisecond
)

// Turns is what is known of an awake guest's turns on a worker. The zero value is ready.
type Turns struct {
	// Stopped is set while the guest is awake and has no worker.
	Stopped bool
	// MayBeBlocked is set if the guest runs, and there has been a sign that all its tasks are blocked.
	MayBeBlocked bool
	// RunnableAt is when a task of a stopped guest got a reason to run. It is zero while none has one.
	RunnableAt time.Time
	// Loaded is set if the guest was stopped at the end of its loading.
	Loaded bool
	// Aside is the move that lowers a stopped guest, once it has been set aside.
	Aside schedule.Move
	// SteppedAside is set if that was done although the guest may have work. LoweredAt is when its lowering ended.
	SteppedAside bool
	LoweredAt    time.Time
	// CutLocally is set once such a guest has had a cut that stays on this node.
	CutLocally bool

	asideAt     time.Time // asideAt is when it was set aside.
	rested      bool      // rested is set if it stayed blocked for restFor the last time.
	stoppedAt   time.Time // stoppedAt is when the guest was last stopped.
	continuedAt time.Time // continuedAt is when it was last continued.
	lastTurnAt  time.Time // lastTurnAt is what continuedAt was when it was last stopped.
	busyAt      time.Time // busyAt is when it last got a request while it was idle.
	preempted   bool      // preempted is set if its last stop was at the end of a slice, and it has been busy ever since.

	timerReadAt time.Time // timerReadAt is when its timers were last read, during this stop.
	timerAt     time.Time // timerAt is when the next of them expires. It is zero if it has none.
}

// NoteStop notes that the guest has been stopped, either because it was blocked or because its slice was over.
func (t *Turns) NoteStop(now time.Time, preempted bool) {
	*t = Turns{Stopped: true, stoppedAt: now, lastTurnAt: t.continuedAt, preempted: preempted, rested: t.rested && !preempted}
}

// NoteContinue notes that the guest runs again. One that had no reason to run may stay blocked, and would give no new sign of that.
func (t *Turns) NoteContinue(now time.Time) {
	*t = Turns{
		MayBeBlocked: t.RunnableAt.IsZero(),
		rested:       !t.preempted && t.RunnableAt.Sub(t.stoppedAt) >= restFor, // A save can delay the news that a preempted guest has work.
		stoppedAt:    t.stoppedAt,
		continuedAt:  now,
		preempted:    t.preempted,
	}
}

// NoteBusy notes that an idle guest has been given a request.
func (t *Turns) NoteBusy(now time.Time) {
	t.busyAt = now
	t.preempted = false
}

// Taken reports whether the guest has been stopped since it was woken.
func (t *Turns) Taken() bool { return !t.stoppedAt.IsZero() }

// Computing reports whether the guest has used up a slice, or has been on its worker for two without being blocked.
func (f *Facts) Computing() bool {
	if f.Stopped() {
		return f.Turns.preempted && !f.Turns.RunnableAt.IsZero() // It may have blocked just before it was preempted.
	}
	return f.Running() && !f.Turns.MayBeBlocked && f.Now.Sub(later(f.WokeAt, f.Turns.continuedAt)) > 2*Slice
}

// ShouldStop reports whether the guest should be stopped, if all its tasks really are blocked.
func (f *Facts) ShouldStop() bool {
	if !f.Running() || !f.Turns.MayBeBlocked || f.MayDeliver() {
		return false
	}
	if f.IsSettling() {
		return true
	}
	if !f.Busy() {
		return false
	}
	if f.Turn.Wanted {
		return f.ReachedOrSetAlarm(f.Inc.LastBusy.Add(inFlight))
	}
	since := f.Inc.LastBusy
	if f.Turns.continuedAt.Sub(f.Turns.stoppedAt) < shortStop {
		since = later(since, f.Turns.continuedAt)
	}
	return f.ReachedOrSetAlarm(since.Add(linger))
}

// ShouldPreempt reports whether a busy guest's slice is over, and another actor needs its worker.
// One that has grown while the node has no RAM for that is stopped at once.
func (f *Facts) ShouldPreempt() bool {
	if f.Running() && f.IsSettling() && f.shouldPreemptToSettle() {
		return true
	}
	if !f.Running() || !f.Turn.Ending && !f.Turn.Withheld || !f.Busy() {
		return false
	}
	if f.Turn.Withheld {
		return true
	}
	began := later(f.WokeAt, later(f.Turns.continuedAt, f.Turns.busyAt))
	return f.ReachedOrSetAlarm(began.Add(f.slice()))
}

// slice returns how long the guest may compute on a worker that others want.
func (f *Facts) slice() time.Duration {
	switch {
	case f.Turn.Outranked:
		return stormSlice
	case f.Turn.Urgent:
		return Slice
	case f.Turn.Overloaded && !f.Turns.preempted:
		return firstSlice
	case f.Turn.Shortest > Slice:
		return min(patience*f.Turn.Shortest, firstSlice)
	}
	return Slice
}

// wantsToContinue is WantsWorker for a stopped guest.
func (f *Facts) wantsToContinue() bool {
	if f.StaysAside() {
		return false
	}
	if f.Turns.Loaded && f.ReadyForRequest() {
		return true
	}
	if f.Busy() || f.IsSettling() {
		if f.isAside() && (f.LastInput.After(f.Turns.asideAt) || f.Inc.LoweringFailed) {
			return true
		}
		return !f.Turns.RunnableAt.IsZero() && !f.timersWait() && f.ReachedOrSetAlarm(f.BatchAt()) || f.ReadyForRequest()
	}
	// Its last request or its hold has ended meanwhile. Like any idle guest, it runs for as long as a worker is spare.
	spare := f.WorkerFree || f.Order == schedule.Run
	return spare && !f.Leaving() && !f.isAside()
}

// placeInLine returns the time by which a stopped guest is ordered among those that wait for a worker.
func (f *Facts) placeInLine() time.Time {
	t := &f.Turns
	switch {
	case t.preempted:
		return t.stoppedAt.Add(demotion)
	case f.ReadyForRequest() && (t.RunnableAt.IsZero() || f.Head.Queued.Before(t.RunnableAt)):
		return later(t.stoppedAt, f.Head.Queued)
	}
	return later(t.stoppedAt, t.RunnableAt)
}
