package checkpoint

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// OwnPacks lists the packs of a checkpoint that belong to the actor which saved it.
func (e *Engine) OwnPacks(ctx context.Context, root actor.Root) ([]actor.PackID, error) {
	packs, err := Packs(ctx, e.reader.StoreOf(root.Pack), e.reader.Key, root)
	return slices.DeleteFunc(packs, func(id actor.PackID) bool { return id.Owner != root.Pack.Owner }), err
}

// ShortOfRoom reports whether saves go on only by freeing the packs that they drop. That is so while they borrow from the reserve,
// and from when the store refuses one of this node's until it is no longer nearly full.
func (e *Engine) ShortOfRoom() bool {
	room, nearlyFull := e.nearlyFull()
	if !nearlyFull {
		e.refused.Store(false)
	}
	return nearlyFull && (room <= 0 || e.refused.Load())
}
