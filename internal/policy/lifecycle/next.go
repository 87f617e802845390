package lifecycle

import "github.com/torpor-dev/torpor/internal/policy/schedule"

// Action is one step in the life of an actor on a node.
type Action uint8

// These are the actions, the most urgent first. This is the only place that gives their order.
//
// The first ones bring the node's knowledge up to date, so that nothing is decided about an incarnation that is over,
// or about a save that has already ended. A reboot and a change of limits come next, because they are the ways out
// when requests are stuck. A delivery comes last, so that a steady flow of requests cannot put off a checkpoint.
const (
	Wait Action = iota // Wait means that there is nothing to do until an event, or until Facts.Alarm.

	Fail            // Fail throws away an instance that has crashed, or whose incarnation is over.
	Commit          // Commit records a checkpoint whose upload has ended, or notes that the upload failed.
	FixEpochs       // FixEpochs gives concurrent requests the epoch in which their responses have begun.
	Reboot          // Reboot carries a reboot forward, as far as halting the instance.
	SetLimits       // SetLimits makes the first change of limits that waits.
	Fetch           // Fetch finds out where the working set is, and fetches it if the scheduler says so.
	Drop            // Drop parks or closes an instance that is only a cache.
	CheckHint       // CheckHint forgets a prefetch hint that is of no use, or an instance that the hint shows to be old.
	GiveWay         // GiveWay puts a guest to sleep between two outbound calls, because its RAM is wanted.
	SetAside        // SetAside has a busy guest saved and lowered, because its RAM is wanted.
	Move            // Move begins, stops or completes a move between rungs.
	RejectStale     // RejectStale turns back the first request, which names the wrong fence.
	BeginFork       // BeginFork takes a fork out of the mailbox.
	FinishFork      // FinishFork makes the fork once the actor is saved, or gives it up.
	BeginPause      // BeginPause takes a pause out of the mailbox.
	HoldCalls       // HoldCalls begins or ceases to hold the guest's new outbound calls back.
	Leave           // Leave gives up a pause that has failed, or ends the answers that outlast a pause or a shutdown.
	ResumeHold      // ResumeHold asks for a worker for a frozen guest that has a hold, as after a drain that was undone.
	MarkHeld        // MarkHeld has work that no request began count as unsaved.
	EndStuckStreams // EndStuckStreams ends the streams that wait for a call that is held back.
	EndStreams      // EndStreams ends the streams that outlast a drain.
	Probe           // Probe tries the port of a guest that may be dying.
	LookAtGrace     // LookAtGrace finds out how far a guest has got that runs on before a freeze or a commit.
	Settle          // Settle has a guest that is due to sleep first wait for its near timers.
	ReadTimer       // ReadTimer asks a stopped guest when its next timer expires.
	Freeze          // Freeze puts the guest to sleep, and gives up its worker if it has one.
	Stop            // Stop gives up the worker of a busy guest, if all its tasks are blocked.
	Preempt         // Preempt gives up the worker of a busy guest whose time slice is over.
	Release         // Release ends an incarnation that has nothing left to save.
	Rest            // Rest keeps such an incarnation, for the next wake.
	Cut             // Cut begins a checkpoint.
	CutLocally      // CutLocally makes a cut that is never stored, so that a guest can be lowered before its response has begun.
	Wake            // Wake runs the actor on the worker that it has been given, or to load without one.
	Continue        // Continue runs a stopped guest on the worker that it has been given.
	TryElsewhere    // TryElsewhere turns back all requests, because the first has waited too long for a worker.
	Deliver         // Deliver hands the first request to the guest.

	actionCount
)

// Next returns the most urgent action that the facts call for, or Wait if there is none.
//
// The caller does that action, and then gathers new facts. Some actions may find that they have to wait for something,
// as a fork waits for its save. The caller then calls Facts.Skip, and asks again with the same facts.
func Next(f *Facts) Action {
	for action := f.skipped + 1; action < actionCount; action++ {
		if f.callFor(action) {
			return action
		}
	}
	return Wait
}

