package node

import (
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

// These times are judgements.
const (
	// progressEvery is how often a saveRequest tells its router that it is making progress.
	progressEvery = 150 * time.Millisecond
	// pauseOvertime is how long after its deadline a saveRequest that has overrun may go on without progress.
	pauseOvertime = 10 * time.Second
	// excusedFor is how long after its deadline, or after its own last progress, a save may be cut or wait behind other uploads.
	excusedFor = 15 * time.Second
	// stalledAfter is how long a save may show no progress, once the request's deadline has passed.
	stalledAfter = 900 * time.Millisecond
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
	// refuseStalled, if set, returns the answer for a request whose save has stalled. Otherwise the node only falls silent.
	refuseStalled func() error

	// done is closed once rec and err have the result.
	done chan struct{}
	rec  actor.Record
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
	progress := saveProgress{stored: -1, uploaded: a.uploaded.Load(), ownAt: s.deadline}
	for {
		if giveUp != nil {
			if err := giveUp(); err != nil {
				return err
			}
		}
		moving := progress.look(s)
		stalled := time.Since(progress.at) > stalledAfter && time.Since(s.deadline) > placement.Lateness
		if stalled && s.refuseStalled != nil && !closed(s.done) {
			return s.refuseStalled()
		}
		if refusal := a.storeRefusal(); refusal != nil {
			_ = s.emit(peer.Event{Stage: peer.Delivered, Obstacle: refusal.Error()}) // If this fails, s.ctx ends.
		}
		if moving || s.refuseStalled != nil {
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
			// The guest goes on after a fork, and its next answer names only a checkpoint that this node knows the catalog to have.
			if s.Kind == peer.Fork {
				if err := a.node.awaitCommit(s.ctx, s.rec.CommitRevision); err != nil {
					return err
				}
			}
			// The commit was conditional on the lease, so this answer needs no gate.
			return s.emit(peer.Checkpointed(s.rec))
		}
	}
}

// saveProgress follows the signs that a save is moving.
type saveProgress struct {
	stored, uploaded int64     // These are the latest counts of the whole node's uploads, and of the actor's.
	ownAt            time.Time // ownAt is when the actor's count last rose, or the request's deadline if that is later.
	at               time.Time // at is when there was last any sign.
}

// look reports whether there has been a sign since the last call. A cut and the uploads of others count only for a while,
// since they also go on when this save is stuck.
func (p *saveProgress) look(s *saveRequest) bool {
	a := s.local
	now := time.Now()
	stored := a.node.cfg.Runtime.Stored()
	uploaded := a.uploaded.Load()
	own := uploaded != p.uploaded
	if own {
		p.ownAt = later(p.ownAt, now)
	}
	excused := (a.cutting.Load() || stored != p.stored) && now.Sub(p.ownAt) < excusedFor
	inOvertime := s.overran.Load() && now.Sub(s.deadline) < pauseOvertime
	p.stored = stored
	p.uploaded = uploaded
	moving := own || excused || inOvertime
	if moving {
		p.at = now
	}
	return moving
}
