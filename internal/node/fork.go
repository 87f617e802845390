package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// planGrace is how long a fork has to read its manifest, if its save has used up its wait.
const planGrace = 2 * time.Second

// fork is a fork or a snapshot whose turn has come. The guest and its streams go on, but it gets no
// request meanwhile. The router waits for it as for a pause.
type fork struct {
	pause
	needs actor.Epoch // the checkpoint that holds all that came before it
}

// stepFork takes up a fork, has the actor saved, and then makes it.
func (a *localActor) stepFork(v view) bool {
	inc, f := a.inc, a.fork
	switch {
	case f.ctx.Err() != nil:
		a.endFork(f.ctx.Err())
	case inc.rec.Head.Epoch >= f.needs:
		a.makeFork(f)
	case inc.failure != nil && v.ReachedOrSetAlarm(f.deadline):
		a.endFork(actor.Errorf(actor.NotDelivered, "the actor could not be saved: %v", inc.failure))
	default:
		return false
	}
	return true
}

func (a *localActor) beginFork(req *queuedRequest) {
	if ok, _ := a.take(req); !ok {
		return
	}
	inc := a.inc
	if err := req.CheckRollbacks(inc.rec.Rollbacks); err != nil {
		req.next <- a.newExchange(req).refuse(err)
		return
	}
	f := &fork{pause: pause{queuedRequest: req, done: make(chan struct{})}, needs: inc.epoch}
	if !inc.dirty { // the last cut will do, or the save that follows its failure
		f.needs--
	}
	a.fork = f
	// it gets a try of its own
	inc.failure = nil
	inc.retryAt = time.Time{}
	a.node.mu.Lock()
	inc.awaited = max(inc.awaited, f.needs)
	a.node.mu.Unlock()
	req.next <- func() error { return a.awaitPause(&f.pause) }
}

func (a *localActor) makeFork(f *fork) {
	ctx, cancel := a.inc.within(f.ctx)
	defer cancel()
	ctx, cancel = context.WithDeadline(ctx, later(f.deadline, time.Now().Add(planGrace)))
	defer cancel()
	step, err := a.node.cfg.PlanFork(ctx, a.inc.rec, f.ForkTargets)
	if err != nil {
		if actor.CodeOf(err) == "" {
			err = actor.Errorf(actor.NotDelivered, "the actor's checkpoint could not be read: %v", err)
		}
		a.endFork(err)
		return
	}
	defer close(f.done)
	a.fork = nil
	if a.apply(step) {
		f.rec = a.inc.rec
		a.node.cfg.Passed("fork")
	} else { // perhaps after it was made
		f.err = errors.New("the incarnation ended during a fork")
	}
}

// endFork refuses the fork in progress, if there is one.
func (a *localActor) endFork(err error) {
	if f := a.fork; f != nil {
		f.err = err
		a.fork = nil
		close(f.done)
	}
}
