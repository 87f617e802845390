package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// This file takes a busy guest off its worker and puts it back, when policy/lifecycle/waiting.go says so.
// Neither step involves the registry: the incarnation, with its requests and connections, goes on.

// stopIfBlocked gives up the worker, unless a task has found work since the sign that all were blocked.
func (a *localActor) stopIfBlocked() {
	a.turns.MayBeBlocked = false
	a.awaitLowering()
	var stopped bool
	err := a.interruptibly(func() (err error) {
		stopped, err = a.instance.StopIfBlocked()
		return err
	})
	if err != nil {
		a.fail(err)
		return
	}
	if stopped && !a.stoppedByWatch() {
		a.node.cfg.Metrics.Stops.WithLabelValues("blocked").Inc()
		a.noteStopped(false)
	}
}

// preempt gives up the worker at the end of a time slice.
func (a *localActor) preempt() {
	a.awaitLowering()
	if err := a.interruptibly(a.instance.Preempt); err != nil {
		a.fail(err)
		return
	}
	a.node.cfg.Metrics.Stops.WithLabelValues("preempted").Inc()
	a.noteStopped(true)
}

// continueGuest lets a stopped guest run on the worker that it has been given. If a request is about to be delivered, that is a wake.
func (a *localActor) continueGuest(v view) {
	if !a.markPoll(v) {
		return
	}
	a.instance.BatchTrickles(v.oversubscribed)
	report := wakeReport{unused: true, from: "memory", began: time.Now()}
	if a.aside() {
		report.from = a.noteWakeFromInstance()
	}
	if err := a.interruptibly(a.instance.Continue); err != nil {
		a.fail(err)
		return
	}
	if since := a.turns.RunnableAt; !since.IsZero() {
		a.node.cfg.Metrics.QueueSeconds.WithLabelValues("turn").Observe(report.began.Sub(later(since, v.BatchAt())).Seconds())
	}
	sameWake := a.turns.Loaded && a.lastWake.unused
	a.noteContinued()
	if v.ReadyForRequest() && !sameWake {
		a.recordWake(report)
	}
}

// setAside has the guest saved and lowered, as the scheduler asks. One that is to step aside may have to be stopped first.
func (a *localActor) setAside(v view) {
	if !a.aside() {
		a.node.cfg.Metrics.SetAside.Inc()
	}
	if !v.ShouldStepAside() {
		a.turns.SetAside(v.Move, v.Now)
		return
	}
	if a.running() {
		a.preempt()
	}
	if a.stopped() {
		a.turns.StepAside(v.Move, v.Now)
	}
}

// aside reports whether the guest has been set aside, and has not been continued or frozen since.
func (a *localActor) aside() bool { return a.stopped() && a.turns.Aside != schedule.NoMove }

// cutLocally makes a cut, and drops it. Its pages stay with the node's unsaved ones, which spill to the disk,
// and become part of the next cut, as those of a failed save do. The epoch goes on.
func (a *localActor) cutLocally() {
	a.awaitLowering()
	err := a.interruptibly(func() error {
		_, err := a.instance.Cut()
		return err
	})
	if err != nil {
		a.inc.loweringFailedAt = time.Now()
		a.saveFailed(err)
		return
	}
	a.turns.CutLocally = true
}

// turnSignals returns the channels that tell when the guest may have to be stopped or continued. Either may be nil.
// A guest can block thousands of times a second, so its signs are heard only while they would be news.
func (a *localActor) turnSignals(v view) (blocked, runnable <-chan struct{}) {
	switch {
	case a.running() && !a.turns.MayBeBlocked && (v.Busy() || v.IsSettling()):
		return a.instance.Blocked(), nil
	case a.stopped() && a.turns.RunnableAt.IsZero():
		return nil, a.instance.Runnable()
	}
	return nil, nil
}
