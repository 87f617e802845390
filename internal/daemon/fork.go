package daemon

import (
	"context"
	"errors"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// forks implements router.Forks.
type forks struct{ d *daemon }

func (f forks) planner() registry.Forks {
	planner := f.d.registry.Forks()
	planner.Unserved = f.unserved
	return planner
}

func (f forks) PlanFork(ctx context.Context, rec actor.Record, want actor.ForkTargets) (ownership.Step, error) {
	return f.planner().PlanFork(ctx, rec, want, func(ctx context.Context, root actor.Root) (actor.PackSizes, error) {
		if f.d.engine == nil {
			return checkpoint.SizedPacks(ctx, f.d.tiered, f.d.packKey, root)
		}
		return f.d.engine.Packs(ctx, root)
	})
}

// unserved implements registry.Forks.Unserved, by looking for the calls' ids in the head's ledger.
func (f forks) unserved(ctx context.Context, rec actor.Record, timers []actor.Timer) ([]actor.Timer, error) {
	mayHaveFired := func(t actor.Timer) bool { return t.Do == actor.DoCall } // Its time says nothing, since a firing puts that off.
	if f.d.engine == nil || rec.Head.Root.IsZero() || !slices.ContainsFunc(timers, mayHaveFired) {
		return timers, nil
	}
	image, err := f.d.engine.Open(ctx, rec.UID, rec.Head.Root)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	var left []actor.Timer
	for _, t := range timers {
		if mayHaveFired(t) {
			call, found, err := image.Ledger.Lookup(ctx, actor.KeyOf(t.CallID()))
			if err != nil && !errors.Is(err, actor.ErrDamaged) { // An export does not need the ledger.
				return nil, err
			}
			if err == nil && found && !call.Undone {
				continue
			}
		}
		left = append(left, t)
	}
	return left, nil
}

func (f forks) MissingForkTargets(ctx context.Context, source actor.UID, want actor.ForkTargets) (actor.ForkTargets, actor.Origin, error) {
	return f.d.registry.Forks().MissingForkTargets(ctx, source, want)
}
