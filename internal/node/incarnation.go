package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// startTimeout bounds how long a store that cannot be reached holds a worker.
const startTimeout = 30 * time.Second

// slowStop is how long a freeze or a cut may take before the log says so.
const slowStop = 20 * time.Second

var errReleased = errors.New("the actor has gone to sleep")

// incarnation is one stay of an actor on this node, under one fence.
type incarnation struct {
	n       *Node
	spec    actor.Spec
	lease   actor.Record // as activated; never changes
	guest   Guest        // fixed before it is shown
	printer Printer      // its guest, if that is one; fixed before it is shown
	// ctx ends, with the reason, as soon as anyone knows that the incarnation is over.
	ctx context.Context
	end context.CancelCauseFunc
	// active is closed once the registry knows of it, and settled once the registry knows that it is over.
	active, settled chan struct{}

	// Guarded by Node.mu.
	activity
	exchanges map[*exchange]struct{}
	committed actor.Record  // rec as of the latest commit, or else as it was activated
	headMoved chan struct{} // closed and replaced at each commit
	// When the first answer began that is in no complete checkpoint, and in no cut.
	unsavedAt, uncutAt time.Time
	// lastSavedFrom is when the first answer began that the latest commit saved. See oldestUnsavedLocked.
	lastSavedFrom time.Time

	// The rest belongs to the resident's goroutine.
	rec           actor.Record
	epoch         actor.Epoch // of the next request. The registry hears of it with that request
	dueAt         time.Time   // of the next checkpoint; zero if no promise calls for one
	dirty         bool        // the guest differs from the last cut, or that cut failed
	save          *save       // in progress
	savedAt       time.Time
	failure       error // of the last save
	retryAt       time.Time
	durable       *tracing.Span // of a request that waits for the next cut
	halted        bool          // a reboot has halted the guest
	rebooted      bool          // and has been committed
	watchedCommit int64         // the revision of the last commit whose arrival in the catalog pokes the resident
	warnedAt      time.Time     // when a failed save was last logged
	// After obstacle has kept a letter from being delivered, it is tried again at dialAt.
	obstacle string
	dialAt   time.Time
}

// activity is what an incarnation's requests are doing.
type activity struct {
	unbegun   bool // a delivered request has not begun its response
	working   int  // requests and streams that the guest has not finished
	open      int  // those, and answers that have not yet passed the gate
	holdUntil time.Time
	lastBusy  time.Time
	awaited   actor.Epoch // a client waits for this checkpoint
}

// finishByLocked returns until when it is worth waiting for the guest to finish
// every response. That is never, if it has none in progress or one is a stream.
func (inc *incarnation) finishByLocked(now time.Time) (first time.Time) {
	for x := range inc.exchanges {
		switch {
		case !x.working:
		case !x.finishBy.After(now):
			return time.Time{}
		case first.IsZero() || x.finishBy.Before(first):
			first = x.finishBy
		}
	}
	return first
}

// confirm is the gate. It returns nil if output that was made before the call may leave.
func (inc *incarnation) confirm(ctx context.Context) error {
	ctx, cancel := inc.within(ctx)
	defer cancel()
	select {
	case <-inc.active:
	case <-ctx.Done():
	}
	err := ctx.Err()
	if err == nil {
		err = inc.n.cfg.Registry.Confirm(ctx, inc.lease)
	}
	if errors.Is(err, actor.ErrFenced) {
		inc.end(err)
	}
	if cause := context.Cause(inc.ctx); cause != nil {
		return cause
	}
	return err
}

