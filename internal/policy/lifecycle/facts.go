// Package lifecycle decides what one actor on a node does next: when it gives up
// its worker, is saved, lets go of its lease, or sends a request elsewhere.
//
// It only decides. The node and the simulator each gather the Facts, ask, and act.
package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

const (
	// An idle actor keeps a worker that nobody wants for this long.
	idleFor = 10 * time.Second
	// One that has been idle this long when a checkpoint is due goes to sleep with it.
	quietFor = 2 * time.Second
	// One that is not yet listening keeps a worker that others want until it has not grown for this long.
	bootQuantum = 5 * time.Second
	// The first request after a resume waits this long for a worker here, or half the time that it has.
	resumeWorkerWait = 5 * time.Second
	// Deliveries wait this long for an upload that stands between them and a cut that is due.
	uploadWait = time.Second
	// So few workers are often all busy, even in a quiet cluster.
	fewWorkers = 2
	// Promise 1 stops deliveries once an answer has been unsaved for so many times --checkpoint-every.
	overdueIntervals = 3

	// SaveRetry is how soon a failed save is tried again.
	SaveRetry = time.Second
	// WakeGrace lets a wake that has begun outlast its request's deadline, within the
	// second that promise 5 allows. Under overload a request gets its worker just as
	// its time runs out, so without this nearly every wake would be in vain.
	WakeGrace = 300 * time.Millisecond
)

// Facts is all that the decisions rest on, at one moment.
type Facts struct {
	Now time.Time
	// Alarm is the earliest time at which an answer given so far may change. It is zero if there is none.
	Alarm time.Time

	Order   schedule.Order
	Move    schedule.Move
	Workers int  // of the node
	Overdue bool // it has had its worker for long, and others wait
	Closing bool // the node is stopping or draining, and the actor is to go
	// Draining is set while the node drains, even before it is time for this actor to go.
	Draining bool

	Broken        bool // Broken is set if the instance has crashed, or its incarnation is over.
	Rebooting     bool // Rebooting is set from when the node accepts a reboot until it answers it.
	LimitsWaiting bool // LimitsWaiting is set if a change of limits waits.
	DropAsked     bool // DropAsked is set if a router has asked the node to park or close the instance.
	Moving        bool // Moving is set while a move between rungs is in progress.
	// Arriving is set if the working set is on other machines, is being fetched, or was fetched for the first request.
	Arriving bool

	Pausing bool // Pausing is set from a pause's turn until it is answered.
	Forking bool // a fork's turn has come, and it has not yet been made

	HasInstance, Frozen bool
	Unused              bool // it has had no request since WokeAt
	WokeAt, GrewAt      time.Time
	Yielded             time.Time   // when it last gave up a worker
	Resumed             bool        // it was resumed here, and has had no request since
	KeepRunning         bool        // it should run although no request asks for that
	Movable             bool        // its last request was ready to try another node
	Fence               actor.Fence // the highest that this node has seen

	CheckpointEvery time.Duration

	Crowded time.Time // see schedule.Table.Crowded

	// Fetched is when its working set came, if that was before it had a worker.
	Fetched time.Time
	// Refetch is how long another node would take to get the bytes that this one has. See schedule.Table.RefetchDelay, and Patience.
	Refetch time.Duration

	FillReasons FillReasons
	// ComputingUntil is from Computing.Until.
	ComputingUntil time.Time

	Head *Request     // nil if its mailbox is empty
	Inc  *Incarnation // nil if this node does not hold it

	skipped Action // skipped is the last action that was passed to Skip.
}

// Request is the attempt whose turn it is.
type Request struct {
	Pause, Fork bool
	// Held says whether its router saw a holder, and Fence is the only one that it may be delivered under.
	Held  bool
	Fence actor.Fence

	WorkerWait                time.Duration
	Arrived, Queued, Deadline time.Time
}

// needsGuest reports whether the guest must run for the request. A pause or a fork only needs it to be saved.
func (r *Request) needsGuest() bool { return !r.Pause && !r.Fork }

