package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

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
	case v.deleted:
		return actor.ErrDeleted
	case a.inc.gate.FoundFence() != nil:
		return a.inc.gate.FoundFence()
	case v.head != nil && v.head.Record.Fence > a.inc.rec.Fence, v.hinted.Fence > a.inc.rec.Fence: // A router has seen a later fence.
		return actor.ErrFenced
	}
	return nil
}

// crashed reports whether the instance has crashed.
// It asks for the error too, since a Halt may come between the call of Done and the look at its channel.
func (a *localActor) crashed() bool { return closed(a.instance.Done()) && a.instance.Err() != nil }

// throwAway acts on the result of failure.
func (a *localActor) throwAway(cause error) {
	if a.state == cached || a.state == resting && a.inc.ctx.Err() == nil && a.crashed() {
		a.forgetHint() // The hint would start the instance again and again.
		a.discardSleeper()
		return
	}
	a.fail(cause)
}

// fail throws the instance away, ends the incarnation, and has the registry count what is lost.
func (a *localActor) fail(cause error) {
	inc := a.inc
	if a.instance != nil && a.crashed() && !errors.Is(cause, actor.ErrFenced) {
		cause = a.instance.Err() // The crash says more than the call that it broke.
	}
	inc.end(inc.withCrashAdvice(cause))
	if inc.committing() {
		_ = a.settleCommit() // If the commit has failed, so will the step below.
	}
	if inc.save != nil {
		<-inc.save.done // No pack may be written after the step below, or the garbage collector could miss it.
	}
	if errors.Is(cause, actor.ErrFenced) {
		a.reportSpent()
	} else if inc.trial != nil {
		a.takeUsed()
	}
	inc.rec = a.recordAtCrash()
	a.discard()
	if errors.Is(cause, actor.ErrDeleted) {
		a.log.Debug("the actor has been deleted", "fence", inc.activated.Fence)
	} else {
		a.log.Warn("incarnation ended", "fence", inc.activated.Fence, "unsaved", inc.rec.Unsaved, "error", cause)
	}
	if !errors.Is(cause, actor.ErrFenced) {
		inc.recordCrash(cause)
	} else if inc.progress.Dirty || inc.save != nil {
		a.node.cfg.Metrics.Fenced.WithLabelValues("checkpoint").Inc()
	}
	a.turnBackPauseAndFork("the actor crashed")
	a.reportDamage(cause)
	a.afterEnd()
}

// recordCrash gives the actor up in the registry, with the reason and the end of the guest's output.
func (inc *incarnation) recordCrash(cause error) {
	n := inc.node
	refusesRebase := inc.trial != nil // The actor's own guest has neither run nor failed.
	if !refusesRebase {
		n.cfg.Metrics.Crashes.Inc()
	}
	shortCause := fmt.Sprintf("%.200s", cause)
	step := ownership.Abandon(inc.rec)
	end := timeline.Failed
	switch {
	case refusesRebase:
		step.Record.GaveWay = inc.committed.GaveWay
	case errors.Is(cause, actor.ErrUnrestorable):
		step = ownership.FailRestore(inc.rec, shortCause, time.Now())
	case errors.Is(cause, actor.ErrExited), errors.Is(cause, actor.ErrOutOfMemory):
		life := ownership.Life{Asked: inc.rec.Seq > inc.activated.Seq, PastHead: inc.awake.read() - inc.awakeAtHead}
		life.CalledOut = inc.calledOut.Load()
		step = ownership.Exit(inc.rec, life, shortCause, time.Now())
		end = timeline.Crashed
	case inc.instance == nil: // The guest never started, so one that had given way has yet to come back.
		step.Record.GaveWay = inc.committed.GaveWay
	}
	if inc.instance != nil && !refusesRebase || end == timeline.Crashed || step.Record.Exits.Unrestorable {
		step.Record.Hold = actor.Hold{} // A guest that fails is not woken again and again with no request.
	}
	step = timeline.Abandoned(inc.rec, step, end, fmt.Sprint(cause), time.Now())
	step.CrashOutput = inc.crashOutput()
	// An error means that another node has made this step, or will once this node's lease is gone.
	rec, _, err := n.cfg.Registry.Apply(n.ctx, step)
	if err == nil && refusesRebase {
		n.afterRefusedRebase(rec)
	}
	if err == nil && inc.rec.Unsaved {
		n.cfg.Metrics.Rollbacks.Inc()
		n.cfg.Metrics.Recent.NoteRollback(actor.Rollback{ID: inc.rec.ID, Node: n.cfg.Self.Node, At: time.Now(), Cause: shortCause})
	}
}

// turnBackPauseAndFork has the router begin the pause or the fork in progress again, if there is one.
func (a *localActor) turnBackPauseAndFork(detail string) {
	back := &peer.TurnedBack{Reason: peer.Stale, Detail: detail}
	if a.pause != nil {
		a.pause.end(back)
	}
	if a.fork != nil {
		a.fork.refuse(back)
	}
}
