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
	node      *Node
	spec      actor.Spec
	activated actor.Record // as activated; never changes
	instance  Instance     // fixed before it is shown
	logSource LogSource    // its guest, if that is one; fixed before it is shown
	// ctx ends, with the reason, as soon as anyone knows that the incarnation is over.
	ctx context.Context
	end context.CancelCauseFunc
	// active is closed once the registry knows of it, and settled once the registry knows that it is over.
	active, endRecorded chan struct{}

	// Guarded by Node.mu.
	activity
	exchanges map[*exchange]struct{}
	committed actor.Record  // rec as of the latest commit, or else as it was activated
	headMoved chan struct{} // closed and replaced at each commit
	// When the first answer began that is in no complete checkpoint, and in no cut.
	unsavedAt, uncutAt time.Time
	// lastSavedFrom is when the first answer began that the latest commit saved. See oldestUnsavedLocked.
	lastSavedFrom time.Time

	// The rest belongs to the local actor's goroutine.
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
	watchedCommit int64         // the revision of the last commit whose arrival in the catalog pokes the local actor
	warnedAt      time.Time     // when a failed save was last logged
	// After obstacle has kept a request from being delivered, it is tried again at dialAt.
	obstacle string
	dialAt   time.Time
}

// activity is what an incarnation's requests are doing.
type activity struct {
	awaitingResponse bool // a delivered request has not begun its response
	working          int  // requests and streams that the guest has not finished
	open             int  // those, and answers that have not yet passed the gate
	holdUntil        time.Time
	lastBusy         time.Time
	awaited          actor.Epoch // a client waits for this checkpoint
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
		err = inc.node.cfg.Registry.Confirm(ctx, inc.activated)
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
		inc.node.cfg.Metrics.Fenced.WithLabelValues("outbound").Inc()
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
func (a *localActor) stepWake(v view) bool {
	a.node.mu.Lock()
	a.waking = true
	a.waitingFor = "the actor was still being woken"
	a.node.mu.Unlock()
	if a.move.starts() { // A hint has begun the restore, and its end brings the local actor back here.
		return false
	}
	began := time.Now()
	report := wakeReport{unused: true, began: began}
	if v.head != nil {
		a.node.cfg.Metrics.QueueSeconds.WithLabelValues("worker").Observe(began.Sub(later(v.head.queued, a.yielded)).Seconds())
	}
	span := v.head.trace().Child("restore", began)
	a.scope.Move(span)
	var err error
	if a.inc == nil {
		err = a.activate(v.head.Record, &report, span)
	} else {
		report.from = a.noteWakeFromInstance()
		a.inc.rec = timeline.Thawed(a.inc.rec)
	}
	if err == nil && a.frozen {
		err = a.interruptibly(a.instance.Thaw)
	}
	span.Set("from", report.from)
	a.scope.Move(v.head.trace())
	span.End(err)
	if err != nil {
		a.wakeFailed(v.head, err)
		return true
	}
	a.frozen = false
	a.keepRunning = false
	a.inc.dirty = true
	report.at = time.Now()
	report.restore = report.at.Sub(began) - report.lease
	a.lastWake = report
	a.memory.restore = report.restore
	a.dropped = false
	a.node.cfg.Metrics.Wakes.WithLabelValues(report.from).Inc()
	if stray := a.node.cfg.Stray; stray != nil && stray(a.inc.rec.Home()) {
		a.node.cfg.Metrics.StrayWakes.WithLabelValues(report.from).Inc()
	}
	a.node.cfg.Metrics.WakeSeconds.WithLabelValues(report.from).Observe(report.at.Sub(began).Seconds())
	a.node.mu.Lock()
	a.inc.lastBusy = report.at
	a.node.mu.Unlock()
	return true
}

func (a *localActor) wakeFailed(req *queuedRequest, err error) {
	if a.inc != nil {
		a.fail(err)
	}
	if errors.Is(err, actor.ErrFenced) { // another node was first, or the record was old
		if req != nil {
			a.withdraw(req, peer.Stale, "the actor had moved")
		}
		return
	}
	if back, ok := errors.AsType[*peer.TurnedBack](err); ok {
		a.turnBackAll(back.Reason, back.Detail)
		return
	}
	a.turnBackAll(peer.Failed, a.withAdvice(fmt.Sprintf("%s could not wake the actor: %v", a.node.cfg.Self.Node, err), err))
}

// activate begins an incarnation from rec. It sets r.inc if the registry agreed, even if the guest then fails to start.
func (a *localActor) activate(rec actor.Record, report *wakeReport, span *tracing.Span) error {
	n := a.node
	if a.instance != nil && a.cachedRoot != rec.Head.Root {
		a.discard() // the actor has run elsewhere since
	}
	if a.disk != rec.Limits.Disk {
		a.discard() // a disk grows only while it is not mounted
		a.disk = rec.Limits.Disk
	}
	starting, cancel := context.WithTimeout(n.ctx, startTimeout)
	defer cancel()
	t, err := n.cfg.Registry.TemplateOf(starting, rec)
	if actor.CodeOf(err) == actor.NotFound {
		return actor.ErrFenced // a template outlives its actors
	} else if err != nil {
		return err
	}
	if !a.rebootsAt(rec.Fence + 1) {
		if err := a.checkBuild(starting, rec.Build(t)); err != nil {
			return err
		}
	}
	step := ownership.Activate(rec, n.cfg.Self)
	inc := &incarnation{node: n, spec: t.Spec, activated: step.Record, epoch: step.Record.Epoch, committed: rec,
		active: make(chan struct{}), endRecorded: make(chan struct{}), headMoved: make(chan struct{}), exchanges: map[*exchange]struct{}{}}
	inc.ctx, inc.end = context.WithCancelCause(n.ctx)

	// The guest starts while the lease is taken. Until then, the gate keeps it silent.
	var instance Instance
	var startErr error
	started := make(chan struct{})
	if a.instance != nil {
		report.from = a.noteWakeFromInstance()
		close(started)
	} else {
		report.from = a.tier(rec)
		report.booted = rec.Head.Build == ""
		go func() {
			defer close(started)
			instance, startErr = a.startInstance(a.scope.In(starting), rec, t, inc.outbound)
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
		if instance != nil {
			n.closeLater(instance)
		}
		return err
	}
	close(inc.active)
	a.inc, a.fence = inc, inc.rec.Fence
	n.mu.Lock()
	a.endIncarnation = inc.end
	a.lastFence = inc.rec.Fence
	n.mu.Unlock()
	<-started
	if startErr != nil {
		return startErr
	}
	if instance != nil {
		a.instance = instance
		a.frozen = false
		a.memory = memoryState{}
		if rec.Head.Build != "" || rec.Head.Root.IsZero() && t.Build != "" { // It was restored, and not booted.
			a.memory = memoryState{partial: true, wokeFrom: schedule.Closed}
		}
	} else {
		if err := a.applyLimits(); err != nil { // they may have changed while it slept
			return err
		}
		a.instance.SetGate(inc.outbound)
	}
	a.publish()
	if ownership.NeedsObservation(rec) && !rec.Exits.Unrestorable {
		inc.dialAt = time.Now().Add(ownership.ObservationPeriod)
		inc.obstacle = "the guest was being watched, because it keeps crashing: " + rec.Exits.Cause
	}
	for _, e := range undone {
		e.Undone = true
		a.instance.Ledger().Add(e)
	}
	return nil
}

func (a *localActor) tier(rec actor.Record) string {
	switch {
	case rec.Head.Root.IsZero():
		return "template"
	case !a.node.fetched.Remove(rec.Head.Root) && a.node.cfg.Runtime.Cached(rec.Head.Root):
		return "disk"
	}
	return "remote"
}

// apply makes a step of the incarnation, and ends it if that cannot be done.
func (a *localActor) apply(s ownership.Step) bool {
	rec, _, err := a.node.cfg.Registry.Apply(a.node.ctx, s)
	if err != nil {
		a.fail(err)
		return false
	}
	a.inc.rec, a.fence = rec, rec.Fence
	return true
}

// interruptibly runs a call that stops the guest, and closes the guest if the incarnation ends
// meanwhile. A task that waits for a page does not stop until the store answers, which may be never.
func (a *localActor) interruptibly(call func() error) error {
	slow := time.AfterFunc(slowStop, func() {
		a.log.Warn("the guest is slow to stop: it may be waiting for the store or the disk", "after", slowStop)
	})
	defer slow.Stop()
	spare := context.AfterFunc(a.inc.ctx, a.instance.Close)
	if err := call(); spare() {
		return err
	}
	return context.Cause(a.inc.ctx)
}

// failure returns why the instance must be thrown away: it has crashed, or its incarnation is over. Otherwise it returns nil.
func (a *localActor) failure(v view) error {
	switch {
	case a.instance == nil:
		return nil
	case a.crashed():
		return a.instance.Err()
	case a.inc == nil:
		return nil
	case a.inc.ctx.Err() != nil:
		return context.Cause(a.inc.ctx)
	case v.deleted, v.head != nil && v.head.Record.Fence > a.inc.rec.Fence:
		return actor.ErrFenced
	}
	return nil
}

// crashed asks for the error too, since a Halt may come between the call of Done and the look at its channel.
func (a *localActor) crashed() bool { return closed(a.instance.Done()) && a.instance.Err() != nil }

// fail throws the guest away, and has the registry count what that loses.
func (a *localActor) fail(cause error) {
	inc, n := a.inc, a.node
	if inc == nil {
		a.forgetHint() // or else it would start the guest again and again
		a.discard()
		return
	}
	if a.instance != nil && a.crashed() && !errors.Is(cause, actor.ErrFenced) {
		cause = a.instance.Err() // says more than the call that it broke
	}
	inc.end(cause)
	if inc.save != nil {
		<-inc.save.done // so that the collector finds every pack
	}
	a.discard()
	a.log.Warn("incarnation ended", "fence", inc.activated.Fence, "unsaved", inc.rec.Unsaved, "error", cause)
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
			step = ownership.Exit(inc.rec, inc.rec.Seq > inc.activated.Seq, fmt.Sprintf("%.200s", cause), time.Now())
			end = timeline.Crashed
		}
		step = timeline.Abandoned(inc.rec, step, end, fmt.Sprint(cause), time.Now())
		step.CrashOutput = inc.crashOutput()
		// An error means that another has done it, or will once this node's lease is gone.
		if _, _, err := n.cfg.Registry.Apply(n.ctx, step); err == nil && inc.rec.Unsaved {
			n.cfg.Metrics.Rollbacks.Inc()
		}
	}
	a.endPause(&peer.TurnedBack{Reason: peer.Stale, Detail: "the actor crashed"})
	a.endFork(&peer.TurnedBack{Reason: peer.Stale, Detail: "the actor crashed"})
	a.reportDamage(cause)
	a.afterEnd()
}

// afterEnd follows the end of the incarnation in the registry.
func (a *localActor) afterEnd() {
	close(a.inc.endRecorded)
	a.fence = a.inc.activated.Fence + 1
	inc := a.inc
	a.inc = nil
	a.keepRunning = false
	a.noteSave(nil)
	a.node.mu.Lock()
	a.published = nil
	a.mailbox.Reset()
	a.node.mu.Unlock()
	a.settleReboot(inc)
}
