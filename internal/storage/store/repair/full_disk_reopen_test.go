package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// brimful is three servers on one disk that another program has filled, ballast and all. Each has so many objects
// that its index of them ends with a block of the disk. That is so after every 256th put or deletion.
type brimful struct {
	*rig
	objects []actor.PackID
	filler  string
}

func newBrimful(t *testing.T) *brimful {
	b := &brimful{rig: newRig(t, 0, 0)}
	disk := SmallDisk(t, 64<<20)
	for i := range 3 {
		b.Add(filepath.Join(disk, fmt.Sprint(i))).Start()
	}
	b.announce()
	for range 256 {
		Must(t, b.putObject())
	}
	for _, s := range b.Servers {
		status, err := s.Status(t.Context())
		Must(t, err)
		status.Disks[0].Free = 0
		Must(t, s.AdjustBallast(t.Context(), status))
	}
	b.filler = filepath.Join(disk, "filler")
	if os.WriteFile(b.filler, make([]byte, 64<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	return b
}

func (b *brimful) putObject() error {
	id := store.Object{Kind: store.KindSegment, Number: uint64(len(b.objects) + 1)}.ID()
	b.objects = append(b.objects, id)
	return b.st.Put(b.t.Context(), id, Pack(id, 130))
}

// failToPut tries again and again, as the catalog's writer does. So the put reaches every server.
func (b *brimful) failToPut() {
	for range 10 {
		if b.putObject() == nil {
			b.t.Fatal("a put on a full disk succeeded")
		}
	}
}

// Nothing has been lost, so a read must succeed, or say "try again".
func TestRepairOnAFullDiskDoesNotMakeStoredDataMissing(t *testing.T) {
	b := newBrimful(t)
	b.failToPut()
	id := b.objects[0]
	_, err := b.st.Read(t.Context(), id, 0, -1, Check(id))
	Must(t, err)

	b.run(false)
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		_, err := b.st.Read(t.Context(), id, 0, -1, Check(id))
		if errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged) {
			t.Fatalf("three good copies are on the disk, and a read says: %v", err)
		}
	}
}

// A deletion adds an empty needle, and then finds no room for its row. When repair reopens the volume, SeaweedFS takes
// that needle for a live one.
func TestADeletionThatMetAFullDiskIsNotTakenForLostData(t *testing.T) {
	b := newBrimful(t)
	b.st.Delete(t.Context(), b.objects[0])
	b.failToPut()
	Must(t, os.Remove(b.filler))
	// Repair tries a vacuum first, which hides the needle if it succeeds.
	for _, s := range b.Servers {
		Must(t, s.Reopen(t.Context(), seaweed.CatalogVolume, false))
	}
	b.run(true)
	Eventually(t, b.putObject)

	time.Sleep(5 * time.Second)
	if n := b.stats.Unrepairable.Load(); n > 0 {
		t.Errorf("nothing was lost, but repair has said %d times that every copy of a pack is damaged", n)
	}
}
