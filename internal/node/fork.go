package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// planGrace is how long a fork has to read its manifest, if its save has used up its wait. It is a judgement.
const planGrace = 2 * time.Second

// fork is a fork or a snapshot whose turn has come. The guest and its streams go on, but the guest gets no request meanwhile.
type fork struct {
	*saveRequest
	needs actor.Epoch // needs is the checkpoint that holds all that came before the fork.
}

// beginFork gives the actor's first request, which is a fork, its turn. It asks for the checkpoint that the fork needs.
func beginFork(a *localActor, req *queuedRequest) {
	turn := claimTurn(a, req)
	if turn == nil {
		return
	}
	inc := a.inc
	needs := inc.progress.Epoch
	if !inc.progress.Dirty { // The last cut will do. If its upload fails, so will the save that follows.
		needs--
	}
	f := &fork{saveRequest: turn}
	a.fork = f
	inc.progress.AllowSaveNow()
	f.askFor(needs)
	req.next <- func() error { return f.await(nil) }
}

// askFor has the fork wait for a checkpoint.
func (f *fork) askFor(checkpoint actor.Epoch) {
	f.needs = checkpoint
	f.local.node.mu.Lock()
	defer f.local.node.mu.Unlock()
	f.local.inc.progress.Await(checkpoint)
}

// noteResponse is told of each concurrent request whose epoch has just been fixed. If its response names timers, and came during a
// save, nobody knows whether that checkpoint remembers them. A snapshot keeps timers, so it takes the next one, which surely does.
// That can happen only once for each open request, since the guest gets no new ones.
func (f *fork) noteResponse(x *exchange) {
	header := x.header.Load()
	if f.ForkTargets.Snapshot != "" && x.mayBeSaved && header != nil && header.namesTimers.Load() {
		f.askFor(x.epoch)
	}
}

// step makes the fork once the actor has been saved, or gives it up. It returns false while the fork waits.
func (f *fork) step(v view) bool {
	inc := f.local.inc
	switch {
	case f.ctx.Err() != nil:
		f.refuse(f.ctx.Err())
	case inc.rec.Head.Epoch >= f.needs:
		f.create()
	case inc.progress.Err != nil && v.ReachedOrSetAlarm(f.deadline):
		f.refuse(actor.Errorf(actor.NotDelivered, "the actor could not be saved: %v", inc.progress.Err))
	default:
		return false
	}
	return true
}

// create writes the records of the new actors, or of the snapshot, and answers the fork.
func (f *fork) create() {
	a := f.local
	ctx, cancel := a.inc.within(f.ctx)
	defer cancel()
	ctx, cancel = context.WithDeadline(ctx, later(f.deadline, time.Now().Add(planGrace)))
	defer cancel()
	step, err := a.node.cfg.PlanFork(ctx, a.inc.rec, f.ForkTargets)
	if err != nil {
		if actor.CodeOf(err) == "" {
			err = actor.Errorf(actor.NotDelivered, "the actor's checkpoint could not be read: %v", err)
		}
		f.refuse(err)
		return
	}
	step.ForkPlan.Series = f.Series

	// A step that fails may have been made all the same. So from here on, the end of the incarnation must not turn the fork back.
	a.fork = nil
	if !a.apply(step) {
		f.complete(actor.Record{}, errors.New("the incarnation ended during a fork"))
		return
	}
	a.node.cfg.Passed("fork")
	f.complete(a.inc.rec, nil)
}

// refuse answers a fork that has not been made.
func (f *fork) refuse(err error) {
	f.local.fork = nil
	f.complete(actor.Record{}, err)
}