// Skip makes Next go on to the actions that are less urgent than one that it has returned.
func (f *Facts) Skip(action Action) { f.skipped = action }

// callFor reports whether an action is due, if no more urgent one is.
func (f *Facts) callFor(action Action) bool {
	held := f.Inc != nil
	if held && f.Inc.Committing && (action == Reboot || action == SetLimits || action == FinishFork) {
		return false // These act on the record, which the commit is about to change.
	}
	switch action {
	case Fail:
		return f.Broken
	case Commit:
		return held && f.Inc.UploadEnded && !f.CommitAwaitsGrace()
	case FixEpochs:
		return held && f.Inc.EpochWanted
	case Reboot:
		return f.Rebooting
	case SetLimits:
		return f.LimitsWaiting && !f.restEnds()
	case Fetch:
		return f.Arriving || !f.HasInstance && f.Head != nil
	case Drop:
		return f.DropAsked && !f.restEnds() || f.ShouldEvict()
	case CheckHint:
		return !held && f.Hinted()
	case GiveWay:
		return f.Turn.GiveWay && f.maySleepBetweenCalls()
	case SetAside:
		return f.shouldSetAside()
	case Move:
		return f.Moving || f.NextMove() != schedule.NoMove
	case RejectStale:
		return f.Stale()
	case BeginFork:
		return f.mayBeginPauseOrFork() && f.Head.Fork
	case FinishFork:
		return held && f.Forking
	case BeginPause:
		return f.mayBeginPauseOrFork() && f.Head.Pause
	case HoldCalls:
		return held && f.Calls.Holding != f.ShouldHoldCalls()
	case Leave:
		return held && f.Leaving()
	case ResumeHold:
		return held && f.Frozen && !f.KeepRunning && !f.Leaving() && f.Busy()
	case MarkHeld:
		return held && f.Inc.Unmarked && f.hasUnheldWork()
	case EndStuckStreams:
		return held && f.stuckBetweenCalls()
	case EndStreams:
		return held && f.Draining && f.Inc.Open > 0
	case Probe:
		return f.Doubted() && f.ReachedOrSetAlarm(f.Inc.ProbeAt)
	case LookAtGrace:
		return f.shouldLookAtGrace()
	case Settle:
		return f.shouldSettle()
	case ReadTimer:
		return f.shouldReadTimer()
	case Freeze:
		return f.ShouldFreeze()
	case Stop:
		return f.ShouldStop()
	case Preempt:
		return f.ShouldPreempt()
	case Release:
		return held && f.Inc.Uploading.IsZero() && f.MayRelease()
	case Rest:
		return f.shouldRest()
	case Cut:
		return f.ShouldCut()
	case CutLocally:
		return f.shouldCutLocally()
	case Wake:
		return !f.Awake() && f.WantsWorker() && f.mayWake()
	case Continue:
		return f.Stopped() && f.WantsWorker() && f.Order == schedule.Run
	case TryElsewhere:
		return !held && f.WantsWorker() && f.ShouldTryElsewhere()
	case Deliver:
		return f.MayDeliver()
	}
	return false
}

// mayBeginPauseOrFork reports whether the first request may have its turn, if it is a pause or a fork.
// Each earlier request must have begun its response, unless it may be a long poll, and no other pause or fork may be in progress.
func (f *Facts) mayBeginPauseOrFork() bool {
	if f.Inc == nil || f.Head == nil {
		return false
	}
	return !f.OwesResponse() && !f.Pausing && !f.Forking
}

// OwesResponse reports whether a request has yet to begin its response, and is no long poll. A pause, a fork and a rebase wait for that.
//
// Preconditions: f.Inc != nil.
func (f *Facts) OwesResponse() bool { return f.Inc.AwaitingResponse || f.Inc.AwaitingAgent }
