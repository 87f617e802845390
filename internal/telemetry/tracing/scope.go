package tracing

import (
	"context"
	"sync/atomic"
	"time"
)

// maxStoreCalls is how many of a span's calls to the store get spans. The rest are only counted.
const maxStoreCalls = 32

// Scope says which span some calls to the store are for. That can change, since a guest outlives the request that woke it.
type Scope struct{ span atomic.Pointer[Span] }

type scopeKey struct{}

// NewScope returns a scope whose calls count for s.
func NewScope(s *Span) *Scope {
	if tracer == nil {
		return nil
	}
	sc := new(Scope)
	sc.Move(s)
	return sc
}

// Move makes later calls count for s, until s ends.
func (sc *Scope) Move(s *Span) {
	if sc != nil {
		sc.span.Store(s)
	}
}

// In puts the scope in a context.
func (sc *Scope) In(ctx context.Context) context.Context {
	if sc == nil {
		return ctx
	}
	return context.WithValue(ctx, scopeKey{}, sc)
}

// ScopeOf returns the scope of ctx, or nil.
func ScopeOf(ctx context.Context) (sc *Scope) {
	if tracer != nil {
		sc, _ = ctx.Value(scopeKey{}).(*Scope)
	}
	return sc
}

// StoreCall starts the span of a call that moves so many bytes.
func StoreCall(ctx context.Context, name string, bytes int) *Span {
	sc := ScopeOf(ctx)
	if sc == nil {
		return nil
	}
	parent := sc.span.Load()
	if parent == nil || !parent.span.IsRecording() || parent.calls.Add(1) > maxStoreCalls {
		return nil
	}
	s := parent.Child(name, time.Now())
	s.SetNumber("bytes", int64(bytes))
	return s
}
