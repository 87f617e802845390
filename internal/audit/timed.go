package audit

import (
	"context"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/store"
)

// Timed is a store that gives the whole audit up when one call takes longer than Limit. A server that is
// frozen is gone round, but one whose disk hangs still answers pings, and a folder can hang for ever.
type Timed struct {
	store.Counter
	Limit  time.Duration
	GiveUp context.CancelCauseFunc // ends the context of every call
}

// Read implements store.Store.
func (t Timed) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	return within(ctx, t, id, func() ([]byte, error) { return t.Counter.Read(ctx, id, off, n, check) })
}

// Copies implements store.Counter.
func (t Timed) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	return within(ctx, t, id, func() (int, error) { return t.Counter.Copies(ctx, id, check) })
}

// within does not wait for call once ctx has ended, since a system call cannot be cancelled.
func within[T any](ctx context.Context, t Timed, id actor.PackID, call func() (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	defer time.AfterFunc(t.Limit, func() {
		t.GiveUp(fmt.Errorf("a copy of pack %s could not be read in %v, so the check is incomplete: look for a disk that hangs", id, t.Limit))
	}).Stop()
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
