package node

import (
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// These times are judgements.
const (
	// progressEvery is how often a saveRequest tells its router that it is making progress.
	progressEvery = 150 * time.Millisecond
	// pauseOvertime is how long after its deadline a saveRequest that has overrun may go on without progress.
	pauseOvertime = 10 * time.Second
)

// saveRequest is what a pause, a fork and a reboot have in common: a request that is answered once the actor has been saved.
//
// A large save may outlast the request's deadline. So the request reports the save's progress,
// and the router waits for as long as it hears of some.
type saveRequest struct {
	*queuedRequest
	local *localActor

	// overran is set if the request's time has gone on waiting for the guest, which shows no progress.
	overran atomic.Bool

	// done is closed once rec, hold and err have the result.
	done chan struct{}
	rec  actor.Record
	hold peer.Hold // hold is what a move takes along.
	err  error
}

func newSaveRequest(a *localActor, req *queuedRequest) *saveRequest {
	return &saveRequest{queuedRequest: req, local: a, done: make(chan struct{})}
}

// claimTurn takes a pause or a fork out of the mailbox. It returns nil if the request
// is no longer there, or if it has been refused because of a rollback.
func claimTurn(a *localActor, req *queuedRequest) *saveRequest {
	if ok, _ := a.take(req); !ok {
		return nil
	}
	if err := req.CheckRollbacks(a.inc.rec.Rollbacks); err != nil {
		req.next <- a.newExchange(req).refuse(err)
		return nil
	}
	return newSaveRequest(a, req)
}

// complete gives the request its result. It is called once.
func (s *saveRequest) complete(rec actor.Record, err error) {
	s.rec = rec
	s.err = err
	close(s.done)
}

// await reports progress until the result is known, and then sends that. It runs in the request's own goroutine.
// If giveUp is not nil, it is asked before each report, and an error from it ends the wait.
func (s *saveRequest) await(giveUp func() error) error {
	a := s.local
	defer a.notify()
	tick := time.NewTicker(progressEvery)
	defer tick.Stop()
	lastStored := int64(-1)
	for {
		if giveUp != nil {
			if err := giveUp(); err != nil {
				return err
			}
		}
		inOvertime := s.overran.Load() && time.Since(s.deadline) < pauseOvertime
		excused := a.cutting.Load() || inOvertime
		stored := a.node.cfg.Runtime.Stored()
		if stored != lastStored || excused {
			lastStored = stored
			_ = s.emit(peer.Event{Stage: peer.Delivered}) // If this fails, s.ctx ends.
		}
		select {
		case <-tick.C:
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-s.done:
			if s.err != nil {
				return s.err
			}
			// The commit was conditional on the lease, so this answer needs no gate.
			answer := peer.Checkpointed(s.rec)
			answer.Hold = s.hold
			return s.emit(answer)
		}
	}
}
