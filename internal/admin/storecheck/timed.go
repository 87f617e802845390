package storecheck

import (
	"context"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// ReadLimit is how long one read may take before the whole check is given up. It is less than the minute after which the store's
// client drops a call and goes on to wait for the next server.
const ReadLimit = 50 * time.Second

// Timed is a store that gives the whole check up when one call takes longer than Limit. The store's client avoids a server that is
// frozen. But a server whose disk hangs still answers pings, and a folder can hang for ever.
type Timed struct {
	store.Counter
	Limit  time.Duration
	GiveUp context.CancelCauseFunc // GiveUp ends the context of every call.
}

// Read implements store.Store.
func (t Timed) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	return callWithinLimit(ctx, t, id, func() ([]byte, error) { return t.Counter.Read(ctx, id, off, n, check) })
}

// Copies implements store.Counter.
func (t Timed) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	return callWithinLimit(ctx, t, id, func() (int, error) { return t.Counter.Copies(ctx, id, check) })
}

// callWithinLimit runs call, and gives the check up if it takes too long. It does not wait for call once ctx has ended, since a system call
// cannot be cancelled.
func callWithinLimit[T any](ctx context.Context, t Timed, id actor.PackID, call func() (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	timer := time.AfterFunc(t.Limit, func() {
		t.GiveUp(fmt.Errorf("a copy of pack %s could not be read in %v, so the check is incomplete: look for a disk that hangs", id, t.Limit))
	})
	defer timer.Stop()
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
