package daemon

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/service/timer"
)

// startTimers takes on this node's share of firing timers.
func (d *daemon) startTimers(context.Context) error {
	var fired atomic.Int64
	d.metrics.Counter("torpor_timers_fired_total", "Timers that this node fired.", fired.Load)
	cfg := timer.Config{
		Registry: d.registry,
		Router:   d.router,
		Self:     d.Name,
		Nodes:    d.timekeepers,
		Serving:  func() bool { return !d.stopping.Load() },
		Fired:    func(actor.Timer) { fired.Add(1) },
		Log:      d.Log,
	}
	d.background(d.awaitRelease)
	d.onceReleased(func(ctx context.Context) { timer.Run(ctx, cfg) })
	return nil
}

// timekeepers returns the names of the nodes that fire timers and keep the service clock.
// A node that stops leaves that to the others, if there are any.
func (d *daemon) timekeepers() (names []string) {
	for _, n := range d.router.Nodes() {
		if !n.Stopping {
			names = append(names, n.Node)
		}
	}
	if names == nil {
		return *d.nodeNames.Load()
	}
	slices.Sort(names)
	return names
}
