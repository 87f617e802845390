package node

import (
	"cmp"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
)

// reservationWait is how long a request whose turn has come waits for earlier ones that are still at other routers.
// Those need a read of the registry and a trip to the node. The value is a judgement.
const reservationWait = 500 * time.Millisecond

func (n *Node) reservationWait() time.Duration { return cmp.Or(n.cfg.ReservationWait, reservationWait) }

// serveReservation keeps a place in an actor's mailbox, until the router gives it up or the request's deadline passes.
func (n *Node) serveReservation(req *queuedRequest) error {
	r := req.reservation(req.deadline)
	n.mu.Lock()
	a := n.actors[req.Record.UID]
	if a == nil {
		n.mu.Unlock()
		return nil
	}
	a.mailbox.Reserve(r, req.queued)
	n.mu.Unlock()
	_ = req.emit(peer.Event{Stage: peer.Queued}) // If this fails, req.ctx ends.
	select {
	case <-req.ctx.Done():
	case <-n.ctx.Done():
	case <-time.After(time.Until(req.deadline)):
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	a.mailbox.Cancel(r)
	a.notify()
	return nil
}

func (req *queuedRequest) reservation(until time.Time) *mailbox.Reservation {
	return &mailbox.Reservation{Router: req.Router, Counter: req.Counter, Arrived: req.queued.Add(-req.Age), Until: until}
}

// rejectStale turns back a request that names the wrong fence, and those that its router sent after it.
// The calls among them keep their places, since they are likely to come back at once, as after a pause.
func (a *localActor) rejectStale(req *queuedRequest) {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	now := time.Now()
	slots := a.mailbox.Withdraw(req.slot)
	for _, s := range slots {
		if s.Value.Kind == peer.Call {
			r := s.Value.reservation(now.Add(a.node.reservationWait()))
			r.Arrived = s.Arrived
			a.mailbox.Reserve(r, now)
		}
	}
	turnBack(slots, peer.Stale, detailMoved)
}

// yieldsToReservation reports whether the first request, whose turn has come, waits for an earlier one that is at another router.
func (a *localActor) yieldsToReservation(v view) bool {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if a.mailbox.Head() != v.head.slot { // Such a request has come since the view, and so its reservation is gone.
		a.notify()
		return true
	}
	return !v.ReachedOrSetAlarm(a.mailbox.YieldUntil(v.head.slot, v.Now, a.node.reservationWait()))
}
