package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A rebase is a reboot that gives the actor another template. Unlike any other, it loses nothing until it has been proved:
//
//  0. It waits for its turn, and is refused if its snapshot could not be made. The actor goes on meanwhile.
//  1. An actor that is awake is saved and released, as by a pause. Its head then has all its work.
//  2. A halted incarnation begins, and keeps requests out.
//  3. That one's save makes the new checkpoint from the template and the head, and boots a Trial on it.
//  4. One step commits it, changes the template, and makes a snapshot of the old head.
//
// Whatever fails before step 4 ends an incarnation that has done no work, so the actor goes on from its head, and with its hold.

// These times are judgements.
const (
	// mostRebaseGrace bounds the time that answers in progress get before step 1. They get half of the rebase's wait.
	mostRebaseGrace = 30 * time.Second
	// keptCheckWait bounds the look at an awake guest's paths, since the actor's goroutine waits for it.
	keptCheckWait = time.Second
	// Step 3 is given up once it has made no progress for rebasePatience, or for unattendedPatience if its client has gone.
	rebasePatience     = time.Minute
	unattendedPatience = 10 * time.Second
)

var errRebaseStalled = actor.Errorf(actor.NotDelivered, "its files could not be read or saved: see `torpor store check`")

// Rebaser is a Runtime that can give an actor another template.
type Rebaser interface {
	// SaveRebased is Cut.Save for step 3, for the cut of an instance that was halted from its start.
	// An error that has a code says why the actor cannot have that template.
	SaveRebased(context.Context, Cut, Rebase) (actor.Root, []actor.PackID, error)
}

// FileFinder is an Instance that can look at its guest's files, whether or not that runs.
type FileFinder interface {
	// CheckKept returns an error if it is sure that one of some paths does not exist. It may wait for the store.
	CheckKept(paths []string) error
}

// Rebase describes step 3.
type Rebase struct {
	// Before is the record of the halted incarnation, whose template is From. After is the same with the template To.
	Before, After actor.Record
	From, To      actor.Template
	Keep          []string
	Lent          actor.PackID
	Trial         *Trial
}

// admitRebase is step 0. It runs in the request's own goroutine, and returns the function that ends the turn.
func (n *Node) admitRebase(req *queuedRequest) (endTurn func(), err error) {
	if _, can := n.cfg.Runtime.(Rebaser); !can {
		return nil, actor.Errorf(actor.Conflict, "this node has no sandboxes, so it cannot change an actor's template")
	}
	n.mu.Lock()
	err = n.admitRebootLocked(req) // A repeat must not wait for the turn that its own first attempt has.
	n.mu.Unlock()
	if err != nil {
		return nil, err
	}
	waiting, stop := context.WithCancel(req.ctx)
	var reporting sync.WaitGroup
	defer reporting.Wait()
	defer stop()
	reporting.Go(func() {
		for req.emit(peer.Event{Stage: peer.Delivered}) == nil && wait.Sleep(waiting, progressEvery) == nil {
		}
	})
	planning, cancel := context.WithDeadline(req.ctx, req.deadline)
	defer cancel()
	if _, err := n.planSnapshot(planning, req.Record, req.Reboot); actor.CodeOf(err) != "" {
		return nil, stays(err)
	}
	began := time.Now()
	endTurn, err = n.rebases.take(req.ctx, n.tenantOf(req.Record.ID).Name)
	waited := time.Since(began) // The requests in progress lose none of their time by that.
	req.queued = req.queued.Add(waited)
	req.deadline = req.deadline.Add(waited)
	return endTurn, stays(err)
}

func (n *Node) planSnapshot(ctx context.Context, rec actor.Record, by actor.Reboot) (ownership.Step, error) {
	return n.cfg.PlanFork(ctx, rec, actor.ForkTargets{Snapshot: by.Onto.Snapshot, Call: by.Key})
}

