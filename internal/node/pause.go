package node

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

var errStalled = errors.New("its save has stopped making progress")

// pause is a pause whose turn has come. While an actor has one, package lifecycle has the actor frozen,
// saved and released. The pause is answered when the incarnation ends.
type pause struct {
	*saveRequest
	// fate is decided once, so that a pause that has been refused never takes effect.
	fate atomic.Int32
}

// These are the values of pause.fate.
const (
	pauseOpen int32 = iota
	pauseRefused
	pauseTakesEffect
)

// beginPause gives the actor's first request, which is a pause, its turn.
func beginPause(a *localActor, req *queuedRequest) {
	if a.refuseIfLate(req) {
		return
	}
	turn := claimTurn(a, req)
	if turn == nil {
		return
	}
	p := &pause{saveRequest: turn}
	p.refuseStalled = p.refuse
	a.pause = p
	a.keepRunning = false
	a.resumedAt = time.Time{}
	a.inc.progress.AllowSaveNow()
	req.next <- func() error { return p.await(nil) }
}

// giveUpIfHopeless refuses the pause if its client has gone, or if its time is up and the actor cannot be saved.
// It reports whether it did.
func (p *pause) giveUpIfHopeless(v view) bool {
	a := p.local
	saveErr := a.inc.progress.Err
	if v.Doubted() {
		p.overran.Store(true)
		if v.doubt.mayLast(v.Now) {
			saveErr = errDoubted
		}
	}
	refusal := notPaused(saveErr)
	hopeless := p.ctx.Err() != nil || p.fate.Load() == pauseRefused || saveErr != nil && v.ReachedOrSetAlarm(p.deadline)
	if v.Calls.Unread > 0 && v.Now.Before(v.Calls.Limit) && v.ReachedOrSetAlarm(p.deadline) {
		refusal = actor.Errorf(actor.NotDelivered,
			"the actor goes on running, since it has not read an answer that its old sandbox build would drop: wait longer")
	} else if p.wouldCutCall(v) {
		refusal = actor.Errorf(actor.NotDelivered, "the actor was not moved, since it is still in an outbound call: wait longer, or pause it")
	} else if !hopeless {
		return false
	}
	p.end(refusal)
	a.keepRunning = a.state == frozen && (saveErr != nil || v.Busy())
	return true
}

// wouldCutCall reports whether the pause is for a move whose time is up in the middle of a call. The guest would make that call again.
func (p *pause) wouldCutCall(v view) bool {
	inCall := v.Awake() && v.Calls.InUse > 0 && v.Now.Before(v.Calls.Limit)
	return p.Move && inCall && v.ReachedOrSetAlarm(p.deadline) && p.local.instance.Awaited() > 0
}

func notPaused(cause error) error {
	return actor.Errorf(actor.NotDelivered, "the actor could not be saved, and goes on running with its changes: %v", cause)
}

// refuse returns the answer for a pause whose save has stalled. It runs in the request's goroutine, since the actor's may be stuck.
func (p *pause) refuse() error {
	if !p.fate.CompareAndSwap(pauseOpen, pauseRefused) {
		return actor.Errorf(actor.Unconfirmed, "the registry has not yet recorded the pause: it is safe to make the same call again")
	}
	a := p.local
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	return notPaused(cmp.Or(a.saveErr, errStalled))
}

// claimPause comes just before a release. If the actor has a pause that has been refused or given up, it ends that, and returns false.
func (a *localActor) claimPause(v view) bool {
	p := a.pause
	if p == nil || p.ctx.Err() == nil && p.fate.CompareAndSwap(pauseOpen, pauseTakesEffect) {
		a.uploaded.Add(1) // This is progress, so the step in the registry gets a time of its own.
		if p != nil && p.Move {
			a.noteDeparture()
		}
		return true
	}
	p.giveUpIfHopeless(v)
	return false
}

// end answers the pause. A nil error says that the actor's record has the checkpoint.
func (p *pause) end(err error) {
	p.local.pause = nil
	p.complete(p.local.inc.rec, err)
}