// within returns a context that also ends with the incarnation.
func (inc *incarnation) within(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(inc.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}

func (inc *incarnation) outbound(ctx context.Context) error {
	err := inc.confirm(ctx)
	if errors.Is(err, actor.ErrFenced) {
		inc.n.cfg.Metrics.Fenced.WithLabelValues("outbound").Inc()
	}
	return err
}

// wakeReport is for the first request after a wake.
type wakeReport struct {
	unused         bool
	from           string
	booted         bool // it began from a template or from files alone, so its server may not listen yet
	began, at      time.Time
	lease, restore time.Duration
}

// stepWake gets the guest running, once it has a worker.
func (r *resident) stepWake(v view) bool {
	if r.running() || !v.WantsWorker() {
		return false
	}
	if v.order != schedule.Run {
		if r.inc == nil && v.Impatient() {
			r.resumed = false
			r.turnBackAll(peer.Busy, r.n.explain("no worker was free"))
			return true
		}
		return false
	}
	r.n.mu.Lock()
	r.waking = true
	r.waitingFor = "the actor was still being woken"
	r.n.mu.Unlock()
	if r.move.starts() { // A hint has begun the restore, and its end brings the resident back here.
		return false
	}
	began := time.Now()
	report := wakeReport{unused: true, began: began}
	if v.head != nil {
		r.n.cfg.Metrics.QueueSeconds.WithLabelValues("worker").Observe(began.Sub(later(v.head.queued, r.yielded)).Seconds())
	}
	span := v.head.trace().Child("restore", began)
	r.scope.Move(span)
	var err error
	if r.inc == nil {
		err = r.activate(v.head.Record, &report, span)
	} else {
		report.from = r.noteWakeFromGuest()
		r.inc.rec = timeline.Thawed(r.inc.rec)
	}
	if err == nil && r.frozen {
		err = r.killable(r.guest.Thaw)
	}
	span.Set("from", report.from)
	r.scope.Move(v.head.trace())
	span.End(err)
	if err != nil {
		r.wakeFailed(v.head, err)
		return true
	}
	r.frozen = false
	r.revive = false
	r.inc.dirty = true
	report.at = time.Now()
	report.restore = report.at.Sub(began) - report.lease
	r.woke = report
	r.standing.restore = report.restore
	r.dropped = false
	r.n.cfg.Metrics.Wakes.WithLabelValues(report.from).Inc()
	if stray := r.n.cfg.Stray; stray != nil && stray(r.inc.rec.Home()) {
		r.n.cfg.Metrics.StrayWakes.WithLabelValues(report.from).Inc()
	}
	r.n.cfg.Metrics.WakeSeconds.WithLabelValues(report.from).Observe(report.at.Sub(began).Seconds())
	r.n.mu.Lock()
	r.inc.lastBusy = report.at
	r.n.mu.Unlock()
	return true
}

func (r *resident) wakeFailed(l *letter, err error) {
	if r.inc != nil {
		r.fail(err)
	}
	if errors.Is(err, actor.ErrFenced) { // another node was first, or the record was old
		if l != nil {
			r.withdraw(l, peer.Stale, "the actor had moved")
		}
		return
	}
	if back, ok := errors.AsType[*peer.TurnedBack](err); ok {
		r.turnBackAll(back.Reason, back.Detail)
		return
	}
	r.turnBackAll(peer.Failed, r.withAdvice(fmt.Sprintf("%s could not wake the actor: %v", r.n.cfg.Self.Node, err), err))
}

// activate begins an incarnation from rec. It sets r.inc if the registry agreed, even if the guest then fails to start.
func (r *resident) activate(rec actor.Record, report *wakeReport, span *tracing.Span) error {
	n := r.n
	if r.guest != nil && r.clean != rec.Head.Root {
		r.discard() // the actor has run elsewhere since
	}
	if r.disk != rec.Limits.Disk {
		r.discard() // a disk grows only while it is not mounted
		r.disk = rec.Limits.Disk
	}
	starting, cancel := context.WithTimeout(n.ctx, startTimeout)
	defer cancel()
	t, err := n.cfg.Registry.TemplateOf(starting, rec)
	if actor.CodeOf(err) == actor.NotFound {
		return actor.ErrFenced // a template outlives its actors
	} else if err != nil {
		return err
	}
	if !r.rebootsAt(rec.Fence + 1) {
		if err := r.checkBuild(starting, rec.Build(t)); err != nil {
			return err
		}
	}
	step := ownership.Activate(rec, n.cfg.Self)
	inc := &incarnation{n: n, spec: t.Spec, lease: step.Record, epoch: step.Record.Epoch, committed: rec,
		active: make(chan struct{}), settled: make(chan struct{}), headMoved: make(chan struct{}), exchanges: map[*exchange]struct{}{}}
	inc.ctx, inc.end = context.WithCancelCause(n.ctx)

	// The guest starts while the lease is taken. Until then, the gate keeps it silent.
	var guest Guest
	var startErr error
	started := make(chan struct{})
	if r.guest != nil {
		report.from = r.noteWakeFromGuest()
		close(started)
	} else {
		report.from = r.tier(rec)
		report.booted = rec.Head.Build == ""
		go func() {
			defer close(started)
			guest, startErr = r.startGuest(r.scope.In(starting), rec, t, inc.outbound)
		}()
	}
	began := time.Now()
	var undone []actor.Entry
	inc.rec, undone, err = n.cfg.Registry.Apply(n.ctx, timeline.Activated(step, report.from, began))
	report.lease = time.Since(began)
	span.Past("lease", began, began.Add(report.lease))
	if err != nil {
		inc.end(errReleased)
		cancel()
		<-started
		if guest != nil {
			n.closeLater(guest)
		}
		return err
	}
	close(inc.active)
	r.inc, r.fence = inc, inc.rec.Fence
	n.mu.Lock()
	r.endInc = inc.end
	r.ranAt = inc.rec.Fence
	n.mu.Unlock()
	<-started
	if startErr != nil {
		return startErr
	}
	if guest != nil {
		r.guest = guest
		r.frozen = false
		r.standing = standing{}
		if rec.Head.Build != "" || rec.Head.Root.IsZero() && t.Build != "" { // It was restored, and not booted.
			r.standing = standing{partial: true, wokeFrom: schedule.Closed}
		}
	} else {
		if err := r.imposeLimits(); err != nil { // they may have changed while it slept
			return err
		}
		r.guest.SetGate(inc.outbound)
	}
	r.show()
	if ownership.NeedsObservation(rec) && !rec.Exits.Unrestorable {
		inc.dialAt = time.Now().Add(ownership.ObservationPeriod)
		inc.obstacle = "the guest was being watched, because it keeps crashing: " + rec.Exits.Cause
	}
	for _, e := range undone {
		e.Undone = true
		r.guest.Ledger().Add(e)
	}
	return nil
}

func (r *resident) tier(rec actor.Record) string {
	switch {
	case rec.Head.Root.IsZero():
		return "template"
	case !r.n.fetched.Remove(rec.Head.Root) && r.n.cfg.Runtime.Cached(rec.Head.Root):
		return "disk"
	}
	return "remote"
}

// apply makes a step of the incarnation, and ends it if that cannot be done.
func (r *resident) apply(s ownership.Step) bool {
	rec, _, err := r.n.cfg.Registry.Apply(r.n.ctx, s)
	if err != nil {
		r.fail(err)
		return false
	}
	r.inc.rec, r.fence = rec, rec.Fence
	return true
}

// killable runs a call that stops the guest, and closes the guest if the incarnation ends
// meanwhile. A task that waits for a page does not stop until the store answers, which may be never.
func (r *resident) killable(call func() error) error {
	slow := time.AfterFunc(slowStop, func() {
		r.log.Warn("the guest is slow to stop: it may be waiting for the store or the disk", "after", slowStop)
	})
	defer slow.Stop()
	spare := context.AfterFunc(r.inc.ctx, r.guest.Close)
	if err := call(); spare() {
		return err
	}
	return context.Cause(r.inc.ctx)
}

// stepFail notices that the guest or its incarnation is over.
func (r *resident) stepFail(v view) bool {
	switch {
	case r.guest == nil:
		return false
	case r.crashed():
		r.fail(r.guest.Err())
	case r.inc == nil:
		return false
	case r.inc.ctx.Err() != nil:
		r.fail(context.Cause(r.inc.ctx))
	case v.deleted, v.head != nil && v.head.Record.Fence > r.inc.rec.Fence:
		r.fail(actor.ErrFenced)
	default:
		return false
	}
	return true
}

// crashed asks for the error too, since a Halt may come between the call of Done and the look at its channel.
func (r *resident) crashed() bool { return closed(r.guest.Done()) && r.guest.Err() != nil }

// fail throws the guest away, and has the registry count what that loses.
func (r *resident) fail(cause error) {
	inc, n := r.inc, r.n
	if inc == nil {
		r.forgetHint() // or else it would start the guest again and again
		r.discard()
		return
	}
	if r.guest != nil && r.crashed() && !errors.Is(cause, actor.ErrFenced) {
		cause = r.guest.Err() // says more than the call that it broke
	}
	inc.end(cause)
	if inc.save != nil {
		<-inc.save.done // so that the collector finds every pack
	}
	r.discard()
	r.log.Warn("incarnation ended", "fence", inc.lease.Fence, "unsaved", inc.rec.Unsaved, "error", cause)
	if errors.Is(cause, actor.ErrFenced) {
		if inc.dirty || inc.save != nil {
			n.cfg.Metrics.Fenced.WithLabelValues("checkpoint").Inc()
		}
	} else {
		n.cfg.Metrics.Crashes.Inc()
		step := ownership.Abandon(inc.rec)
		end := timeline.Failed
		if errors.Is(cause, actor.ErrUnrestorable) {
			step = ownership.FailRestore(inc.rec, fmt.Sprintf("%.200s", cause), time.Now())
		} else if errors.Is(cause, actor.ErrExited) || errors.Is(cause, actor.ErrOutOfMemory) {
			step = ownership.Exit(inc.rec, inc.rec.Seq > inc.lease.Seq, fmt.Sprintf("%.200s", cause), time.Now())
			end = timeline.Crashed
		}
		step = timeline.Abandoned(inc.rec, step, end, fmt.Sprint(cause), time.Now())
		step.CrashOutput = inc.lastWords()
		// An error means that another has done it, or will once this node's lease is gone.
		if _, _, err := n.cfg.Registry.Apply(n.ctx, step); err == nil && inc.rec.Unsaved {
			n.cfg.Metrics.Rollbacks.Inc()
		}
	}
	r.endPause(&peer.TurnedBack{Reason: peer.Stale, Detail: "the actor crashed"})
	r.endFork(&peer.TurnedBack{Reason: peer.Stale, Detail: "the actor crashed"})
	r.reportDamage(cause)
	r.ended()
}

// ended follows the end of the incarnation in the registry.
func (r *resident) ended() {
	close(r.inc.settled)
	r.fence = r.inc.lease.Fence + 1
	inc := r.inc
	r.inc = nil
	r.revive = false
	r.noteSave(nil)
	r.n.mu.Lock()
	r.shown = nil
	r.box.Reset()
	r.n.mu.Unlock()
	r.settleReboot(inc)
}
