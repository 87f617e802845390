package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
)

// Requests at different routers keep their order by a refusal: one that a later arrival has passed is not delivered.
// Reservations, and the wait in this file, only make that rare. journal/order-by-refusal.md has the reasons.

// These values are judgements.
const (
	// sharedFor is how long an actor counts as shared, after a request from another router.
	sharedFor = time.Minute
	// outageAfter is how long a request must have been held up for others to be expected, even if its actor is not shared.
	outageAfter = time.Second
)

// order is an incarnation's actor.Order. Its times follow the monotonic clock, so a step of the wall clock does not disturb them.
type order struct {
	actor.Order
	began time.Time
}

func newOrder(stored actor.Order) order {
	now := time.Now()
	return order{stored.AsOf(now), now}
}

func (o *order) wall(t time.Time) time.Time { return o.began.Round(0).Add(t.Sub(o.began)) }

// hasPassed reports whether a request would run after one that arrived later.
func (o *order) hasPassed(req *queuedRequest) bool {
	return req.Ordered && !req.MayBePassed && o.HasRivalAfter(req.Router, o.wall(req.slot.Arrived.Add(req.Slack)))
}

// note notes a delivery.
func (o *order) note(req *queuedRequest) {
	if req.Ordered {
		o.Order = o.With(req.Router, o.wall(req.slot.Arrived))
	}
}

// arrivalOf returns when an attempt's request reached its router.
func arrivalOf(attempt *peer.Attempt, now time.Time) time.Time {
	arrived := now.Add(-attempt.Age)
	if attempt.Sent == 0 {
		return arrived
	}
	return arrived.Add(-attempt.Offset.Delay(attempt.Sent, peer.Clock(now), now.Sub(time.Unix(0, attempt.SentAt))))
}

// yieldsAfterDelay reports whether the first request, whose turn has come, waits for those that the same fault may have held up
// at other routers. After a failover or a stall they all come at about the same time, and in any order.
// A request that is late only because it had to queue, or was turned back, waits for nothing.
func (a *localActor) yieldsAfterDelay(v view) bool {
	req := v.head
	late := req.queued.Sub(req.slot.Arrived)
	nodeStalled := late-req.Age > mailbox.StallAfter+req.Transfer
	if !req.Ordered || req.MayBePassed || late <= mailbox.OrderGap || !req.Hindered && !nodeStalled {
		return false
	}
	o := &a.inc.order
	shared := o.HasRivalAfter(req.Router, o.wall(req.slot.Arrived.Add(-sharedFor)))
	return (shared || late >= outageAfter) && !o.hasPassed(req) && !v.ReachedOrSetAlarm(req.queued.Add(a.node.reservationWait()/2))
}
