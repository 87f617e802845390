package gate

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A registry can lose its disk, and is then rebuilt from the store's catalog. An id that only the registry knew would be
// delivered again, and an epoch or a seq would be used again. So nothing that shows a wake or a delivery leaves the node
// until the catalog has that step. The guest need not wait, since whatever it does in silence is lost with the id.

// NoteStep has all later output wait for the catalog to reach the revision of a delivery or a hold.
func (g *Gate) NoteStep(revision int64) { g.latestStep.Store(revision) }

// LatestStep returns the revision of the activation, or what NoteStep was last given.
func (g *Gate) LatestStep() int64 { return g.latestStep.Load() }

// IsRecorded reports whether the catalog is known to have the latest step.
func (g *Gate) IsRecorded() bool { return g.latestStep.Load() <= g.recordedStep.Load() }

// AwaitRecorded returns nil once the catalog has the incarnation's latest activation, delivery or hold.
// The error is Unconfirmed if the store keeps refusing.
//
// Preconditions: the gate is open.
func (g *Gate) AwaitRecorded(ctx context.Context) error {
	step := g.latestStep.Load()
	if step <= g.recordedStep.Load() {
		return nil
	}
	err := g.cfg.Registry.AwaitRecorded(ctx, step)
	if err == nil {
		g.recordedStep.Store(step)
	}
	return err
}

// outwaitStore is AwaitRecorded for output that can wait for as long as the store refuses.
func (g *Gate) outwaitStore(ctx context.Context) error {
	for {
		err := g.AwaitRecorded(ctx)
		if err != nil && ctx.Err() != nil {
			return ctx.Err()
		}
		if actor.CodeOf(err) != actor.Unconfirmed {
			return err
		}
	}
}