// Incarnation is the state of an actor's stay on the node.
type Incarnation struct {
	Fence actor.Fence
	Epoch actor.Epoch // of the next request

	AwaitingResponse bool // a delivered request has not begun its response
	Working          int  // requests and streams that the guest has not finished
	Finishing        bool // it has some, and all are likely to end at once
	Open             int  // those, and answers that have not yet passed the gate
	HoldUntil        time.Time
	LastBusy         time.Time
	DialAt           time.Time // no request is delivered before then

	Dirty       bool        // the guest differs from the last cut, or that cut failed
	DueAt       time.Time   // of the next checkpoint; zero if no promise calls for one
	UnsavedAt   time.Time   // when the oldest answer that is in no complete checkpoint began; zero if there is none
	Awaited     actor.Epoch // a client waits for this checkpoint
	Uploading   time.Time   // since when; zero if no save is in progress
	UploadEnded bool        // UploadEnded is set once that upload has succeeded or failed.
	Failed      bool        // the last save did
	RetryAt     time.Time
}

// ReachedOrSetAlarm reports whether it is t yet, and if not, sets the alarm for then.
func (f *Facts) ReachedOrSetAlarm(t time.Time) bool {
	if !f.Now.Before(t) {
		return true
	}
	if f.Alarm.IsZero() || t.Before(f.Alarm) {
		f.Alarm = t
	}
	return false
}

// Running reports whether the guest is on a worker.
func (f *Facts) Running() bool { return f.HasInstance && !f.Frozen }

// Leaving reports whether the actor is to be saved and released, whatever else it wants.
func (f *Facts) Leaving() bool { return f.Pausing || f.Rebooting || f.Closing }

// Busy reports whether the guest has a request or stream in progress, or a hold.
func (f *Facts) Busy() bool {
	return f.Inc != nil && (f.Inc.Working > 0 || !f.ReachedOrSetAlarm(f.Inc.HoldUntil))
}

// SaveDeadline returns when an actor stops taking requests, unless an answer that began at unsavedAt has been saved by then.
func SaveDeadline(unsavedAt time.Time, checkpointEvery time.Duration) time.Time {
	return unsavedAt.Add(overdueIntervals * checkpointEvery)
}

// SaveOverdue reports whether an answer has been unsaved for so long that requests must wait for its checkpoint.
// That bounds what a crash can lose while the store is full or absent. It does not say that anything
// is wrong: the save may be large, or a slow request may have put it off. Requests then wait only for that save.
func (f *Facts) SaveOverdue() bool {
	return f.Inc != nil && !f.Inc.UnsavedAt.IsZero() && f.ReachedOrSetAlarm(SaveDeadline(f.Inc.UnsavedAt, f.CheckpointEvery))
}

// WantsWorker reports whether the actor has a reason to run. A request that may not be delivered is not one.
func (f *Facts) WantsWorker() bool {
	return !f.Leaving() && (f.KeepRunning || f.Head != nil && f.Head.needsGuest() && !f.SaveOverdue())
}

// ShouldTryElsewhere reports whether the first request has waited so long for a worker that it should try elsewhere.
func (f *Facts) ShouldTryElsewhere() bool {
	l := f.Head
	if l == nil || l.WorkerWait <= 0 || f.Running() || f.Order == schedule.Run || f.Order == schedule.Fetch {
		return false
	}
	wait := max(l.WorkerWait, f.Refetch)
	if f.Resumed {
		wait = max(wait, min(resumeWorkerWait, l.Deadline.Sub(l.Queued)/2))
	}
	// It has been round the other nodes, and all were busy. By its age it would now jump their
	// queues, to wake without its cache, and so make every queue longer.
	if l.WorkerWait >= placement.RoundWorkerWait && !f.ReachedOrSetAlarm(f.Crowded) {
		return false
	}
	return f.ReachedOrSetAlarm(later(later(l.Queued, f.Yielded), f.Fetched).Add(wait))
}

// Stale reports whether this node cannot deliver the first request under its fence.
func (f *Facts) Stale() bool {
	switch l := f.Head; {
	case l == nil:
		return false
	case f.Inc != nil:
		return l.Fence != f.Inc.Fence
	default:
		return l.Held || l.Fence <= f.Fence || !l.needsGuest()
	}
}

