package daemon

import (
	"context"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/daemon/timer"
)

// startTimers takes on this node's share of firing timers.
func (d *daemon) startTimers(context.Context) error {
	var fired atomic.Int64
	d.metrics.Counter("torpor_timers_fired_total", "Timers that this node fired.", fired.Load)
	cfg := timer.Config{
		Registry: d.registry,
		Router:   d.router,
		Self:     d.Name,
		Nodes:    func() []string { return *d.nodeNames.Load() },
		Serving:  func() bool { return !d.stopping.Load() },
		Fired:    func(actor.Timer) { fired.Add(1) },
		Log:      d.Log,
	}
	d.background(func(ctx context.Context) { timer.Run(ctx, cfg) })
	return nil
}
