package wait

import (
	"context"
	"sync/atomic"
)

type progressKey struct{}

// WithProgress returns a context for long work. Whoever waits for that work can tell from count whether it is still moving.
func WithProgress(ctx context.Context, count *atomic.Int64) context.Context {
	return context.WithValue(ctx, progressKey{}, count)
}

// NoteProgress raises the count of WithProgress, if ctx has one.
func NoteProgress(ctx context.Context) {
	if count, ok := ctx.Value(progressKey{}).(*atomic.Int64); ok {
		count.Add(1)
	}
}
