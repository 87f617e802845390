package instance

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

var _ node.StoreReader = (*Runtime)(nil)

// OwnPacks implements node.StoreReader.
func (rt *Runtime) OwnPacks(ctx context.Context, root actor.Root) ([]actor.PackID, error) {
	return rt.Engine.OwnPacks(ctx, root)
}

// ShortOfRoom implements node.StoreReader.
func (rt *Runtime) ShortOfRoom() bool { return rt.Engine.ShortOfRoom() }
