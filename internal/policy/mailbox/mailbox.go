// Package mailbox orders the requests that wait for one actor at one node.
//
// A router does not wait for one request to be delivered before it sends the
// next, and after a failure it sends them all again. Its order survives that
// because a Box keeps one rule: a request is delivered only if the one before
// it, from the same router, has been dealt with for good.
package mailbox

import (
	"errors"
	"slices"
	"time"
)

// These bound one Box, so that one actor cannot take all the memory of a node. They are judgements.
const (
	MaxRequests = 1024
	MaxBytes    = 256 << 20
)

// The errors of Put.
var (
	ErrFull       = errors.New("the actor's mailbox is full")
	ErrOutOfOrder = errors.New("an earlier request has to go first")
)

// QueuedRequest is a waiting request.
type QueuedRequest[T any] struct {
	// Router identifies the router that sent the request, and Counter is the request's place in that router's order.
	Router, Counter uint64
	// After, unless it is zero, is the Counter of the request that has to go first.
	After uint64

	// Arrived is when the request reached its router.
	Arrived time.Time
	// Bytes is what the request counts towards MaxBytes.
	Bytes int
	// Value is the caller's own.
	Value T
}

// Box is a mailbox. The zero value is empty. It is not safe for concurrent use.
type Box[T any] struct {
	requests []*QueuedRequest[T]
	bytes    int
	taken    map[uint64]uint64 // taken has, for each router, the highest Counter that Take has removed.

	reservations []*Reservation
}

// Put adds a request in order of arrival, so one that is sent again keeps its place.
// It returns ErrOutOfOrder if the request that it follows is neither here nor taken, or if a later one is already here.
func (b *Box[T]) Put(req *QueuedRequest[T]) error {
	if len(b.requests) >= MaxRequests || b.bytes+req.Bytes > MaxBytes {
		return ErrFull
	}
	first := 0 // This becomes the first index behind all the requests of the same router.
	follows := req.After <= b.taken[req.Router]
	for i, other := range b.requests {
		if other.Router != req.Router {
			continue
		}
		if other.Counter >= req.Counter {
			return ErrOutOfOrder
		}
		first = i + 1
		follows = follows || other.Counter == req.After
	}
	if !follows {
		return ErrOutOfOrder
	}
	for _, r := range b.reservations { // Each message makes the arrival seem later, by its time on the way.
		if r.Router == req.Router && r.Counter >= req.Counter && r.Arrived.Before(req.Arrived) {
			req.Arrived = r.Arrived
		}
	}
	at := len(b.requests)
	for at > first && b.requests[at-1].Arrived.After(req.Arrived) {
		at--
	}
	b.requests = slices.Insert(b.requests, at, req)
	b.bytes += req.Bytes
	b.reservations = slices.DeleteFunc(b.reservations, func(r *Reservation) bool { return r.Router == req.Router && r.Counter <= req.Counter })
	return nil
}

// Len returns the number of waiting requests.
func (b *Box[T]) Len() int { return len(b.requests) }

// Head returns the request whose turn it is, or nil.
func (b *Box[T]) Head() *QueuedRequest[T] {
	if len(b.requests) == 0 {
		return nil
	}
	return b.requests[0]
}

// First returns the first n requests, or all if there are fewer. It stops at one that a reservation precedes.
func (b *Box[T]) First(n int) []*QueuedRequest[T] {
	first := b.requests[:min(n, len(b.requests))]
	for i, req := range first {
		if slices.ContainsFunc(b.reservations, req.yieldsTo) {
			return slices.Clone(first[:i])
		}
	}
	return slices.Clone(first)
}

// Take removes req, to deal with it for good. ok is false if it is no longer
// there. late is true if a later request of its router has been taken, in which
// case req must not be delivered.
func (b *Box[T]) Take(req *QueuedRequest[T]) (ok, late bool) {
	if !b.Expire(req) {
		return false, false
	}
	if b.taken == nil {
		b.taken = map[uint64]uint64{}
	}
	late = req.Counter < b.taken[req.Router]
	b.taken[req.Router] = max(b.taken[req.Router], req.Counter)
	return true, late
}

// Expire removes a request that its router will not send again, and reports whether it was there.
func (b *Box[T]) Expire(req *QueuedRequest[T]) bool {
	return len(b.remove(func(other *QueuedRequest[T]) bool { return other == req })) > 0
}

// Withdraw removes a request that its router may send again, together with the requests that the
// same router sent after it. It returns them all, or none if req is not there.
func (b *Box[T]) Withdraw(req *QueuedRequest[T]) []*QueuedRequest[T] {
	found := false
	return b.remove(func(other *QueuedRequest[T]) bool {
		found = found || other == req
		return found && other.Router == req.Router
	})
}

// Drain removes and returns every request.
func (b *Box[T]) Drain() []*QueuedRequest[T] {
	return b.remove(func(*QueuedRequest[T]) bool { return true })
}

// Reset forgets what was taken. Call it when an incarnation ends: the fence then
// keeps late requests out, and one that was taken in vain may be sent again.
func (b *Box[T]) Reset() { b.taken = nil }

func (b *Box[T]) remove(match func(*QueuedRequest[T]) bool) (removed []*QueuedRequest[T]) {
	kept := b.requests[:0]
	for _, req := range b.requests {
		if match(req) {
			removed = append(removed, req)
			b.bytes -= req.Bytes
		} else {
			kept = append(kept, req)
		}
	}
	clear(b.requests[len(kept):])
	b.requests = kept
	return removed
}
