package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// The bounds of the wait between tries at an unreachable store.
const (
	minWait = 5 * time.Millisecond
	maxWait = 500 * time.Millisecond
)

// callerError carries the error of a caller's own function, which is not to be retried.
type callerError struct{ error }

// final reports whether waiting cannot mend err.
func final(err error) bool { return errors.Is(err, actor.ErrDamaged) || errors.Is(err, ErrVersion) }

// pause waits about so long after a failure. If ctx ends first, the error gives both reasons.
func pause(ctx context.Context, wait time.Duration, failure error) error {
	select {
	case <-time.After(wait/2 + rand.N(wait/2)):
		return nil
	case <-ctx.Done():
	}
	cause := context.Cause(ctx)
	if errors.Is(failure, cause) {
		return failure
	}
	return fmt.Errorf("%w, after: %v", cause, failure)
}

// until returns a child of ctx that also ends with life.
func until(ctx, life context.Context) (context.Context, context.CancelFunc) {
	if ctx == life {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	if life.Err() != nil {
		cancel(context.Cause(life))
	}
	stop := context.AfterFunc(life, func() { cancel(context.Cause(life)) })
	return ctx, func() { stop(); cancel(nil) }
}

// read calls try until it succeeds, finds damage, or ctx or the image ends. It
// is for data that no layer held when the caller looked, and from was the parent.
//
// Once the registry has a new head, the collector may delete the packs that
// only the old one named, even before Committed is called. So after a failure
// read turns to the newest checkpoint that has been saved. That has the same
// data, or else the result of a write that overlapped this read.
func (im *Image) read(ctx context.Context, from *snapshot, try func(context.Context, *snapshot) error) error {
	ctx, cancel := until(ctx, im.life)
	defer cancel()
	ctx = tracing.ScopeOf(im.life).In(ctx) // a page fault knows of no request
	im.awaitIndex(ctx)
	for wait := minWait; ; wait = min(2*wait, maxWait) {
		err := try(ctx, from)
		if err == nil {
			return nil
		}
		if own, ok := errors.AsType[callerError](err); ok {
			return own.error
		}
		if newest := im.newest(); newest != from && ctx.Err() == nil {
			from = newest
			continue
		}
		if final(err) {
			return err
		}
		if err := pause(ctx, wait, err); err != nil {
			return err
		}
	}
}

func (im *Image) newest() *snapshot {
	im.mu.RLock()
	defer im.mu.RUnlock()
	if im.cut != nil && im.cut.saved != nil {
		return im.cut.saved
	}
	return im.parent
}
