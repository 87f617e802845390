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

// The bounds of one Box.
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
	// Counter is its place in Router's order. After, unless it is zero, is the
	// Counter of the request that has to go first.
	Router, Counter, After uint64

	Arrived time.Time // at its router
	Bytes   int
	Value   T
}

// Box is a mailbox. The zero value is empty. It is not safe for concurrent use.
type Box[T any] struct {
	letters []*QueuedRequest[T]
	bytes   int
	taken   map[uint64]uint64 // by router, the highest Counter that Take has returned
}

// Put adds a letter in order of arrival, so one that comes back keeps its place.
func (b *Box[T]) Put(l *QueuedRequest[T]) error {
	if len(b.letters) >= MaxRequests || b.bytes+l.Bytes > MaxBytes {
		return ErrFull
	}
	first := 0 // the first place that is behind all of its router's letters
	follows := l.After <= b.taken[l.Router]
	for i, other := range b.letters {
		if other.Router != l.Router {
			continue
		}
		if other.Counter >= l.Counter {
			return ErrOutOfOrder
		}
		first = i + 1
		follows = follows || other.Counter == l.After
	}
	if !follows {
		return ErrOutOfOrder
	}
	at := len(b.letters)
	for at > first && b.letters[at-1].Arrived.After(l.Arrived) {
		at--
	}
	b.letters = slices.Insert(b.letters, at, l)
	b.bytes += l.Bytes
	return nil
}

// Len returns the number of waiting letters.
func (b *Box[T]) Len() int { return len(b.letters) }

// Head returns the letter whose turn it is, or nil.
func (b *Box[T]) Head() *QueuedRequest[T] {
	if len(b.letters) == 0 {
		return nil
	}
	return b.letters[0]
}

// Take removes l, to deal with it for good. ok is false if it is no longer
// there. late is true if a later request of its router has been taken, in which
// case l must not be delivered.
func (b *Box[T]) Take(l *QueuedRequest[T]) (ok, late bool) {
	if !b.Expire(l) {
		return false, false
	}
	if b.taken == nil {
		b.taken = map[uint64]uint64{}
	}
	late = l.Counter < b.taken[l.Router]
	b.taken[l.Router] = max(b.taken[l.Router], l.Counter)
	return true, late
}

// Expire removes a letter that its router will not send again, and reports whether it was there.
func (b *Box[T]) Expire(l *QueuedRequest[T]) bool {
	return len(b.remove(func(other *QueuedRequest[T]) bool { return other == l })) > 0
}

// Withdraw removes a letter that its router may send again, and so the letters
// that it sent after it. It returns them all, or none if l is not there.
func (b *Box[T]) Withdraw(l *QueuedRequest[T]) []*QueuedRequest[T] {
	found := false
	return b.remove(func(other *QueuedRequest[T]) bool {
		found = found || other == l
		return found && other.Router == l.Router
	})
}

// Drain removes and returns every letter.
func (b *Box[T]) Drain() []*QueuedRequest[T] {
	return b.remove(func(*QueuedRequest[T]) bool { return true })
}

// Reset forgets what was taken. Call it when an incarnation ends: the fence then
// keeps late letters out, and one that was taken in vain may be sent again.
func (b *Box[T]) Reset() { b.taken = nil }

func (b *Box[T]) remove(match func(*QueuedRequest[T]) bool) (removed []*QueuedRequest[T]) {
	kept := b.letters[:0]
	for _, l := range b.letters {
		if match(l) {
			removed = append(removed, l)
			b.bytes -= l.Bytes
		} else {
			kept = append(kept, l)
		}
	}
	clear(b.letters[len(kept):])
	b.letters = kept
	return removed
}
