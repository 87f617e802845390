package gc

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
)

// checkNoBackup returns registry.ErrInUse if a backup may need what was garbage at a revision. Zero stands for now.
func checkNoBackup(ctx context.Context, reg *registry.Registry, proof *Proof, revision int64) error {
	if proof != nil && revision != 0 && revision <= proof.freeOfBackups.Load() {
		return nil
	}
	free, underWay, err := reg.Garbage().FreeOfBackupsUpTo(ctx)
	if err != nil {
		return err
	}
	if proof != nil {
		proof.freeOfBackups.Store(free)
	}
	if underWay && (revision == 0 || revision > free) {
		return registry.ErrInUse
	}
	return nil
}

// checkNoRewind returns registry.ErrInUse if an actor may have been rewound since its record was read. It follows the read of the pins.
//
// Only a rewind makes a head name a pack that an earlier head had dropped. It needs a pin of that pack until its commit, which raises
// the count of rollbacks. So a pack that neither the head nor, later, any pin had is dead, if the count is the same afterwards.
func checkNoRewind(ctx context.Context, reg *registry.Registry, before *actor.Record) error {
	if before == nil {
		return nil
	}
	now, err := reg.Garbage().Owner(ctx, before.UID)
	if err == nil && (now.Actor == nil || now.Actor.Rollbacks != before.Rollbacks) {
		return registry.ErrInUse
	}
	return err
}