// ShouldFreeze reports whether the guest should give up its worker.
func (f *Facts) ShouldFreeze() bool {
	switch inc := f.Inc; {
	case !f.Running() || inc.Working > 0:
		return false
	case f.Leaving(): // a hold ends with the incarnation
		return true
	case f.Busy():
		return false
	case f.Head != nil:
		return f.Overdue && !(f.Unused && f.Now.Sub(later(f.WokeAt, f.GrewAt)) < bootQuantum)
	case f.Order == schedule.Yield:
		return true
	case inc.Failed: // sleep would not save it
		return false
	default:
		since := later(inc.LastBusy, inc.HoldUntil)
		return f.idleLongEnough(since, idleFor) || f.due() && f.idleLongEnough(since, quietFor)
	}
}

// SaveAt returns when a guest that has just been frozen is saved. That is put off only if
// it is likely to cover the next request too, which is expected at next. On a node of few
// workers, that request may well find none free, and would then wait for the save before it could move.
func (f *Facts) SaveAt(next time.Time) time.Time {
	stays := !f.Movable || f.Workers > fewWorkers
	if due := f.Inc.DueAt; !due.IsZero() && (f.Head != nil || stays && !next.After(due)) {
		return due
	}
	return f.Now
}

// due reports whether promise 1 calls for a checkpoint now.
func (f *Facts) due() bool {
	return !f.Inc.DueAt.IsZero() && f.ReachedOrSetAlarm(f.Inc.DueAt) || f.SaveOverdue()
}

// WantsCut reports whether a cut should be the next thing that happens to the guest.
func (f *Facts) WantsCut() bool {
	inc := f.Inc
	if inc == nil || !inc.Dirty || !f.ReachedOrSetAlarm(inc.RetryAt) {
		return false
	}
	if f.Leaving() && f.Frozen || inc.Awaited >= inc.Epoch || inc.Failed && inc.Uploading.IsZero() || f.due() {
		return true
	}
	return f.Frozen && (f.Order == schedule.Evict || f.Order == schedule.Displace || f.Move.Lowers() || f.ShouldTryElsewhere())
}

// ShouldCut reports whether a checkpoint begins now. It ends the epoch, so every request of that epoch must have begun its response.
func (f *Facts) ShouldCut() bool {
	return f.WantsCut() && !f.Inc.AwaitingResponse && !f.Inc.Finishing && f.Inc.Uploading.IsZero()
}

// MayRelease reports whether the last cut holds all that the guest has done, and nobody needs the lease.
//
// Preconditions: f.Inc != nil.
func (f *Facts) MayRelease() bool {
	if f.SaveOverdue() && !f.Closing { // the next incarnation would deliver before clients could hear of the checkpoint
		return false
	}
	return f.Frozen && !f.Inc.Dirty && f.Inc.Open == 0 && !f.Forking &&
		(f.Leaving() || f.Head == nil && !f.KeepRunning || f.Order == schedule.Displace || f.ShouldTryElsewhere())
}

// ShouldEvict reports whether a guest that is only a cache should leave RAM.
func (f *Facts) ShouldEvict() bool {
	return f.HasInstance && f.Inc == nil && (f.Closing || f.Order == schedule.Displace || f.Order == schedule.Evict && f.Head == nil)
}

// MayDeliver reports whether the guest can be given the first request.
func (f *Facts) MayDeliver() bool {
	inc := f.Inc
	if f.Head == nil || !f.Head.needsGuest() || !f.Running() || inc.AwaitingResponse || f.Leaving() || f.Forking || !f.ReachedOrSetAlarm(inc.DialAt) {
		return false
	}
	if f.SaveOverdue() {
		return false
	}
	if inc.Finishing && (f.Overdue || f.WantsCut()) { // or responses could overlap for ever
		return false
	}
	return inc.Uploading.IsZero() || !f.WantsCut() || f.ReachedOrSetAlarm(inc.Uploading.Add(uploadWait))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
