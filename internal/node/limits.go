package node

import (
	"errors"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// serveLimits changes the limits of an actor that this node holds. Such a change has no place in the mailbox,
// since the request that holds the others up may be the very one that needs more memory.
func (n *Node) serveLimits(l *letter) error {
	n.mu.Lock()
	r := n.residents[l.Record.UID]
	if r != nil {
		r.limits = append(r.limits, l)
		r.poke()
	}
	n.mu.Unlock()
	if r == nil {
		return &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had moved"}
	}
	select {
	case answer := <-l.next:
		return answer()
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// stepLimits makes the first change of limits that waits.
func (r *resident) stepLimits(v view) bool {
	l := v.limits
	if l == nil {
		return false
	}
	r.n.mu.Lock()
	r.limits = r.limits[1:]
	r.n.mu.Unlock()
	if err := r.setLimits(l); err != nil {
		l.finish(err)
		return true
	}
	l.next <- func() error { return l.emit(peer.Event{Stage: peer.Begun}) }
	return true
}

func (r *resident) setLimits(l *letter) error {
	if l.ctx.Err() != nil || r.inc == nil || l.Fence() != r.inc.rec.Fence {
		return &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had moved"}
	}
	step, err := ownership.SetLimits(r.inc.rec, l.Limits)
	if err != nil {
		return err
	}
	if !r.apply(step) {
		return errors.New("the incarnation ended during a change of limits")
	}
	if err := r.imposeLimits(); err != nil {
		// A guest must not run with limits that its record no longer allows. Its next wake has the new ones.
		r.fail(err)
		return actor.Errorf(actor.Unconfirmed, "the limits were changed, and the actor crashed as they took effect: %v", err)
	}
	return nil
}

// imposeLimits gives the guest the limits in its record.
func (r *resident) imposeLimits() error {
	limits := r.inc.spec.Limits().With(r.inc.rec.Limits)
	return r.killable(func() error { return r.guest.SetLimits(limits) })
}
