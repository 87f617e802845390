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
// for ever, although each would fit alone. So a node tries them one at a time, and rests after each that leaves garbage.
//
// A full server is vacuumed every second, so the least rest is enough for a few rounds. The random
// part keeps nodes from falling into step.
const (
	leastRest  = 3 * time.Second
	randomRest = 6 * time.Second
)

// retryTurn is a node's one turn to retry a large save that found the store full.
type retryTurn struct {
	mu        sync.Mutex
	taken     bool
	restUntil time.Time
}

func (t *retryTurn) tryTake() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken || time.Now().Before(t.restUntil) {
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
		t.restUntil = time.Now().Add(leastRest + rand.N(randomRest))
	}
}

// runInTurn is run. But if the image's last save found the store full, and it is not this one's turn, it fails as that one did.
//
// Preconditions: s.im.saving is held.
func (s *save) runInTurn(fence actor.Fence) (child *snapshot, unused []actor.PackID, err error) {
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
	// They keep the dead bytes to this fraction of the live ones.
	deadShare = 4
	// A save copies at most this fraction of the room that is left. The store's three copies may all be on one disk.
	roomShare = 4
	// mostToFreeRoom bounds what one save copies for this reason, so that it stays quick.
	mostToFreeRoom = 2 * pack.Size
)

// toFreeRoom picks packs to empty from own if the store is nearly full, the emptiest first. It says how many live bytes they have.
func (c *compaction) toFreeRoom(own, added []index.Pack) (victims map[uint32]bool, cost int64) {
	bounded, ok := c.im.engine.reader.Store.(store.Bounded)
	if !ok {
		return nil, 0
	}
	room, nearlyFull := bounded.NearlyFull()
	if !nearlyFull {
		return nil, 0
	}
	budget := min((room-c.out.bytes)/roomShare, mostToFreeRoom)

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

// discard deletes the packs of a save that has failed, as far as it can. The collector hears of them
// only with the next commit, which may need their room. It returns those that it did not find to be absent.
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
	_ = deletes.Wait() // what is left is still a stray
	return notAbsent
}

// discardOnFullStore is discard, and also deletes the packs of earlier failed saves again, until it finds them absent.
// A server may finish a put after it was cancelled and its pack deleted. Repair then gives that pack
// its three copies, and over many retries such packs would take all the room that deletions make.
//
// Preconditions: im.saving is held.
func (im *Image) discardOnFullStore(ctx context.Context, packs []actor.PackID) {
	im.engine.discard(ctx, packs)
	leftovers := append(im.engine.discard(ctx, im.leftovers), packs...)
	im.leftovers = leftovers[max(0, len(leftovers)-maxStrays):]
}

// asStoreError gives a cause to the error of a put, unless the store has given it one.
func asStoreError(err error) error {
	if _, ok := errors.AsType[*actor.StoreError](err); ok {
		return err
	}
	return &actor.StoreError{Cause: actor.StoreFailing, Err: err}
}
