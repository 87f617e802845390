package node

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// A commit that leaves the actor held is made beside the actor's goroutine, so that a slow registry holds up no request, and no worker.
// Meanwhile the actor's only steps are delivers and holds, which go to the node's log. Package lifecycle puts off the others.

// LoggingRegistry is a Registry that may have a log.
type LoggingRegistry interface {
	// LogDuringCommit makes a deliver or a hold while the commit of a checkpoint is in progress.
	// If it returns false, the step must be applied once that commit has ended.
	LogDuringCommit(ctx context.Context, s ownership.Step, checkpoint actor.Epoch) (bool, error)
}

// pendingCommit is a commit that is on its way to the registry.
type pendingCommit struct {
	began time.Time
	// wasUnsaved is the mark from before the commit. It stands until the commit has succeeded.
	wasUnsaved bool
	// done is closed once rec and err have the result.
	done chan struct{}
	rec  actor.Record
	err  error
}

func (inc *incarnation) committing() bool { return inc.save != nil && inc.save.commit != nil }

// hasUnsavedWork reports whether a crash could now count as a rollback.
func (inc *incarnation) hasUnsavedWork() bool {
	return inc.rec.Unsaved || inc.committing() && inc.save.commit.wasUnsaved
}

// beginCommitStep sends the commit of the save in progress. Until that has ended, inc.rec keeps the old head.
func (a *localActor) beginCommitStep(step ownership.Step, began time.Time) {
	inc := a.inc
	s := inc.save
	c := &pendingCommit{began: began, wasUnsaved: inc.rec.Unsaved, done: make(chan struct{})}
	s.commit = c
	// The commit can no longer be made to keep the mark of unsaved work. If it clears that, new work needs a step of its own.
	inc.rec.Unsaved = inc.rec.Unsaved && step.Record.Unsaved
	s.checkpoint.Busy = true // This says that the commit leaves the mark as inc.rec has it.
	inc.gate.SetLossCounts(inc.staysUnsaved())
	inc.rec.Timeline = step.Record.Timeline
	go func() {
		defer a.notify()
		defer close(c.done)
		c.rec, _, c.err = a.node.cfg.Registry.Apply(a.node.ctx, step)
	}()
}

// awaitCommitStep waits for the pending commit, and completes it. It returns false if the incarnation has ended.
func (a *localActor) awaitCommitStep() bool {
	if err := a.settleCommit(); err != nil {
		a.fail(err)
		return false
	}
	return true
}

// settleCommit is awaitCommitStep, but leaves a failure to its caller.
func (a *localActor) settleCommit() error {
	inc := a.inc
	c := inc.save.commit
	<-c.done
	inc.save.commit = nil
	if c.err != nil {
		inc.rec.Unsaved = inc.rec.Unsaved || c.wasUnsaved
		inc.save.span.End(actor.ErrFenced)
		return c.err
	}
	inc.rec = ownership.WithWorkOf(c.rec, inc.rec)
	a.afterCommit(c.began)
	return nil
}

// applyDuringCommit is apply while a commit is pending.
func (a *localActor) applyDuringCommit(s ownership.Step) bool {
	inc := a.inc
	if !s.Work {
		panic("a step would put back the head that a pending commit replaces")
	}
	if registry, ok := a.node.cfg.Registry.(LoggingRegistry); ok {
		logged, err := registry.LogDuringCommit(a.node.ctx, s, inc.save.checkpoint.Epoch)
		if err != nil {
			a.fail(err)
			return false
		}
		if logged {
			inc.rec = s.Record
			return true
		}
	}
	if !a.awaitCommitStep() {
		return false
	}
	s.Record = ownership.WithWorkOf(inc.rec, s.Record)
	return a.apply(s)
}
