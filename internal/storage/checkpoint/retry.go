package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// The wait between tries at an unreachable store doubles from minWait to maxWait. Both are judgements.
const (
	minWait = 5 * time.Millisecond
	maxWait = 500 * time.Millisecond
)

// callerError carries the error of a caller's own function, which is not to be retried.
type callerError struct{ error }

// isPermanent reports whether err would come again, however long the caller waited.
func isPermanent(err error) bool {
	return errors.Is(err, actor.ErrDamaged) || errors.Is(err, ErrVersion)
}

// backOff sleeps for between half of delay and all of it, after a failure. If ctx ends first, the error gives both
// reasons.
func backOff(ctx context.Context, delay time.Duration, failure error) error {
	wait.Setback(ctx, failure)
	if wait.Sleep(ctx, delay/2+rand.N(delay/2)) == nil {
		return nil
	}
	cause := context.Cause(ctx)
	if errors.Is(failure, cause) {
		return failure
	}
	return fmt.Errorf("%w, after: %v", cause, failure)
}

// untilReached calls try until it succeeds or fails for good, or until ctx ends.
func untilReached(ctx context.Context, try func() error) error {
	for delay := minWait; ; delay = min(2*delay, maxWait) {
		err := try()
		if err == nil || isPermanent(err) {
			return err
		}
		if err := backOff(ctx, delay, err); err != nil {
			return err
		}
	}
}

// withLifetime returns a child of ctx that also ends with life.
func withLifetime(ctx, life context.Context) (context.Context, context.CancelFunc) {
	if ctx == life {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	if life.Err() != nil {
		cancel(context.Cause(life))
	}
	stop := context.AfterFunc(life, func() { cancel(context.Cause(life)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// read calls try until it succeeds or finds damage, or until ctx or the image ends. It is for data that no layer held
// when the caller looked. from is the checkpoint that was the parent at that time.
//
// Once the registry has a new head, the collector may delete the packs that only the old head referred to, even before
// Committed is called. So after a failure, read turns to the newest checkpoint that has been saved. That one has the
// same data, or else the result of a write that overlapped this read.
func (im *Image) read(ctx context.Context, from *storedCheckpoint, try func(context.Context, *storedCheckpoint) error) error {
	ctx, cancel := withLifetime(ctx, im.life)
	defer cancel()
	ctx = tracing.ScopeOf(im.life).In(ctx) // A page fault belongs to no request, so it is traced as part of the wake.
	im.awaitIndex(ctx)
	for delay := minWait; ; delay = min(2*delay, maxWait) {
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
		if isPermanent(err) {
			return err
		}
		if err := backOff(ctx, delay, err); err != nil {
			return err
		}
	}
}

// newest returns the last checkpoint that has been saved, whether or not it has been committed.
func (im *Image) newest() *storedCheckpoint {
	im.mu.RLock()
	defer im.mu.RUnlock()
	if im.cut != nil && im.cut.saved != nil {
		return im.cut.saved
	}
	return im.parent
}
