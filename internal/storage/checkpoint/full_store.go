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
// node's retryTurn, it fails at once with the last save's error.
//
// Preconditions: s.im.saving is held.
func (s *save) runInTurn(fence actor.Fence) (child *storedCheckpoint, unused []actor.PackID, err error) {
	im := s.im
	inRAM, spilled := im.holder.Bytes()
	if im.noRoom != nil && inRAM+spilled > pack.Size {
		if !im.engine.retrying.tryTake() {
			s.abort(nil)
			return nil, nil, im.noRoom
		}
		defer func() { im.engine.retrying.release(im.noRoom != nil && s.out.storedAny.Load()) }()
	}
	child, unused, err = s.run(fence)
	im.noRoom = nil
	if refusal, ok := errors.AsType[*actor.StoreError](err); ok && refusal.Cause == actor.StoreFull {
		im.noRoom = refusal
	}
	return child, unused, err
}

// An actor's packs may hold nearly as many dead bytes as live ones, and only its own saves can free those. If they
// filled the store, no save could succeed, and none of that room would come back. So on a store that is nearly full, saves clean sooner.
const (
	// On such a store, saves keep the dead bytes to one part in deadShare of the live ones.
	deadShare = 4
	// A save copies at most one part in roomShare of the room that is left. The store's three copies may all be on one
	// disk.
	roomShare = 4
	// maxCopiedToFreeRoom bounds what one save copies for this reason, so that it stays quick.
	maxCopiedToFreeRoom = 2 * pack.Size
)

// toFreeRoom picks packs of own to empty if the store is nearly full, the emptiest first. Its results are like
// overLimit's.
func (c *compaction) toFreeRoom(own, added []index.Pack) (victims map[uint32]bool, cost int64) {
	bounded, ok := c.im.engine.reader.Store.(store.Bounded)
	if !ok {
		return nil, 0
	}
	room, nearlyFull := bounded.NearlyFull()
	if !nearlyFull {
		return nil, 0
	}
	budget := min((room-c.out.bytes)/roomShare, maxCopiedToFreeRoom)

	// To copy a pack that a fork or a snapshot keeps would take room, and free none.
	own = slices.DeleteFunc(slices.Clone(own), func(p index.Pack) bool { return actor.Garbage{Lent: c.lent}.MayBePinned(p.ID) })
	slices.SortStableFunc(own, emptiestFirst)
	size, live := totals(own, added)
	dead := size - live
	victims = map[uint32]bool{}
	for _, p := range own {
		if dead <= live/deadShare || p.Size-p.Live <= p.Live/deadShare {
			break
		}
		if cost+p.Live <= budget {
			victims[p.Serial] = true
			cost += p.Live
			dead -= p.Size - p.Live
		}
	}
	return victims, cost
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
