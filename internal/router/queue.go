package router

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
)

// actorQueue holds this router's requests for one actor, and the newest record of that actor that the router has seen.
// mailbox.RouterQueue has the rules, and this file adds the lock and the waiting. Router.mu guards every field.
type actorQueue struct {
	mailbox.RouterQueue[route]
	arrivals mailbox.Arrivals
	// users counts the requests that wait in the queue, and those that have left it and are still being answered.
	users int
	// expiry deletes the queue once it has had no users for a while.
	expiry *time.Timer
	// obstacle is why a node last turned one of the requests back as busy. A delivery clears it.
	obstacle string
	// hasDelivered is set by the first delivery. A queue soon expires, so it shows that the actor is in use.
	hasDelivered atomic.Bool
}

// enqueue gives a request its number, and the last place in its actor's queue. Unless it fails, releaseQueue must follow.
func (r *Router) enqueue(rr *routedRequest, arrival mailbox.Arrival) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.queues[rr.ID]
	if q == nil {
		q = &actorQueue{arrivals: mailbox.ArrivalsSince(r.forgottenArrival)}
	}
	if !q.arrivals.Admit(arrival) {
		return actor.Errorf(actor.NotDelivered,
			"the request was pipelined behind a slow one, and a later one may have gone ahead: send it again with the same id")
	}
	r.queues[rr.ID] = q
	r.counter++
	rr.queue = q
	rr.place = &mailbox.Place[route]{Counter: r.counter, Notify: rr.signalTurn, Urgent: rr.skipsQueue()}
	if q.Enter(rr.place) != nil {
		return actor.Errorf(actor.Overloaded, "%d requests are waiting for this actor: send fewer at once", mailbox.MaxRequests)
	}
	if q.expiry != nil {
		q.expiry.Stop()
	}
	q.users++
	return nil
}

// dequeue gives up a request's place, once it has been delivered or finally refused. It may be called again.
func (r *Router) dequeue(rr *routedRequest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rr.queue.Leave(rr.place)
}

// releaseQueue ends a request's use of its queue, once its answer has ended.
func (r *Router) releaseQueue(rr *routedRequest) {
	r.dequeue(rr)
	r.mu.Lock()
	defer r.mu.Unlock()
	q := rr.queue
	q.users--
	if q.users > 0 {
		return
	}
	q.expiry = time.AfterFunc(mailbox.RouterQueueLinger, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if q.users == 0 && r.queues[rr.ID] == q {
			delete(r.queues, rr.ID)
			if latest := q.arrivals.Latest(); latest.After(r.forgottenArrival) {
				r.forgottenArrival = latest
			}
		}
	})
}

// setQueued records the route to the mailbox that a request is in. A nil route means that it is in none.
func (r *Router) setQueued(rr *routedRequest, at *route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rr.queue.SetQueued(rr.place, at)
}

// setObstacle records what holds up the first request of a queue, and so all those behind it.
func (r *Router) setObstacle(q *actorQueue, obstacle string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q.obstacle = obstacle
}

// whyQueued says why a request did not get its turn.
func (r *Router) whyQueued(q *actorQueue) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if q.obstacle == "" {
		return "earlier requests were still waiting"
	}
	return "earlier requests were still waiting: " + q.obstacle
}

// signalTurn makes awaitTurn look again. Any goroutine may call it.
func (rr *routedRequest) signalTurn() {
	select {
	case rr.turnSignal <- struct{}{}:
	default:
	}
}

// awaitTurn waits until a request may be sent. It returns nil if the request is first in its queue.
// If mayFollow is set, it may instead return the route to the mailbox that the previous request is in.
func (r *Router) awaitTurn(ctx context.Context, rr *routedRequest, mayFollow bool) (*route, error) {
	for {
		r.mu.Lock()
		follow, after, ok := rr.queue.Turn(rr.place, mayFollow)
		reserveAt := rr.queue.WhereToReserve(rr.place)
		r.mu.Unlock()
		if follow != nil {
			follow.after = after
		}
		if ok {
			return follow, nil
		}
		if reserveAt != nil {
			rr.reserve(ctx, reserveAt)
		}
		select {
		case <-rr.turnSignal:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Held returns how many of this router's requests have been neither delivered nor refused.
func (r *Router) Held() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, q := range r.queues {
		n += q.Len()
	}
	return n
}

// The methods below call those of mailbox.RouterQueue with the lock held.

func (r *Router) cachedRecord(q *actorQueue) actor.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return q.CachedRecord()
}

func (r *Router) cacheRecord(q *actorQueue, rec actor.Record) (newest actor.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return q.CacheRecord(rec)
}

func (r *Router) rolledBackSince(q *actorQueue, rec actor.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return q.RolledBackSince(rec)
}
