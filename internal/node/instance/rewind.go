package instance

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

var _ node.RewindableCut = cut{}

// SaveRewound implements node.RewindableCut.
func (c cut) SaveRewound(ctx context.Context, fence actor.Fence, lent actor.PackID,
	to actor.Rewind) (actor.Root, []actor.PackID, []actor.Seq, error) {
	c.Lent = lent
	saved, undone, err := c.Cut.SaveRewound(ctx, fence, to)
	return saved.Root, saved.Dropped, undone, err
}
