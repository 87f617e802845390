package checkpoint

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A save of several packs that runs out of room leaves garbage, which takes that room until it has been vacuumed.
// If all such saves were tried again at once, they would share whatever a deletion frees, and could all fail
// forever, although each would fit alone. So a node retries them one at a time, and waits after each that leaves garbage.
//
// A full server is vacuumed every second, so the shortest wait is enough for a few rounds. The random
// part keeps nodes from retrying at the same moments.
const (
	minRetryDelay = 3 * time.Second
	retryJitter   = 6 * time.Second
)

// A retryTurn lets one image of a node at a time retry a large save that found the store full.
type retryTurn struct {
	mu        sync.Mutex
	taken     bool
	notBefore time.Time
}

func (t *retryTurn) tryTake() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken || time.Now().Before(t.notBefore) {
		return false
	}
	t.taken = true
	return true
}

func (t *retryTurn) release(leftGarbage bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken = false
	if leftGarbage {
		t.notBefore = time.Now().Add(minRetryDelay + rand.N(retryJitter))
	}
}

// runInTurn calls run. But if the image's last save found the store full, and this save is large and cannot have the
// node's retryTurn, it fails at once with the last save's error. It also fails at once if it would take another's claim.
//
// Preconditions: s.im.saving is held.
func (s *save) runInTurn(fence actor.Fence) (child *storedCheckpoint, unused []actor.PackID, err error) {
	im := s.im
	unsaved := im.Unsaved()
	st := im.engine.reader.Store
	bytes := unsaved + indexSlack
	if err := im.engine.claims.check(im, bytes, st); err != nil {
		s.abort(nil)
		return nil, nil, err
	}
	if im.noRoom != nil && unsaved > pack.Size {
		if !im.engine.retrying.tryTake() {
			s.abort(nil)
			return nil, nil, im.noRoom
		}
		defer func() { im.engine.retrying.release(im.noRoom != nil && s.out.storedAny.Load()) }()
	}
	if im.noRoom == nil {
		im.noRoomSince = time.Now()
	}
	room := im.engine.claims.begin(im, st)
	child, unused, err = s.run(fence)
	im.noRoom = nil
	if refusal, ok := errors.AsType[*actor.StoreError](err); ok && refusal.Cause == actor.StoreFull {
		im.noRoom = refusal
		im.engine.refused.Store(true)
	}
	im.engine.claims.note(im, bytes, st, room, im.noRoom)
	return child, unused, err
}

// An actor's packs may hold nearly as many dead bytes as live ones, and only its own saves can free those. If they
// filled the store, no save could succeed, and none of that room would come back. So on a store that is nearly full, saves
// clean sooner. Cleaning needs room too, so when room is tight, a save that frees as much as it writes may borrow from
// the store's reserve.
const (
	// On a store that is nearly full, saves keep the dead bytes to one part in deadShare of the live ones.
	deadShare = 4
	// With less room than tightRoom, they keep them to one part in tightDeadShare, and copy nothing for layout. To go
	// lower would not help, because each copy leaves garbage that takes room for some seconds.
	tightRoom      = 16 * pack.Size
	tightDeadShare = 8
	// To earn a loan, a retry empties even a pack whose dead bytes are one part in leastDeadShare of its live ones.
	leastDeadShare = 64
	// A save that does not borrow copies at most one part in roomShare of the room that is left. The store's three copies
	// may all be on one disk.
	roomShare = 4
	// maxCopiedToFreeRoom bounds what one save copies for this reason, so that it stays quick.
	maxCopiedToFreeRoom = 2 * pack.Size
	// indexSlack is allowed for the leaves and the manifest, which are written after cleaning is planned.
	indexSlack = 64 << 10
)

// nearlyFull is like store.Bounded's NearlyFull, for any store.
func (e *Engine) nearlyFull() (room int64, nearlyFull bool) {
	if bounded, ok := e.reader.Store.(store.Bounded); ok {
		return bounded.NearlyFull()
	}
	return 0, false
}

// tightRoom returns the store's room, and reports whether that is tight, or was too little for the image's last save.
func (s *save) tightRoom() (room int64, tight bool) {
	room, nearlyFull := s.im.engine.nearlyFull()
	return room, nearlyFull && (room < tightRoom || s.im.noRoom != nil)
}

// canFree reports whether a pack leaves the store once this actor drops it. A fork or a snapshot may keep it.
func (s *save) canFree(p index.Pack) bool {
	return p.ID.Owner == s.parent.owner && !actor.Garbage{Lent: s.lent}.MayBePinned(p.ID)
}

// growth returns how many bytes the save has added to the store so far, less those of the packs that it has emptied.
func (s *save) growth() int64 {
	old, added := s.edit.Packs()
	growth, _ := totals(nil, added)
	for _, p := range old {
		if p.Live == 0 && s.canFree(p) {
			growth -= p.Size
		}
	}
	return growth
}

