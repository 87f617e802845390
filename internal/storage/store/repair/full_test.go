package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// newSharedDiskRig starts four servers on one small file system, as `torpor up` would.
func newSharedDiskRig(t *testing.T, size int) (r *rig, disk string) {
	r = newRig(t, 0, 0)
	disk = SmallDisk(t, size)
	for i := range 4 {
		r.Add(filepath.Join(disk, fmt.Sprint(i))).Start()
	}
	r.announce()
	return r, disk
}

// putUntilFull has every client put packs at once, until the store has refused each of its writers.
func (r *rig) putUntilFull(size int) {
	const writersPerClient = 6
	var mu sync.Mutex
	var writers sync.WaitGroup
	for i := range writersPerClient * len(r.clients) {
		writers.Go(func() {
			for {
				id := NewID()
				err := r.clients[i%len(r.clients)].Put(r.t.Context(), id, Pack(id, size))
				if err != nil {
					r.dead.Store(id, true)
					return
				}
				mu.Lock()
				r.live = append(r.live, id)
				mu.Unlock()
			}
		})
	}
	writers.Wait()
}

// collectEventually is collect for a store that may refuse deletions at first. The collector tries again too.
func (r *rig) collectEventually(ids []actor.PackID) {
	for _, id := range ids {
		r.dead.Store(id, true)
		Eventually(r.t, func() error {
			_, err := r.st.Delete(r.t.Context(), id)
			return err
		})
	}
}

// awaitRoom waits until the store has taken one more pack.
func (r *rig) awaitRoom(size int) {
	Eventually(r.t, func() error {
		id := NewID()
		err := r.st.Put(r.t.Context(), id, Pack(id, size))
		if err != nil {
			r.dead.Store(id, true)
		}
		return err
	})
}

func TestPutsLeaveTheReserve(t *testing.T) {
	const size = 512 << 20
	r, disk := newSharedDiskRig(t, size)
	r.putUntilFull(2 << 20)
	var fs unix.Statfs_t
	Must(t, unix.Statfs(disk, &fs))
	// The reserve is an eighth. The four clients do not know of each other, so each may take a last pack or two.
	free := int64(fs.Bavail) * fs.Bsize
	if free < size/32 {
		t.Errorf("the puts have left %d bytes free", free)
	}

	id := NewID()
	refusal, _ := errors.AsType[*actor.StoreError](r.st.Put(t.Context(), id, Pack(id, 4<<20)))
	if refusal == nil || refusal.Cause != actor.StoreFull || !strings.Contains(refusal.Error(), "the disk is full on store-") {
		t.Errorf("one more put got %v", refusal)
	}
	Must(t, store.PutObject(t.Context(), r.st, store.Object{Kind: store.KindSegment}, make([]byte, 4<<20)))
}

func TestDeletionsFreeADiskThatHasNoByteLeft(t *testing.T) {
	const size = 256 << 10
	r, disk := newSharedDiskRig(t, 384<<20)
	r.putUntilFull(size)
	if os.WriteFile(filepath.Join(disk, "filler"), make([]byte, 96<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	r.run(false)
	half := len(r.live) / 2
	r.collectEventually(r.live[half:])
	r.awaitRoom(size)
	for _, s := range r.Servers {
		Eventually(t, func() error {
			status, err := s.Status(t.Context())
			if len(status.Ballast) != 1 {
				return fmt.Errorf("%s has the ballast %v: %v", s.Name, status.Ballast, err)
			}
			return nil
		})
	}
	for _, id := range r.live[:half] {
		Eventually(t, func() error {
			_, err := r.st.Read(t.Context(), id, 0, -1, Check(id))
			return err
		})
	}
}

// An idle server tidies up only when a fortieth of it is garbage. A full one must not wait for that.
func TestDeletingLittleFreesAFullStore(t *testing.T) {
	const size = 64 << 10
	r, _ := newSharedDiskRig(t, 192<<20)
	r.putUntilFull(size)
	r.run(false)
	r.collectEventually(r.live[:len(r.live)/50])
	Eventually(t, func() error {
		if r.stats.Vacuums.Load() == 0 {
			return errors.New("no volume has been vacuumed")
		}
		return nil
	})
}

func TestAClientKnowsWhenTheStoreIsNearlyFull(t *testing.T) {
	const size = 1 << 20
	r, _ := newSharedDiskRig(t, 256<<20)
	client := r.clients[0]
	put := func() error {
		id := NewID()
		return client.Put(t.Context(), id, Pack(id, size))
	}
	Must(t, put())
	if _, nearlyFull := client.NearlyFull(); nearlyFull {
		t.Fatal("an empty store is nearly full")
	}
	warned := 0
	for put() == nil {
		if _, nearlyFull := client.NearlyFull(); nearlyFull {
			warned++
		}
	}
	// The warning is due at 64 MiB of room, and each put takes 3 MiB.
	if room, nearlyFull := client.NearlyFull(); warned < 10 || !nearlyFull || room >= size {
		t.Errorf("the warning came %d puts before the refusal, and now says %v, with %d bytes of room", warned, nearlyFull, room)
	}
}

// All of one actor's packs prefer the same three servers, but the room of the fourth must be used too.
func TestANearlyFullStoreUsesTheRoomOfEveryServer(t *testing.T) {
	const size, room = 1 << 20, 120 << 20
	r := newRig(t, 0, 0)
	for range 4 {
		disk := SmallDisk(t, 512<<20)
		s := r.Add(disk)
		s.Start()
		status, err := s.Status(t.Context())
		Must(t, err)
		filler, err := os.Create(filepath.Join(disk, "filler"))
		Must(t, err)
		Must(t, errors.Join(unix.Fallocate(int(filler.Fd()), 0, 0, status.Room()-room), filler.Close()))
	}
	r.announce()
	r.run(false)

	// The servers have room for three copies of four thirds of what one has. A put that is refused is not tried again.
	id := NewID()
	for range room * 8 / 7 / size {
		id.N++
		Must(t, r.st.Put(t.Context(), id, Pack(id, size)))
	}
}

func TestOnlyAPutThatMayBorrowUsesTheReserveAndItLeavesMostOfIt(t *testing.T) {
	const size = 1 << 20
	r, disk := newSharedDiskRig(t, 256<<20)
	fill := func(mayBorrow bool) (free int64) {
		for id := NewID(); r.st.Put(store.Borrowing(t.Context(), mayBorrow), id, Pack(id, size)) == nil; {
			id = NewID()
		}
		var stat unix.Statfs_t
		Must(t, unix.Statfs(disk, &stat))
		return int64(stat.Bavail) * stat.Bsize
	}
	// The reserve is 32 MiB. The three copies of a put do not see each other.
	if free := fill(false); free < 27<<20 {
		t.Errorf("ordinary puts have left %d bytes", free)
	}
	if free := fill(true); free < 17<<20 || free > 26<<20 {
		t.Errorf("puts that may borrow have left %d bytes", free)
	}
}
