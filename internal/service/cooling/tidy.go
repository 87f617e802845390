package cooling

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A save copies little, so an actor falls asleep with many dead bytes in its packs. One that is used every day or two never goes cold,
// and would keep them for good. To tidy it is to make a move within the store, which empties only its dirtiest packs.
//
// A move gives the head a new root, which no node has. So an actor is tidied only if its next wake would be from the store anyway.
// The passes that look for cold actors find these too. journal/store-bytes.md has the gain and the cost.

// An actor may be tidied once it has slept for one part in tidyShare of Config.After, and for minTidyAfter.
// By default that is an hour, and nine in ten of a person's gaps are under 21 minutes.
const (
	tidyShare    = 72
	minTidyAfter = 30 * time.Second
)

var errNoGain = errors.New("tidying would free too little")

// mayTidy reports whether an actor has slept for long enough, and no node has weighed the tidying of its present head.
func (m *mover) mayTidy(rec actor.Record) bool {
	isCold := func(root actor.Root) bool { return root.Pack.IsCold() }
	needsBucket := rec.NeedsColdTier() || slices.ContainsFunc(rec.Roots(), isCold)
	isWeighed := rec.Cooled.Checkpoint == rec.Head.Epoch
	return m.hasSlept(rec, max(m.After/tidyShare, minTidyAfter)) && ownership.MayMove(rec) && !isWeighed && !needsBucket
}

// tidy frees most of the dead bytes of a sleeper, or leaves it to a later pass. Its error is like move's.
func (m *mover) tidy(ctx context.Context, rec actor.Record) error {
	if !m.Calm() || !m.storeHasRoom() || m.Warm(ctx, rec) {
		return nil
	}
	ctx, cancel := wait.WithPatience(ctx, stallTimeout)
	defer cancel()
	rec.Cooled = rec.Cooling()
	err := m.tidySleeper(ctx, rec)
	if errors.Is(err, errNoGain) {
		_, _, err = m.Registry.Steps().Apply(ctx, ownership.Step{Record: rec})
	}
	return m.fencedIfChanged(ctx, rec, err)
}

// tidySleeper returns errNoGain if the actor is best left as it is.
func (m *mover) tidySleeper(ctx context.Context, rec actor.Record) error {
	rewrite, err := checkpoint.OpenRewrite(ctx, m.Store, m.Tiered, m.Key, rec.Head.Root, rec.FallbackRoots()...)
	if err != nil {
		return err
	}
	own := rewrite.OwnPacks()
	if slices.ContainsFunc(own, actor.PackID.IsCold) {
		return errNoGain
	}
	free, err := m.Registry.Garbage().Unpinned(ctx, rec.UID, own)
	if err != nil {
		return err
	}
	isWorthIt, err := rewrite.ChooseDirtiest(ctx, free)
	if err != nil {
		return err
	}
	if !isWorthIt {
		return errNoGain
	}
	return m.runRewrite(ctx, rec, rewrite, actor.Uncooled)
}
