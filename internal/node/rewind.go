package node

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// RewindableCut is the Cut of a halted instance, which can also be saved with another checkpoint's memory and files.
type RewindableCut interface {
	Cut
	SizedCut
	TieredCut
	// SaveRewound is Save for a rewind. It also returns the requests that the new checkpoint no longer holds, in order.
	SaveRewound(ctx context.Context, fence actor.Fence, lent actor.PackID, to actor.Rewind) (actor.Root, []actor.PackID, []actor.Seq, error)
}

// A rewind is a reboot in all but what its checkpoint holds. rewindingCut makes that one difference.
type rewindingCut struct {
	RewindableCut
	to   actor.Rewind
	save *save
}

// rewindIfAsked has a save go back to a snapshot, if its instance was halted for that.
func (a *localActor) rewindIfAsked(s *save) {
	if s.cut.Build() != "" {
		return
	}
	if rb := a.rebootFor(a.inc.activated.Fence); rb != nil && !rb.Reboot.Rewind.IsZero() {
		s.cut = rewindingCut{s.cut.(RewindableCut), rb.Reboot.Rewind, s}
		s.checkpoint.Fallbacks = ownership.FallbacksAfter(a.inc.rec, rb.Reboot)
	}
}

func (c rewindingCut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	root, dropped, undone, err := c.SaveRewound(ctx, fence, lent, c.to)
	c.save.checkpoint.Open = ownership.Ranges(undone)
	return root, dropped, err
}
