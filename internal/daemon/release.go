package daemon

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	releasePoll = 500 * time.Millisecond
	remindEvery = 10 * time.Minute
)

// awaitRelease closes d.released, unless this is a restored cluster that no operator has released by the end of ctx.
func (d *daemon) awaitRelease(ctx context.Context) {
	var held atomic.Int64
	d.metrics.Gauge("torpor_restore_held", "1 while this restored cluster fires no timers or webhooks, until it is released.", held.Load)
	var reminded time.Time
	for {
		restored, err := d.registry.Restored(ctx)
		if err == nil && !restored.Held {
			held.Store(0)
			close(d.released)
			return
		}
		if err == nil && time.Since(reminded) >= remindEvery {
			held.Store(1)
			d.Log.Warn("this restored cluster fires no timers or webhooks: unless it is a drill, run `torpor backup release`")
			reminded = time.Now()
		}
		if wait.Sleep(ctx, releasePoll) != nil {
			return
		}
	}
}

// onceReleased is background for work that must not begin in a drill.
func (d *daemon) onceReleased(work func(context.Context)) {
	d.background(func(ctx context.Context) {
		select {
		case <-d.released:
			work(ctx)
		case <-ctx.Done():
		}
	})
}
