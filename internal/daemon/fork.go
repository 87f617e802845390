package daemon

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// forks implements router.Forks.
type forks struct{ d *daemon }

func (f forks) PlanFork(ctx context.Context, rec actor.Record, want actor.ForkTargets) (ownership.Step, error) {
	return f.d.registry.Forks().PlanFork(ctx, rec, want, func(ctx context.Context, root actor.Root) (actor.PackSizes, error) {
		if f.d.runtime == nil {
			return checkpoint.SizedPacks(ctx, f.d.tiered, f.d.packKey, root)
		}
		return f.d.runtime.Engine.Packs(ctx, root)
	})
}

func (f forks) MissingForkTargets(ctx context.Context, source actor.UID, want actor.ForkTargets) (actor.ForkTargets, actor.Origin, error) {
	return f.d.registry.Forks().MissingForkTargets(ctx, source, want)
}
