package iopriority

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// priority is what a context says of the transfers that are made under it.
type priority struct {
	class Class
	since time.Time
	// hurry is closed when the transfers become faults. It is nil if that cannot happen.
	hurry <-chan struct{}
}

type priorityKey struct{}

func priorityOf(ctx context.Context) priority {
	p, _ := ctx.Value(priorityKey{}).(priority)
	return p
}

// With gives a class to the transfers under ctx. Within that class they queue as of now.
// The transfers of a context that has no class are faults.
func With(ctx context.Context, c Class) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority{class: c, since: time.Now()})
}

// Of returns the class of ctx.
func Of(ctx context.Context) Class { return priorityOf(ctx).class }

// WithHurry returns a function that makes faults of the transfers under the new
// context. It is for when a fault comes to wait for one of them.
func WithHurry(ctx context.Context) (_ context.Context, hurry func()) {
	p := priorityOf(ctx)
	if p.class == Fault {
		return ctx, func() {}
	}
	hurried := make(chan struct{})
	p.hurry = hurried
	return context.WithValue(ctx, priorityKey{}, p), sync.OnceFunc(func() { close(hurried) })
}

// Link is a Queue in which goroutines wait. It is safe for concurrent use. The zero value is ready.
type Link struct {
	// Held counts the transfers that had to wait.
	Held atomic.Int64
	// Waiting counts the transfers that wait now. Waited is the sum of the waits that have ended, in nanoseconds.
	Waiting, Waited atomic.Int64

	mu    sync.Mutex
	queue Queue
}

// Do calls transfer, which moves about so many bytes, when its turn comes. On a nil Link that is at once.
func (l *Link) Do(ctx context.Context, bytes int, transfer func() error) error {
	return l.do(ctx, &Request{Bytes: int64(bytes)}, transfer)
}

// DoParts is Do for a transfer that can be made n bytes at a time, from off. A slow link
// takes it in small parts, since a fault can pass only what has not yet been sent for.
func (l *Link) DoParts(ctx context.Context, bytes int, transfer func(off, n int) error) (err error) {
	r := &Request{Divisible: true}
	for off := 0; err == nil && off < bytes; off += int(r.Bytes) {
		r.Bytes = int64(bytes - off)
		err = l.do(ctx, r, func() error { return transfer(off, int(r.Bytes)) })
	}
	return err
}

func (l *Link) do(ctx context.Context, r *Request, transfer func() error) error {
	if l == nil {
		return transfer()
	}
	p := priorityOf(ctx)
	turn := make(chan struct{})
	r.Class = p.class
	r.Since = p.since
	r.Start = func() { close(turn) }
	l.withLock(func(now time.Time) { l.queue.Add(r, now) })
	var err error
	select {
	case <-turn:
	default:
		err = l.wait(ctx, r, turn, p.hurry)
	}
	if err == nil {
		err = transfer()
	}
	l.withLock(func(now time.Time) { l.queue.Done(r, err == nil, now) })
	return err
}

// InUse is Queue.InUse.
func (l *Link) InUse() (used bool) {
	l.withLock(func(now time.Time) { used = l.queue.InUse(now) })
	return used
}

// HasRoom is Queue.HasRoom.
func (l *Link) HasRoom() (room bool) {
	l.withLock(func(time.Time) { room = l.queue.HasRoom() })
	return room
}

// BytesPerFault is Queue.BytesPerFault.
func (l *Link) BytesPerFault() (bytes int64) {
	l.withLock(func(time.Time) { bytes = l.queue.BytesPerFault() })
	return bytes
}

// Delay is Queue.Delay.
func (l *Link) Delay() (d time.Duration) {
	l.withLock(func(now time.Time) { d = l.queue.Delay(now) })
	return d
}

func (l *Link) wait(ctx context.Context, r *Request, turn, hurry <-chan struct{}) error {
	l.Held.Add(1)
	l.Waiting.Add(1)
	defer func(began time.Time) {
		l.Waiting.Add(-1)
		l.Waited.Add(int64(time.Since(began)))
	}(time.Now())
	tick := time.Tick(stuckAfter / 2)
	for {
		select {
		case <-turn:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-hurry:
			l.withLock(func(now time.Time) { l.queue.Hurry(r, now) })
		case <-tick:
			l.withLock(l.queue.Step)
		}
	}
}

func (l *Link) withLock(fn func(now time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fn(time.Now())
}
