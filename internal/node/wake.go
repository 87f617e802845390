package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// startTimeout bounds how long a store that cannot be reached holds a worker. It is a judgement.
// A restore that makes progress starts it afresh.
const startTimeout = 30 * time.Second

// wakeReport describes a wake, for the headers of the first answer after it.
type wakeReport struct {
	unused bool   // unused is set until a request has had its turn.
	from   string // from is the value of Torpor-Woke-From.
	booted bool   // booted is set if the guest began from a template or from files alone, so its server may not listen yet.

	began      time.Time     // began is when the actor got its worker.
	at         time.Time     // at is when the guest was ready.
	activation time.Duration // activation is the time spent on the registry, which Server-Timing calls "lease".
	restore    time.Duration // restore is the rest of the wake's time.
}

// stepWake gets the guest running on the worker that the actor has been given.
func (a *localActor) stepWake(v view) bool {
	n := a.node
	n.mu.Lock()
	a.waking = true
	a.waitingFor = detailWaking
	n.mu.Unlock()
	if a.move.starts() { // A hint has begun the restore. The wake goes on when that has ended.
		return false
	}
	if v.head != nil && a.refuseIfLate(v.head) {
		return true
	}

	report := wakeReport{unused: true, began: time.Now()}
	if v.head != nil {
		waited := report.began.Sub(later(v.head.queued, a.yielded))
		n.cfg.Metrics.QueueSeconds.WithLabelValues("worker").Observe(waited.Seconds())
	}
	activates := a.inc == nil
	if err := a.wake(v.head, &report); err != nil {
		a.wakeFailed(v.head, err)
		return true
	}
	a.noteWoken()
	a.recordWake(report)
	a.memory.restore = a.lastWake.restore
	if activates {
		takeHold(a)
	}
	return true
}

// wake begins an incarnation if there is none, and thaws the instance if it is frozen.
// head is the first request. It may be nil only if there is an incarnation.
func (a *localActor) wake(head *queuedRequest, report *wakeReport) error {
	a.turns = lifecycle.Turns{MayBeBlocked: true}
	a.settling = lifecycle.Settling{}
	span := head.trace().Child("restore", report.began)
	a.scope.Move(span)
	var err error
	if a.inc == nil {
		err = a.activate(head.Record, report, span)
	} else {
		report.from = a.noteWakeFromInstance()
		a.inc.rec = timeline.Thawed(a.inc.rec, report.from)
	}
	if a.state == resting {
		a.endRest()
	}
	if err == nil && !a.running() {
		err = a.interruptibly(a.instance.Thaw)
	}
	span.Set("from", report.from)
	a.scope.Move(head.trace())
	span.End(err)
	return err
}

// recordWake completes the report of a wake that has just succeeded, and counts the wake.
func (a *localActor) recordWake(report wakeReport) {
	n := a.node
	report.at = time.Now()
	took := report.at.Sub(report.began)
	report.restore = took - report.activation
	a.lastWake = report

	n.woken.Add(a.uid, struct{}{})
	a.setGoesHome(false)
	a.inc.rec.Usage.Wakes++
	n.cfg.Metrics.Wakes.WithLabelValues(report.from).Inc()
	if n.siteOf(a.inc.rec).Far {
		n.cfg.Metrics.StrayWakes.WithLabelValues(report.from).Inc()
	}
	n.cfg.Metrics.WakeSeconds.WithLabelValues(report.from).Observe(took.Seconds())
	n.mu.Lock()
	a.inc.lastBusy = report.at
	n.mu.Unlock()
}

// wakeFailed ends the incarnation, if one has begun, and turns requests back. head is the first of them, or nil.
func (a *localActor) wakeFailed(head *queuedRequest, err error) {
	if a.inc != nil {
		a.fail(err)
	}
	if errors.Is(err, actor.ErrFenced) { // Another node was first, or the router's record was old.
		if head != nil {
			a.withdraw(head, peer.Stale, detailMoved)
		}
		return
	}
	if back, ok := errors.AsType[*peer.TurnedBack](err); ok {
		a.turnBackAll(back.Reason, back.Detail)
		return
	}
	detail := fmt.Sprintf("%s could not wake the actor: %v", a.node.cfg.Self.Node, err)
	a.turnBackAll(peer.Failed, a.withAdvice(detail, err))
}

