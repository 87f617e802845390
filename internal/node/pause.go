package node

import "github.com/torpor-dev/torpor/internal/actor"

// pause is a pause whose turn has come. While an actor has one, package lifecycle has the actor frozen,
// saved and released. The pause is answered when the incarnation ends.
type pause struct{ *saveRequest }

// beginPause gives the actor's first request, which is a pause, its turn.
func beginPause(a *localActor, req *queuedRequest) {
	turn := claimTurn(a, req)
	if turn == nil {
		return
	}
	p := &pause{turn}
	a.pause = p
	a.keepRunning = false
	a.inc.allowSaveNow()
	req.next <- func() error { return p.await(nil) }
}

// giveUpIfHopeless refuses the pause if its client has gone, or if its time is up and the actor cannot be saved.
// It reports whether it did.
func (p *pause) giveUpIfHopeless(v view) bool {
	a := p.local
	saveErr := a.inc.lastSaveErr
	if v.Doubted() {
		p.overran.Store(true)
		if v.doubt.refused {
			saveErr = errDoubted
		}
	}
	hopeless := p.ctx.Err() != nil || saveErr != nil && v.ReachedOrSetAlarm(p.deadline)
	if !hopeless {
		return false
	}
	p.end(actor.Errorf(actor.NotDelivered, "the actor could not be saved, and goes on running with its changes: %v", saveErr))
	a.keepRunning = a.frozen && (saveErr != nil || v.Busy())
	return true
}

// end answers the pause. A nil error says that the actor's record has the checkpoint.
func (p *pause) end(err error) {
	p.local.pause = nil
	if p.Move {
		p.hold = p.local.holdToCarry()
	}
	p.complete(p.local.inc.rec, err)
}
