package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

const (
	// progressEvery is how often a pause tells its router that it is making progress.
	progressEvery = 150 * time.Millisecond
	// flushFor is how long finished answers get to reach slow clients, once the actor is saved.
	flushFor = time.Second
	// pauseOvertime is how long a pause goes on without progress if streams have used up its wait.
	pauseOvertime = 10 * time.Second
)

var errPutToSleep = errors.New("the actor was put to sleep")

// pause is a pause whose turn has come. It ends when the incarnation does.
type pause struct {
	*queuedRequest
	overran atomic.Bool // answers were still open at its deadline
	done    chan struct{}
	// These are set before done is closed.
	rec actor.Record
	err error
}

// stepLeave clears the way for a pause, or for the node's shutdown.
func (a *localActor) stepLeave(v view) bool {
	inc := a.inc
	deadline := v.closing
	if p := a.pause; p != nil {
		if p.ctx.Err() != nil || inc.failure != nil && v.ReachedOrSetAlarm(p.deadline) {
			a.endPause(actor.Errorf(actor.NotDelivered, "the actor could not be saved, and goes on running with its changes: %v", inc.failure))
			a.keepRunning = a.frozen && (inc.failure != nil || v.Busy())
			return true
		}
		if deadline.IsZero() || p.deadline.Before(deadline) {
			deadline = p.deadline
		}
	}
	if v.open > 0 && !deadline.IsZero() && v.ReachedOrSetAlarm(deadline) {
		if a.pause != nil {
			a.pause.overran.Store(true)
		}
		a.interruptExchanges(v, func(*exchange) bool { return true })
	}
	return false
}

// interruptExchanges ends the exchanges that are due. Those that the guest has finished first get to reach their clients.
func (a *localActor) interruptExchanges(v view, due func(*exchange) bool) {
	inc := a.inc
	flushed := !inc.dirty && inc.save == nil && v.ReachedOrSetAlarm(inc.savedAt.Add(flushFor))
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	for x := range inc.exchanges {
		if (flushed || x.working) && due(x) {
			x.cancel(errPutToSleep)
		}
	}
}

func (a *localActor) beginPause(req *queuedRequest) {
	if ok, _ := a.take(req); !ok {
		return
	}
	if err := req.CheckRollbacks(a.inc.rec.Rollbacks); err != nil {
		req.next <- a.newExchange(req).refuse(err)
		return
	}
	p := &pause{queuedRequest: req, done: make(chan struct{})}
	a.pause = p
	a.keepRunning = false
	// it gets a try of its own
	a.inc.failure = nil
	a.inc.retryAt = time.Time{}
	req.next <- func() error { return a.awaitPause(p) }
}

// endPause answers the pause in progress, if there is one.
func (a *localActor) endPause(err error) {
	if p := a.pause; p != nil {
		p.rec = a.inc.rec
		p.err = err
		a.pause = nil
		close(p.done)
	}
}

// awaitPause runs in the request's goroutine. A large save may outlast the pause's
// deadline, and the router waits for it as long as it hears of progress.
func (a *localActor) awaitPause(p *pause) error {
	defer a.notify()
	tick := time.NewTicker(progressEvery)
	defer tick.Stop()
	stored := int64(-1)
	for {
		if err := a.stuckReboot(p); err != nil {
			return err
		}
		excused := a.cutting.Load() || p.overran.Load() && time.Since(p.deadline) < pauseOvertime
		if now := a.node.cfg.Runtime.Stored(); now != stored || excused {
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
