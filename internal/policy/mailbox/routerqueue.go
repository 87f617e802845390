package mailbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// RouterQueueLinger is how long an unused RouterQueue is kept, for the sake of its cached record. It is a judgement.
const RouterQueueLinger = 2 * time.Second

// RouterQueue is the router's half of the rule. It keeps one router's requests for one actor in order: a request is sent only
// when it is first, or when the one before it is in a mailbox, and then to that same mailbox. R is the route to a mailbox.
// The zero value is empty. It is not safe for concurrent use.
type RouterQueue[R any] struct {
	// waiting holds the requests that have been neither delivered nor refused, oldest first.
	waiting []*Place[R]

	// rec is the newest record that the queue has seen.
	rec actor.Record
}

// Place is a request's place in a RouterQueue.
type Place[R any] struct {
	// Counter is the request's number in its router's order.
	Counter uint64
	// Notify is called when the request's turn may have come.
	Notify func()
	// Urgent is set if the request waits for no earlier one, and so may enter a queue that those have filled.
	Urgent bool
	// queued is the route to the mailbox that the request is in, or nil.
	queued *R
	// reserved is the route to a mailbox that knows of the request, though no other may follow it there. It may be nil.
	reserved *R
}

// Enter puts p last, or returns ErrFull.
func (q *RouterQueue[R]) Enter(p *Place[R]) error {
	limit := MaxRequests
	if p.Urgent {
		limit = 2 * MaxRequests
	}
	if len(q.waiting) >= limit {
		return ErrFull
	}
	q.waiting = append(q.waiting, p)
	return nil
}

// Len returns how many requests wait.
func (q *RouterQueue[R]) Len() int { return len(q.waiting) }

// Leave removes a request that has been delivered or finally refused. It does nothing if p has already left.
func (q *RouterQueue[R]) Leave(p *Place[R]) {
	if i := q.notifyNext(p); i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
}

// SetQueued says which mailbox p is in, or nil if it is in none.
func (q *RouterQueue[R]) SetQueued(p *Place[R], at *R) {
	p.queued = at
	p.reserved = nil
	q.notifyNext(p)
}

// SetReserved says in which mailbox p has a place that no request may follow.
func (q *RouterQueue[R]) SetReserved(p *Place[R], at *R) {
	p.reserved = at
	q.notifyNext(p)
}

// WhereToReserve returns the route to the mailbox in which the request before p has a place, or nil.
func (q *RouterQueue[R]) WhereToReserve(p *Place[R]) *R {
	if i := slices.Index(q.waiting, p); i > 0 {
		return cmp.Or(q.waiting[i-1].queued, q.waiting[i-1].reserved)
	}
	return nil
}

// notifyNext notifies the request behind p. It returns p's index, or -1 if p is not in the queue.
func (q *RouterQueue[R]) notifyNext(p *Place[R]) int {
	i := slices.Index(q.waiting, p)
	if i >= 0 && i+1 < len(q.waiting) {
		q.waiting[i+1].Notify()
	}
	return i
}

// Turn reports whether p may be sent now. Unless p is first, its attempt must take the
// route follow, and must name after as the request that goes before it.
func (q *RouterQueue[R]) Turn(p *Place[R], mayFollow bool) (follow *R, after uint64, ok bool) {
	i := slices.Index(q.waiting, p)
	if i <= 0 {
		return nil, 0, true
	}
	if before := q.waiting[i-1]; mayFollow && before.queued != nil {
		return new(*before.queued), before.Counter, true
	}
	return nil, 0, false
}

// CachedRecord returns the newest record that the queue has seen.
func (q *RouterQueue[R]) CachedRecord() actor.Record { return q.rec }

// CacheRecord keeps and returns the newer of rec and the cached record, so that the fences of a router's attempts never fall.
func (q *RouterQueue[R]) CacheRecord(rec actor.Record) actor.Record {
	if rec.Revision >= q.rec.Revision {
		q.rec = rec
	}
	return q.rec
}

// RolledBackSince reports whether the queue has seen a rollback since rec.
func (q *RouterQueue[R]) RolledBackSince(rec actor.Record) bool {
	return q.rec.UID == rec.UID && q.rec.Rollbacks > rec.Rollbacks
}
