package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// A rebase is a reboot that gives the actor another template. Unlike any other, it loses nothing until it has been proved:
//
//  1. An actor that is awake is saved and released, as by a pause. Its head then has all its work.
//  2. A halted incarnation begins, and keeps requests out.
//  3. That one's save makes the new checkpoint from the template and the head, and boots a copy of it.
//  4. One step commits it, changes the template, and makes a snapshot of the old head.
//
// Whatever fails before step 4 ends an incarnation that has done no work, so the actor goes on from its head with no rollback.

// mostRebaseGrace bounds the time that answers in progress get before step 1. They get half of the rebase's wait. It is a judgement.
const mostRebaseGrace = 30 * time.Second

// Rebaser is a Runtime that can give an actor another template.
type Rebaser interface {
	// SaveRebased is Cut.Save for step 3, for the cut of an instance that was halted from its start.
	// An error that has a code says why the actor cannot have that template.
	SaveRebased(context.Context, Cut, Rebase) (actor.Root, []actor.PackID, error)
}

// Rebase describes step 3.
type Rebase struct {
	// Before is the record of the halted incarnation, whose template is From. After is the same with the template To.
	Before, After actor.Record
	From, To      actor.Template
	Keep          []string
	Lent          actor.PackID
	// Gate confirms the outbound traffic of the trial.
	Gate Gate
}

// awaitSleep is step 1. The actor is leaving, so other actions save and release it. It returns false while it waits for those.
func (rb *reboot) awaitSleep(v view) bool {
	a := rb.local
	saveErr := a.inc.progress.Err
	if rb.ctx.Err() != nil || saveErr != nil && v.ReachedOrSetAlarm(rb.deadline) {
		rb.refuse(notPaused(cmp.Or(saveErr, rb.ctx.Err())))
		a.keepRunning = a.state == frozen && (saveErr != nil || v.Busy())
		return true
	}
	grace := min(rb.deadline.Sub(rb.queued)/2, mostRebaseGrace)
	if (v.open > 0 || v.Calls.InUse > 0) && v.ReachedOrSetAlarm(rb.queued.Add(grace)) {
		a.inc.interruptExchanges(v, func(*exchange) bool { return true })
	}
	return false
}

// goOnFrom has a rebase take step 2 from the record that step 1 has left, so that no request gets in between.
// It returns false if the node takes no more actors.
func (rb *reboot) goOnFrom(released actor.Record) bool {
	n := rb.local.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closingLocked() || n.drain.active() {
		return false
	}
	rb.from = released
	return true
}

// rebasingCut takes step 3 in place of a save.
type rebasingCut struct {
	RewindableCut
	reboot *reboot
	rec    actor.Record
}

func (c rebasingCut) Save(ctx context.Context, _ actor.Fence, _ actor.PackID) (actor.Root, []actor.PackID, error) {
	cfg := &c.reboot.local.node.cfg
	by := c.reboot.Reboot
	r := Rebase{Before: c.rec, After: by.Onto.Apply(c.rec), Keep: by.Onto.Keep}
	r.Gate = func(ctx context.Context) error { return cfg.Registry.Confirm(ctx, c.rec) }
	snapshot, err := cfg.PlanFork(ctx, c.rec, actor.ForkTargets{Snapshot: by.Onto.Snapshot, Call: by.Key})
	if err == nil {
		r.From, err = cfg.Registry.TemplateOf(ctx, r.Before)
	}
	if err == nil {
		r.To, err = cfg.Registry.TemplateOf(ctx, r.After)
	}
	var root actor.Root
	var dropped []actor.PackID
	if err == nil {
		r.Lent = snapshot.Record.Lent
		c.reboot.snapshot = *snapshot.ForkPlan
		root, dropped, err = cfg.Runtime.(Rebaser).SaveRebased(ctx, c.RewindableCut, r)
	}
	return root, dropped, stays(err)
}

// stays turns the failure of step 3 into the client's error, unless another try may do better.
func stays(err error) error {
	refusal, isFinal := errors.AsType[*actor.Error](err)
	switch {
	case !isFinal:
		return err
	case refusal.Code == actor.NotFound:
		return actor.Errorf(actor.Conflict, "the actor stays as it is, since the template has been deleted meanwhile")
	case refusal.Code == actor.BadRequest: // The unpacker blames a tar, which the client has not sent.
		return actor.Errorf(actor.Conflict, "the actor stays as it is: %v", refusal)
	}
	return actor.Errorf(refusal.Code, "the actor stays as it is: %v", refusal)
}

// rebaseStep is step 4.
func (rb *reboot) rebaseStep(rec actor.Record, c ownership.Checkpoint) ownership.Step {
	return ownership.Rebase(rec, c, rb.Reboot, rb.snapshot)
}