// awaitSleep is step 1. The actor is leaving, so other actions save and release it. It returns false while it waits for those.
// Like a pause, it cuts nothing until each earlier request has begun its response, unless that may be a long poll.
func (rb *reboot) awaitSleep(v view) bool {
	a := rb.local
	saveErr := a.inc.progress.Err
	switch {
	case rb.ctx.Err() != nil || saveErr != nil && v.ReachedOrSetAlarm(rb.deadline):
		rb.giveUp(notPaused(cmp.Or(saveErr, rb.ctx.Err())))
		a.keepRunning = a.state == frozen && (saveErr != nil || v.Busy())
		return true
	case v.OwesResponse() && v.ReachedOrSetAlarm(rb.deadline):
		rb.giveUp(stays(actor.Errorf(actor.NotDelivered, "it was busy with an earlier request")))
		return true
	case v.OwesResponse():
		return false
	}
	if err := rb.checkKept(); err != nil {
		rb.giveUp(stays(err))
		return true
	}
	grace := min(rb.deadline.Sub(rb.queued)/2, mostRebaseGrace)
	if (v.open > 0 || v.Calls.InUse > 0) && v.ReachedOrSetAlarm(rb.queued.Add(grace)) {
		a.inc.interruptExchanges(v, func(*exchange) bool { return true })
	}
	return false
}

// checkKept spares a guest that is awake its sleep, if a path has been mistyped. It looks once, and leaves any doubt to step 3.
func (rb *reboot) checkKept() error {
	finder, can := rb.local.instance.(FileFinder)
	if !can || rb.keptChecked || !rb.local.awake() {
		return nil
	}
	rb.keptChecked = true
	found := make(chan error, 1)
	go func() { found <- finder.CheckKept(rb.Reboot.Onto.Keep) }()
	select {
	case err := <-found:
		return err
	case <-time.After(keptCheckWait):
		return nil
	}
}

// goOnFrom has a rebase take step 2 from the record that step 1 has left, so that no request gets in between.
// It returns false if the node takes no more actors.
func (rb *reboot) goOnFrom(released actor.Record) bool {
	n := rb.local.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.declinesLocked() != nil {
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
	trial  *Trial
}

func (c rebasingCut) Save(ctx context.Context, _ actor.Fence, _ actor.PackID) (actor.Root, []actor.PackID, error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go c.reboot.endIfStalled(ctx, end)
	n := c.reboot.local.node
	cfg := &n.cfg
	by := c.reboot.Reboot
	r := Rebase{Before: c.rec, After: by.Onto.Apply(c.rec), Keep: by.Onto.Keep, Trial: c.trial}
	snapshot, err := n.planSnapshot(ctx, c.rec, by)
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
		c.trial.template = r.To
		root, dropped, err = cfg.Runtime.(Rebaser).SaveRebased(ctx, c.RewindableCut, r)
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return root, dropped, stays(err)
}

// endIfStalled ends step 3 if it stops making progress, since the actor serves nothing and takes no other reboot meanwhile.
func (rb *reboot) endIfStalled(ctx context.Context, end context.CancelCauseFunc) {
	count, movedAt := rb.local.uploaded.Load(), time.Now()
	for wait.Sleep(ctx, time.Second) == nil {
		if now := rb.local.uploaded.Load(); now != count {
			count, movedAt = now, time.Now()
		}
		if stalled := time.Since(movedAt); stalled > rebasePatience || stalled > unattendedPatience && rb.ctx.Err() != nil {
			end(errRebaseStalled)
		}
	}
}

// afterRefusedRebase has an actor that works in the background woken. rec is the record that the refusal has left.
func (n *Node) afterRefusedRebase(rec actor.Record) {
	if rec.Background {
		n.work.Go(func() { _ = n.cfg.Registry.SetWakeTimer(n.ctx, rec, time.Now()) }) // If this fails, an earlier timer stands.
	}
}

// stays turns the failure of a rebase into the client's error, unless another try may do better.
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
