package logged

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	// sweepEvery is how often a node looks for what it and its keepers no longer need.
	sweepEvery = time.Minute
	// markAfter is a little longer than the catalog takes to get a change that nobody waits for.
	markAfter = 200 * time.Millisecond
)

// followMark reads the catalog's mark after each commit, until ctx ends. Answers name a checkpoint only once the node has seen
// the mark pass its commit, and they themselves read nothing.
func (r *Registry) followMark(ctx context.Context) {
	for {
		select {
		case <-r.committed:
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		commit := r.latestCommit
		r.mu.Unlock()
		for wait.Sleep(ctx, markAfter) == nil && r.CatalogMark() < commit {
			_ = r.RefreshMark(ctx) // The loop tries again.
		}
	}
}

// sweep frees, until ctx ends, what nobody has told this node or its keepers to free.
func (r *Registry) sweep(ctx context.Context) {
	for wait.Sleep(ctx, sweepEvery) == nil {
		sweeping, cancel := context.WithTimeout(ctx, sweepEvery)
		r.forgetEnded(sweeping)
		if w := r.currentRoute().oldest(); w != nil {
			_ = r.cfg.Keepers.Sweep(sweeping, w.Log(), r.NodeLogs().InUse) // The next sweep tries again.
		}
		cancel()
	}
}

// forgetEnded forgets the incarnations that others have ended. The node may have dropped them with no further step.
func (r *Registry) forgetEnded(ctx context.Context) {
	r.mu.Lock()
	r.pruneLocked()
	held := slices.Collect(maps.Values(r.held))
	rt := r.route
	r.mu.Unlock()
	for _, inc := range held {
		if inc.active.Load() {
			_ = r.noteFenced(inc, r.verify(ctx, inc, rt))
		}
	}
}

// Dissolve dissolves the log of each node that has had no lease for a lease's time, until ctx ends. Its actors then no longer
// depend on its keepers, however long they sleep. It acts only while onDuty says so, since one node is enough.
func (r *Registry) Dissolve(ctx context.Context, onDuty func() bool) {
	var before []actor.Holder
	warned := time.Time{}
	for wait.Sleep(ctx, r.cfg.Lease) == nil {
		var leaseless []actor.Holder
		if onDuty() {
			leaseless, _ = r.NodeLogs().Leaseless(ctx) // This fails only when ctx ends.
		}
		for _, h := range leaseless {
			if !slices.Contains(before, h) {
				continue
			}
			err := r.NodeLogs().Dissolve(ctx, h)
			if errors.Is(err, nodelog.ErrUnproven) && time.Since(warned) > time.Minute {
				warned = time.Now()
				r.cfg.Log.Warn("a dead node's actors wait for the keepers of its log: start them, or retire those that are lost", "error", err)
			}
		}
		before = leaseless
	}
}
