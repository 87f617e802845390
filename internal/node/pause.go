package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

const (
	// heartbeat is how often a pause tells its router that it is making progress.
	heartbeat = 150 * time.Millisecond
	// flushFor is how long finished answers get to reach slow clients, once the actor is saved.
	flushFor = time.Second
	// overtime is how long a pause goes on without progress if streams have used up its wait.
	overtime = 10 * time.Second
)

var errCutShort = errors.New("the actor was put to sleep")

// pause is a pause whose turn has come. It ends when the incarnation does.
type pause struct {
	*letter
	overran atomic.Bool // answers were still open at its deadline
	done    chan struct{}
	// These are set before done is closed.
	rec actor.Record
	err error
}

// stepPause takes up a pause, and clears the way for it, or for the node's shutdown.
func (r *resident) stepPause(v view) bool {
	inc := r.inc
	if inc == nil {
		return false
	}
	if l := v.head; r.pause == nil && r.fork == nil && l != nil && l.Kind == peer.Pause && !v.unbegun {
		r.beginPause(l)
		return true
	}
	if !v.Leaving() {
		return false
	}
	deadline := v.closing
	if p := r.pause; p != nil {
		if p.ctx.Err() != nil || inc.failure != nil && v.Reached(p.deadline) {
			r.endPause(actor.Errorf(actor.NotDelivered, "the actor could not be saved, and goes on running with its changes: %v", inc.failure))
			r.revive = r.frozen && (inc.failure != nil || v.Busy())
			return true
		}
		if deadline.IsZero() || p.deadline.Before(deadline) {
			deadline = p.deadline
		}
	}
	if v.open > 0 && !deadline.IsZero() && v.Reached(deadline) {
		if r.pause != nil {
			r.pause.overran.Store(true)
		}
		r.cutShort(v, func(*exchange) bool { return true })
	}
	return false
}

// cutShort ends the exchanges that are due. Those that the guest has finished first get to reach their clients.
func (r *resident) cutShort(v view, due func(*exchange) bool) {
	inc := r.inc
	flushed := !inc.dirty && inc.save == nil && v.Reached(inc.savedAt.Add(flushFor))
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	for x := range inc.exchanges {
		if (flushed || x.working) && due(x) {
			x.cancel(errCutShort)
		}
	}
}

func (r *resident) beginPause(l *letter) {
	if ok, _ := r.take(l); !ok {
		return
	}
	if err := l.CheckRollbacks(r.inc.rec.Rollbacks); err != nil {
		l.next <- r.newExchange(l).refuse(err)
		return
	}
	p := &pause{letter: l, done: make(chan struct{})}
	r.pause = p
	r.revive = false
	// it gets a try of its own
	r.inc.failure = nil
	r.inc.retryAt = time.Time{}
	l.next <- func() error { return r.awaitPause(p) }
}

// endPause answers the pause in progress, if there is one.
func (r *resident) endPause(err error) {
	if p := r.pause; p != nil {
		p.rec = r.inc.rec
		p.err = err
		r.pause = nil
		close(p.done)
	}
}

// awaitPause runs in the letter's goroutine. A large save may outlast the pause's
// deadline, and the router waits for it as long as it hears of progress.
func (r *resident) awaitPause(p *pause) error {
	defer r.poke()
	tick := time.NewTicker(heartbeat)
	defer tick.Stop()
	stored := int64(-1)
	for {
		if err := r.stuckReboot(p); err != nil {
			return err
		}
		excused := r.cutting.Load() || p.overran.Load() && time.Since(p.deadline) < overtime
		if now := r.n.cfg.Runtime.Stored(); now != stored || excused {
			stored = now
			_ = p.emit(peer.Event{Stage: peer.Delivered}) // if that fails, ctx ends
		}
		select {
		case <-tick.C:
		case <-p.ctx.Done():
			return p.ctx.Err()
		case <-p.done:
			if p.err != nil {
				return p.err
			}
			// The commit was conditional on the lease, so this needs no gate.
			return p.emit(peer.Checkpointed(p.rec))
		}
	}
}
