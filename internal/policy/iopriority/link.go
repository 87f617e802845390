package iopriority

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// use is what a context says of the transfers that are made under it.
type use struct {
	class Class
	since time.Time
	hurry <-chan struct{}
}

type useKey struct{}

func useOf(ctx context.Context) use {
	u, _ := ctx.Value(useKey{}).(use)
	return u
}

// With gives a class to the transfers under ctx, and a place in it as of now. With none, they are faults.
func With(ctx context.Context, c Class) context.Context {
	return context.WithValue(ctx, useKey{}, use{class: c, since: time.Now()})
}

// Of returns the class of ctx.
func Of(ctx context.Context) Class { return useOf(ctx).class }

// WithHurry returns a function that makes faults of the transfers under the new
// context. It is for when a fault comes to wait for one of them.
func WithHurry(ctx context.Context) (_ context.Context, hurry func()) {
	u := useOf(ctx)
	if u.class == Fault {
		return ctx, func() {}
	}
	hurried := make(chan struct{})
	u.hurry = hurried
	return context.WithValue(ctx, useKey{}, u), sync.OnceFunc(func() { close(hurried) })
}

// Link is a Queue for goroutines. The zero value is ready.
type Link struct {
	// Held counts the transfers that had to wait.
	Held atomic.Int64
	// Waiting is how many wait now, and Waited the nanoseconds that the others did.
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
	u, turn := useOf(ctx), make(chan struct{})
	r.Class, r.Since, r.Start = u.class, u.since, func() { close(turn) }
	l.decide(func(now time.Time) { l.queue.Add(r, now) })
	var err error
	select {
	case <-turn:
	default:
		err = l.wait(ctx, r, turn, u.hurry)
	}
	if err == nil {
		err = transfer()
	}
	l.decide(func(now time.Time) { l.queue.Done(r, err == nil, now) })
	return err
}

// InUse is Queue.InUse.
func (l *Link) InUse() (used bool) {
	l.decide(func(now time.Time) { used = l.queue.InUse(now) })
	return used
}

// Delay is Queue.Delay.
func (l *Link) Delay() (d time.Duration) {
	l.decide(func(now time.Time) { d = l.queue.Delay(now) })
	return d
}

func (l *Link) wait(ctx context.Context, r *Request, turn, hurry <-chan struct{}) error {
	l.Held.Add(1)
	l.Waiting.Add(1)
	defer func(began time.Time) {
		l.Waiting.Add(-1)
		l.Waited.Add(int64(time.Since(began)))
	}(time.Now())
	for tick := time.Tick(stale / 2); ; {
		select {
		case <-turn:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-hurry:
			l.decide(func(now time.Time) { l.queue.Hurry(r, now) })
		case <-tick:
			l.decide(l.queue.Step)
		}
	}
}

func (l *Link) decide(fn func(now time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fn(time.Now())
}
