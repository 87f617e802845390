package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// listTimeout bounds how long a save waits to list the packs of the fallbacks that it gives up. It is a judgement.
const listTimeout = 2 * time.Second

// StoreReader is a Runtime that can look at the store.
type StoreReader interface {
	// OwnPacks lists the packs of a checkpoint that belong to the actor which saved it.
	OwnPacks(ctx context.Context, root actor.Root) ([]actor.PackID, error)
	// ShortOfRoom reports whether the store is so full that saves must free what they can.
	ShortOfRoom() bool
}

// store saves the cut, and settles which fallbacks the actor has afterwards. rec is the record as of the cut.
//
// On a store that is short of room, saves go on only by freeing the pages that they replace. The actor's new work then comes before
// its fallbacks, unless it is in a crash loop.
func (s *save) store(ctx context.Context, inc *incarnation, rec actor.Record) {
	c := &s.checkpoint
	st, canLook := inc.node.cfg.Runtime.(StoreReader)
	wasShort := canLook && st.ShortOfRoom()
	c.Root, c.Dropped, s.err = s.cut.Save(ctx, inc.activated.Fence, rec.Lent)
	if !canLook {
		return
	}
	short := s.err == nil && (wasShort || st.ShortOfRoom())
	if refusal, ok := errors.AsType[*actor.StoreError](s.err); ok {
		short = refusal.Cause == actor.StoreFull
	}
	s.freesRoom = short && !ownership.CrashLooping(rec)
	if s.freesRoom {
		c.Fallbacks = nil
	}
	if s.err == nil || s.freesRoom {
		c.Released = releasedPacks(ctx, st, rec, c.Fallbacks)
	}
}

// releasedPacks lists the actor's own packs of each of its fallbacks that is not kept. The scrubber finds any that cannot be listed.
func releasedPacks(ctx context.Context, st StoreReader, rec actor.Record, kept []actor.Fallback) (released []actor.PackID) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for _, root := range rec.FallbackRoots() {
		if root.Pack.Owner != rec.UID || slices.ContainsFunc(kept, func(f actor.Fallback) bool { return f.Root == root }) {
			continue
		}
		packs, _ := st.OwnPacks(ctx, root)
		released = append(released, packs...)
	}
	slices.SortFunc(released, actor.PackID.Compare)
	return slices.Compact(released)
}

// freeRoomAfter gives up the actor's fallbacks, if a save has failed for want of room. It returns false if the incarnation has ended.
// A halted instance keeps them, since a rewind may be on its way to one.
func (a *localActor) freeRoomAfter(s *save) bool {
	inc := a.inc
	if !s.freesRoom || inc.halted || len(inc.rec.Fallbacks) == 0 {
		return true
	}
	return a.apply(ownership.GiveUpFallbacks(inc.rec, s.checkpoint.Released))
}

// withCrashAdvice adds the way out to the cause of an incarnation's end, if that is an exit of a crash loop.
func (inc *incarnation) withCrashAdvice(cause error) error {
	inc.node.mu.Lock()
	rec := inc.committed
	inc.node.mu.Unlock()
	exited := errors.Is(cause, actor.ErrExited) || errors.Is(cause, actor.ErrOutOfMemory)
	if !exited || rec.Head.Build == "" || !ownership.LoopsIfItExits(rec) {
		return cause
	}
	return fmt.Errorf("%w. The actor keeps crashing. %s", cause, rec.CrashAdvice())
}
