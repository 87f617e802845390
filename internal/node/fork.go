package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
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
func (r *resident) stepFork(v view) bool {
	inc, f := r.inc, r.fork
	switch {
	case inc == nil:
		return false
	case f == nil:
		if l := v.head; l != nil && l.Kind == peer.Fork && r.pause == nil && !v.unbegun {
			r.beginFork(l)
			return true
		}
		return false
	case f.ctx.Err() != nil:
		r.endFork(f.ctx.Err())
	case inc.rec.Head.Epoch >= f.needs:
		r.makeFork(f)
	case inc.failure != nil && v.Reached(f.deadline):
		r.endFork(actor.Errorf(actor.NotDelivered, "the actor could not be saved: %v", inc.failure))
	default:
		return false
	}
	return true
}

func (r *resident) beginFork(l *letter) {
	if ok, _ := r.take(l); !ok {
		return
	}
	inc := r.inc
	if err := l.CheckRollbacks(inc.rec.Rollbacks); err != nil {
		l.next <- r.newExchange(l).refuse(err)
		return
	}
	f := &fork{pause: pause{letter: l, done: make(chan struct{})}, needs: inc.epoch}
	if !inc.dirty { // the last cut will do, or the save that follows its failure
		f.needs--
	}
	r.fork = f
	// it gets a try of its own
	inc.failure = nil
	inc.retryAt = time.Time{}
	r.n.mu.Lock()
	inc.awaited = max(inc.awaited, f.needs)
	r.n.mu.Unlock()
	l.next <- func() error { return r.awaitPause(&f.pause) }
}

func (r *resident) makeFork(f *fork) {
	ctx, cancel := r.inc.within(f.ctx)
	defer cancel()
	ctx, cancel = context.WithDeadline(ctx, later(f.deadline, time.Now().Add(planGrace)))
	defer cancel()
	step, err := r.n.cfg.PlanFork(ctx, r.inc.rec, f.ForkTargets)
	if err != nil {
		if actor.CodeOf(err) == "" {
			err = actor.Errorf(actor.NotDelivered, "the actor's checkpoint could not be read: %v", err)
		}
		r.endFork(err)
		return
	}
	defer close(f.done)
	r.fork = nil
	if r.apply(step) {
		f.rec = r.inc.rec
		r.n.cfg.Passed("fork")
	} else { // perhaps after it was made
		f.err = errors.New("the incarnation ended during a fork")
	}
}

// endFork refuses the fork in progress, if there is one.
func (r *resident) endFork(err error) {
	if f := r.fork; f != nil {
		f.err = err
		r.fork = nil
		close(f.done)
	}
}
