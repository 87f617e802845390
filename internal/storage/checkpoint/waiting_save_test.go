package checkpoint

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// A waitingSave is a save of 12 MiB that a folder with no room has refused.
type waitingSave struct {
	*rig
	image *Image
	disk  string
}

// newWaitingSave also makes a file of so many bytes, which freeRoom deletes.
func newWaitingSave(t *testing.T, toFree int64) waitingSave {
	disk := storetest.SmallDisk(t, 64*mib)
	folder, err := store.NewFolder(filepath.Join(disk, "store"))
	storetest.Must(t, err)
	r := newRig(t, 0, 64*mib)
	r.cfg.Store = folder
	r.restart()
	space, err := folder.Disk()
	r.must(err)
	r.must(os.WriteFile(filepath.Join(disk, "deleted"), make([]byte, toFree), 0o600))
	r.must(os.WriteFile(filepath.Join(disk, "other actors"), make([]byte, space.ForPacks()-toFree), 0o600))

	w := waitingSave{rig: r, image: r.open(actor.UID{1}, actor.Root{}), disk: disk}
	r.write(w.image.Memory, 0, noise(newRand(1), 12*mib/pageSize))
	err = w.retry()
	if refusal, ok := errors.AsType[*actor.StoreError](err); !ok || refusal.Cause != actor.StoreFull {
		t.Fatalf("a save with no room got: %v", err)
	}
	return w
}

func (w waitingSave) freeRoom() { w.must(os.Remove(filepath.Join(w.disk, "deleted"))) }

func (w waitingSave) retry() error {
	_, err := w.image.Cut().Save(w.Context(), w.fence)
	return err
}

// saveNewActor saves a new actor of so many bytes.
func (r *rig) saveNewActor(bytes int) error {
	late := r.open(actor.UID{2}, actor.Root{})
	r.write(late.Memory, 0, noise(newRand(2), bytes/pageSize))
	_, err := late.Cut().Save(r.Context(), r.fence)
	return err
}

// A deletion frees room for a save that is waiting, and a new actor is saved before that save is tried again.
func TestTheRoomThatADeletionFreesGoesToTheSaveThatHasWaited(t *testing.T) {
	w := newWaitingSave(t, 16*mib)
	w.freeRoom()
	_ = w.saveNewActor(6 * mib) // The two do not both fit, so this one may be refused.
	if err := w.retry(); err != nil {
		t.Fatalf("the deletion freed 16 MiB, and a save of 12 MiB still waits: %v", err)
	}
}

// The waiting save's own packs use up the room, so its claim seems not to fit while it runs.
func TestTheRoomIsKeptUntilTheWaitingSaveHasEnded(t *testing.T) {
	w := newWaitingSave(t, 12*mib+mib/4)
	w.freeRoom()
	late := w.open(actor.UID{2}, actor.Root{})
	w.write(late.Memory, 0, noise(newRand(2), mib/3/pageSize))
	ended := make(chan error, 1)
	go func() { ended <- w.retry() }()
	for len(ended) == 0 {
		if _, err := late.Cut().Save(t.Context(), w.fence); err == nil {
			break
		}
	}
	if err := <-ended; err != nil {
		t.Fatalf("the deletion freed just enough for a save, which lost that room while it ran: %v", err)
	}
}

func TestASaveThatWaitsHoldsUpNoOtherInVain(t *testing.T) {
	t.Run("both fit", func(t *testing.T) {
		w := newWaitingSave(t, 16*mib)
		w.freeRoom()
		w.must(w.saveNewActor(2 * mib))
		w.must(w.retry())
	})
	t.Run("it cannot fit", func(t *testing.T) {
		w := newWaitingSave(t, 8*mib)
		w.freeRoom()
		w.must(w.saveNewActor(6 * mib))
	})
	t.Run("it is deleted", func(t *testing.T) {
		w := newWaitingSave(t, 16*mib)
		w.freeRoom()
		w.image.Close()
		w.must(w.saveNewActor(6 * mib))
	})
}

// The new actor is on another node. Package upkeep tests how a claim gets there, and on store servers.
func TestAnotherNodeLeavesTheRoomToTheSaveThatHasWaited(t *testing.T) {
	w := newWaitingSave(t, 16*mib)
	w.freeRoom()
	other := newRig(t, 0, 64*mib)
	other.cfg.Store = w.cfg.Store
	other.restart()
	other.SetOtherClaims(w.Claims())
	_ = other.saveNewActor(6 * mib)
	if err := w.retry(); err != nil {
		t.Fatalf("the deletion freed 16 MiB, and a save of 12 MiB still waits: %v", err)
	}
}

// withQuota is a store that takes only so many more bytes, and like a bucket does not say how many.
type withQuota struct {
	store.Store
	room *atomic.Int64
}

func (s withQuota) Put(ctx context.Context, id actor.PackID, data []byte) error {
	if s.room.Load() < int64(len(data)) {
		return &actor.StoreError{Cause: actor.StoreFull, Err: errors.New("no room")}
	}
	s.room.Add(-int64(len(data)))
	return s.Store.Put(ctx, id, data)
}

// likeServers does say.
type likeServers struct{ withQuota }

func (s likeServers) Room(context.Context) (now, soon int64) { return s.room.Load(), s.room.Load() }

// retrySmallSave has a save of 2 MiB wait for a minute. It then frees room for one such save, and lets a new actor try first.
func retrySmallSave(t *testing.T, as func(withQuota) store.Store) error {
	r := newRig(t, 0, 64*mib)
	room := new(atomic.Int64)
	r.cfg.Store = as(withQuota{r.cfg.Store, room})
	r.restart()
	w := waitingSave{rig: r, image: r.open(actor.UID{1}, actor.Root{})}
	r.write(w.image.Memory, 0, noise(newRand(1), 2*mib/pageSize))
	for range 2 {
		if w.retry() == nil {
			t.Fatal("a full store has taken a save")
		}
		w.image.noRoomSince = w.image.noRoomSince.Add(-time.Minute)
	}
	room.Store(3 * mib)
	_ = r.saveNewActor(2 * mib)
	return w.retry()
}

func TestServersKeepRoomForASmallSaveThatHasWaitedLong(t *testing.T) {
	if err := retrySmallSave(t, func(s withQuota) store.Store { return likeServers{s} }); err != nil {
		t.Errorf("a new actor has taken the room: %v", err)
	}
}

func TestABucketKeepsRoomForASaveThatHasWaited(t *testing.T) {
	knownbug.Expect(t, "KB-58", retrySmallSave(t, func(s withQuota) store.Store { return s }))
}
