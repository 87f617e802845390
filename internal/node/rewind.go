package node

import (
	"cmp"
	"context"
	"slices"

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
	// Requests returns, in order, the requests that the other checkpoint holds, and those earlier ones that it lacks, wholly or in part.
	Requests(ctx context.Context, of actor.Rewind) (held, undone []actor.Seq, _ error)
}

// A rewind is a reboot in all but what its checkpoint holds. rewindingCut makes that one difference.
type rewindingCut struct {
	RewindableCut
	to       actor.Rewind
	save     *save
	rec      actor.Record // rec is the record as of the cut.
	registry Registry
}

// rewindIfAsked has a save go back to a snapshot, if its instance was halted for that.
func (a *localActor) rewindIfAsked(s *save) {
	if s.cut.Build() != "" {
		return
	}
	if rb := a.rebootFor(a.inc.activated.Fence); rb != nil && !rb.Reboot.Rewind.IsZero() {
		s.cut = rewindingCut{s.cut.(RewindableCut), rb.Reboot.Rewind, s, a.inc.rec, a.node.cfg.Registry}
		s.checkpoint.Fallbacks = ownership.FallbacksAfter(a.inc.rec, rb.Reboot)
	}
}

func (c rewindingCut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	held, lostAgain, err := c.afterEarlierRewinds(ctx)
	if err != nil {
		return actor.Root{}, nil, err
	}
	root, dropped, undone, err := c.SaveRewound(ctx, fence, lent, c.to)
	c.save.checkpoint.Held = held
	since := ownership.Ranges(undone)
	c.save.checkpoint.Open = inOrder(append(actor.Without(lostAgain, since), since...))
	return root, dropped, err
}

// afterEarlierRewinds returns the requests that the snapshot holds, which an earlier rewind may have undone.
// It also returns those from before the snapshot that it lacks, and that a rewind or a reboot has kept out of the lost ones.
func (c rewindingCut) afterEarlierRewinds(ctx context.Context) (held, lostAgain []actor.SeqRange, _ error) {
	if c.rec.LastReboot == 0 {
		return nil, nil, nil
	}
	lost, err := c.registry.Lost(ctx, c.rec)
	if err != nil {
		return nil, nil, err
	}
	has, lacks, err := c.Requests(ctx, c.to)
	return ownership.Ranges(has), actor.Without(ownership.Ranges(lacks), inOrder(lost)), err
}

func inOrder(ranges []actor.SeqRange) []actor.SeqRange {
	return slices.SortedFunc(slices.Values(ranges), func(a, b actor.SeqRange) int { return cmp.Compare(a.First, b.First) })
}