// mostlyRewrites reports whether nearly all of the written pages replace pages that the parent has.
func (s *save) mostlyRewrites(written [index.Spaces][]uint32) bool {
	added, all := 0, 0
	for space := range index.Space(guestSpaces) {
		all += len(written[space])
		for _, n := range written[space] {
			if !s.parent.index.Has(space, n) {
				added++
			}
		}
	}
	return added <= all/deadShare
}

// toFreeRoom picks packs of own to empty if the store is nearly full. Its results are like overLimit's.
func (c *compaction) toFreeRoom(own, added []index.Pack) (victims map[uint32]bool, cost int64) {
	room, nearlyFull := c.im.engine.nearlyFull()
	if !nearlyFull {
		return nil, 0
	}
	victims, cost, _ = c.emptiest(own, added, deadShare, min((room-c.out.bytes)/roomShare, maxCopiedToFreeRoom))
	return victims, cost
}

// cleanTightly does all of a save's compaction when room is tight, and decides whether the save may borrow.
func (c *compaction) cleanTightly(room int64) error {
	old, added := c.edit.Packs()
	old = c.worthCopying(old)
	spare := (room - c.out.bytes) / roomShare
	budget := max(spare, maxCopiedToFreeRoom)
	victims, cost, freed := c.emptiest(old, added, tightDeadShare, budget)
	for share := int64(2 * tightDeadShare); c.im.noRoom != nil && share <= leastDeadShare; share *= 2 {
		if c.growth()+indexSlack+cost/leastDeadShare > freed {
			victims, cost, freed = c.emptiest(old, added, share, budget)
		}
	}
	c.out.borrows = c.growth()+indexSlack <= freed
	if c.out.borrows && c.im.noRoom != nil && room < c.out.bytes+indexSlack {
		// To give up a slow read would fail this try too, and every later one for as long as the store is slow.
		c.limitReads(loanReadTimeout, loanReadTimeout)
	}
	if !c.out.borrows {
		// The save needs room of its own, which copies must not take from it.
		victims, cost, _ = c.emptiest(old, added, tightDeadShare, spare)
	}
	if len(victims) == 0 && c.im.noRoom == nil {
		victims, cost = toMerge(old, min(c.child.credit.clean, spare))
	}
	if len(victims) == 0 {
		return nil
	}
	c.child.credit.clean = max(c.child.credit.clean-cost, 0)
	return c.evacuate(victims, cost)
}

// emptiest picks the emptiest packs of old, until the dead bytes are one part in share of the live ones. It returns their
// serials, their live bytes, which are at most budget, and their dead bytes.
func (c *compaction) emptiest(old, added []index.Pack, share, budget int64) (victims map[uint32]bool, cost, freed int64) {
	// To copy a pack that a fork or a snapshot keeps would take room, and free none.
	old = slices.DeleteFunc(slices.Clone(old), func(p index.Pack) bool { return !c.canFree(p) })
	slices.SortStableFunc(old, emptiestFirst)
	size, live := totals(old, added)
	victims = map[uint32]bool{}
	for _, p := range old {
		if size-live-freed <= live/share || p.Size-p.Live <= p.Live/share {
			break
		}
		if cost+p.Live <= budget {
			victims[p.Serial] = true
			cost += p.Live
			freed += p.Size - p.Live
		}
	}
	return victims, cost, freed
}

// discard deletes the packs of a failed save, as far as it can. The collector would hear of them only with the next
// commit, which may need their room. discard returns the packs that existed, or that it could not delete.
func (e *Engine) discard(ctx context.Context, packs []actor.PackID) (notAbsent []actor.PackID) {
	var mu sync.Mutex
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(uploads)
	for _, id := range packs {
		deletes.Go(func() error {
			found, err := e.reader.Store.Delete(ctx, id)
			if found || err != nil {
				mu.Lock()
				defer mu.Unlock()
				notAbsent = append(notAbsent, id)
			}
			return err
		})
	}
	_ = deletes.Wait() // A pack that is left is still an orphan, so the collector will hear of it.
	return notAbsent
}

// discardOnFullStore calls discard. It also deletes the packs of earlier failed saves again, until it finds them absent,
// because a server may finish a put after the put was cancelled and its pack deleted. Repair then gives that pack its
// three copies, and over many retries such packs would take all the room that deletions make.
//
// Preconditions: im.saving is held.
func (im *Image) discardOnFullStore(ctx context.Context, packs []actor.PackID) {
	im.engine.discard(ctx, packs)
	leftovers := append(im.engine.discard(ctx, im.leftovers), packs...)
	im.leftovers = leftovers[max(0, len(leftovers)-maxOrphans):]
}

// asStoreError gives a cause to the error of a put, unless the store has given it one.
func asStoreError(err error) error {
	if _, ok := errors.AsType[*actor.StoreError](err); ok {
		return err
	}
	return &actor.StoreError{Cause: actor.StoreFailing, Err: err}
}