// activate begins an incarnation from rec. It sets a.inc if the registry agreed, even if the instance then fails to start.
func (a *localActor) activate(rec actor.Record, report *wakeReport, span *tracing.Span) error {
	n := a.node
	a.discardIfOutdated(rec)
	ctx, cancel := wait.WithPatience(n.ctx, startTimeout)
	defer cancel()
	template, err := a.templateForWake(ctx, rec)
	if err != nil {
		return err
	}
	step := ownership.Activate(rec, n.cfg.Self)
	step.Record.Nonce = actor.NewNonce()
	step.Record.Limits = rec.LimitsAsAsked(template.Limits()) // Every change of template begins with an activation.
	inc := newIncarnation(n, template.Spec, rec, step.Record)

	// A new instance starts while the registry is asked. Until the registry has agreed, the gate keeps the guest silent.
	var newInstance Instance
	var startErr error
	started := make(chan struct{})
	if a.instance != nil {
		report.from = a.noteWakeFromInstance()
		inc.startTallies(a.instance.Tally())
		close(started)
	} else {
		report.from = a.tier(rec)
		report.booted = rec.Head.Build == ""
		go func() {
			defer close(started)
			newInstance, startErr = a.startInstance(a.scope.In(ctx), rec, template, inc.outbound)
			if startErr == nil {
				a.watchLoading(newInstance)
			}
		}()
	}

	began := time.Now()
	var undone []actor.Entry
	inc.rec, undone, err = n.cfg.Registry.Apply(n.ctx, timeline.Activated(step, report.from, began))
	report.activation = time.Since(began)
	span.Past("lease", began, began.Add(report.activation))
	if err != nil {
		inc.end(errReleased)
		cancel()
		<-started
		if newInstance != nil {
			n.closeLater(newInstance)
		}
		return err
	}
	a.adoptIncarnation(inc)

	<-started
	if startErr != nil {
		return startErr
	}
	if newInstance != nil {
		a.adoptInstance(newInstance, rec, template)
	} else {
		if err := a.applyLimits(); err != nil { // The limits may have changed while the actor slept.
			return err
		}
		a.instance.SetGate(inc.outbound)
	}
	a.publish()
	if ownership.NeedsObservation(rec) && !rec.Exits.Unrestorable {
		inc.dialAt = time.Now().Add(ownership.ObservationPeriod)
		inc.obstacle = "the guest was being watched, because it keeps crashing: " + rec.Exits.Cause
	}
	// The ids of requests that a crash has undone are in no checkpoint, but they stay spent.
	for _, e := range undone {
		e.Undone = true
		a.instance.Ledger().Add(e)
	}
	return nil
}

// discardIfOutdated closes a cached instance that an incarnation from rec cannot use.
func (a *localActor) discardIfOutdated(rec actor.Record) {
	if a.instance != nil && a.cachedRoot != rec.Head.Root {
		a.discard() // The actor has run elsewhere since.
	}
	if a.instance != nil && a.instance.Rollbacks() != rec.Rollbacks {
		a.discard() // Only a restore makes the guest draw other random numbers than it did in the work that was lost.
	}
	if a.disk != rec.Limits.Disk {
		a.discard() // A disk can grow only while it is not mounted.
		a.disk = rec.Limits.Disk
	}
}

// templateForWake returns the actor's template, once it has checked that this node can run the actor.
func (a *localActor) templateForWake(ctx context.Context, rec actor.Record) (actor.Template, error) {
	template, err := a.node.cfg.Registry.TemplateOf(ctx, rec)
	if actor.CodeOf(err) == actor.NotFound {
		return template, actor.ErrFenced // A template outlives its actors, so the actor has been deleted.
	}
	if err != nil {
		return template, err
	}
	if a.rebootFor(rec.Fence+1) != nil { // A reboot reads no memory, so any build will do.
		return template, nil
	}
	return template, a.checkBuild(ctx, rec.Build(template))
}

// starting is the latest start of an instance, which a reboot of the same fence may cancel.
type starting struct {
	fence  actor.Fence
	cancel context.CancelFunc
}

// startInstance starts the instance of the incarnation that follows rec.
// If that incarnation is to be rebooted, the instance is halted from the start.
func (a *localActor) startInstance(ctx context.Context, rec actor.Record, template actor.Template, gate Gate) (Instance, error) {
	fence := rec.Fence + 1
	restoring, cancel := context.WithCancel(ctx)
	defer cancel()
	a.node.mu.Lock()
	a.starting = starting{fence, cancel}
	a.node.mu.Unlock()
	if !a.startsHalted(fence) {
		instance, err := a.node.startTimed(restoring, rec, template, gate)
		interruptedByReboot := err != nil && a.startsHalted(fence)
		if !interruptedByReboot {
			return instance, err
		}
	}
	return a.node.cfg.Runtime.StartHalted(ctx, rec, template)
}

// rebootFor returns the reboot that has been accepted for the incarnation of a fence, or nil.
func (a *localActor) rebootFor(fence actor.Fence) *reboot {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if a.reboot == nil || a.reboot.Fence() != fence {
		return nil
	}
	return a.reboot
}

// tier returns the value of Torpor-Woke-From for a new instance of rec.
// A checkpoint that was fetched for this wake counts as remote, though it is on the disk by now.
func (a *localActor) tier(rec actor.Record) string {
	root := rec.Head.Root
	if root.IsZero() {
		return "template"
	}
	justFetched := a.node.fetched.Remove(root)
	if !justFetched && a.node.cfg.Runtime.Cached(root) {
		return "disk"
	}
	return "remote"
}
