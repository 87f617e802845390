package wait

import (
	"context"
	"time"
)

// patient is the context that WithPatience makes.
type patient struct {
	context.Context
	done  chan struct{}
	limit time.Duration
	timer *time.Timer
}

type patientKey struct{}

// WithPatience is like context.WithTimeout, but each call of Progress starts the time afresh.
func WithPatience(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancelCause(parent)
	p := &patient{Context: inner, done: make(chan struct{}), limit: limit}
	p.timer = time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	context.AfterFunc(inner, func() { close(p.done) })
	return p, func() {
		p.timer.Stop()
		cancel(nil)
		<-p.done
	}
}

// Progress says that the work which ctx covers is getting on. It does nothing unless ctx comes from WithPatience.
func Progress(ctx context.Context) {
	if p, ok := ctx.Value(patientKey{}).(*patient); ok && p.Context.Err() == nil {
		p.timer.Reset(p.limit)
	}
}

// Done is not the inner context's channel, or contexts that are made from p would not ask p for its error.
func (p *patient) Done() <-chan struct{} { return p.done }

func (p *patient) Err() error {
	if p.Context.Err() == nil {
		return nil
	}
	<-p.done
	if context.Cause(p.Context) == context.DeadlineExceeded {
		return context.DeadlineExceeded
	}
	return p.Context.Err()
}

func (p *patient) Value(key any) any {
	if key == (patientKey{}) {
		return p
	}
	return p.Context.Value(key)
}
