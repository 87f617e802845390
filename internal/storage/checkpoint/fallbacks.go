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

// ShortOfRoom reports whether saves count on freeing the packs that they drop.
func (e *Engine) ShortOfRoom() bool {
	_, nearlyFull := e.nearlyFull()
	return nearlyFull
}
