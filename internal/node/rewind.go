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
	// Requests returns, in order, the requests that the other checkpoint holds, and those earlier ones that it counts as undone.
	// inPart has those of either kind that it was cut in the middle of.
	Requests(ctx context.Context, of actor.Rewind) (held, undone, inPart []actor.Seq, _ error)
}

// A rewind is a reboot in all but what its checkpoint holds. rewindingCut makes that one difference.
type rewindingCut struct {
	RewindableCut
	to       actor.Rewind
	save     *save
	rec      actor.Record // rec is the record as of the cut.
	registry Registry
}

// rewindIfAsked has a save go back to a snapshot, or on to another template, if its instance was halted for that.
func (a *localActor) rewindIfAsked(s *save) {
	if s.cut.Build() != "" {
		return
	}
	switch rb := a.rebootFor(a.inc.activated.Fence); {
	case rb == nil:
	case rb.Reboot.Rebases():
		s.cut = rebasingCut{s.cut.(RewindableCut), rb, a.inc.rec, a.inc.trial}
	case !rb.Reboot.Rewind.IsZero():
		s.cut = rewindingCut{s.cut.(RewindableCut), rb.Reboot.Rewind, s, a.inc.rec, a.node.cfg.Registry}
		s.checkpoint.Fallbacks = ownership.FallbacksAfter(a.inc.rec, rb.Reboot)
	}
}

func (c rewindingCut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	has, lacks, inPart, err := c.Requests(ctx, c.to)
	if err != nil {
		return actor.Root{}, nil, err
	}
	lostAgain, err := c.lostAgain(ctx, lacks)
	if err != nil {
		return actor.Root{}, nil, err
	}
	root, dropped, undone, err := c.SaveRewound(ctx, fence, lent, c.to)
	c.save.checkpoint.Held = ownership.Ranges(has)
	c.save.checkpoint.InPart = ownership.Ranges(inPart)
	c.save.checkpoint.Open = actor.Disjoint(append(lostAgain, ownership.Ranges(undone)...))
	return root, dropped, err
}

// lostAgain returns those of the requests that the snapshot lacks which a rewind or a reboot has kept out of the lost ones.
func (c rewindingCut) lostAgain(ctx context.Context, lacks []actor.Seq) ([]actor.SeqRange, error) {
	if c.rec.LastReboot == 0 {
		return nil, nil
	}
	rec, err := c.registry.WithLostPages(ctx, c.rec)
	return actor.Without(ownership.Ranges(lacks), rec.Lost), err
}
