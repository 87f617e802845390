package router

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// CloseSleeper has an actor's last node close the sandbox and release the actor, if that is saved and asleep.
// It returns the record as it is afterwards.
func (r *Router) CloseSleeper(ctx context.Context, rec actor.Record) (actor.Record, error) {
	if rec.LastNode != "" {
		r.drop(ctx, peer.Drop{UID: rec.UID}, rec.LastNode)
	}
	return r.Lookup(ctx, rec.ID)
}
