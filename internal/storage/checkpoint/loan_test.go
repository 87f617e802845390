package checkpoint

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A borrower is an actor of 16 MiB, with many replaced pages, on a store that has no room for packs.
type borrower struct {
	*rig
	folder *store.Folder
	image  *Image
	want   []byte
}

func newBorrower(t *testing.T) *borrower {
	disk := storetest.SmallDisk(t, 512*mib)
	folder, err := store.NewFolder(filepath.Join(disk, "store"))
	storetest.Must(t, err)
	b := &borrower{rig: newRig(t, 0, 64*mib), folder: folder, want: noise(newRand(1), 16*mib/pageSize)}
	b.cfg.Store = folder
	b.restart()
	b.image = b.open(alice, actor.Root{})
	b.write(b.image.Memory, 0, b.want)
	b.mustSave()
	for page := 0; page < len(b.want)/pageSize; page += 64 {
		b.rewrite(page, 16)
	}
	b.mustSave()
	b.must(os.WriteFile(filepath.Join(disk, "other actors"), make([]byte, b.room()), 0o600))
	return b
}

func (b *borrower) rewrite(first, pages int) {
	data := noise(newRand(uint64(first+pages)), pages)
	copy(b.want[first*pageSize:], data)
	b.write(b.image.Memory, uint32(first), data)
}

func (b *borrower) room() int64 {
	disk, err := b.folder.Disk()
	b.must(err)
	return disk.ForPacks()
}

// trySave saves the actor, and does what the collector would.
func (b *borrower) trySave() (actor.Root, error) {
	cut := b.image.Cut()
	saved, err := cut.Save(b.Context(), b.fence)
	if err != nil {
		return actor.Root{}, err
	}
	cut.Committed()
	for _, id := range saved.Dropped {
		_, err := b.folder.Delete(b.Context(), id)
		b.must(err)
	}
	return saved.Root, nil
}

func (b *borrower) mustSave() {
	root, err := b.trySave()
	b.must(err)
	b.expect(b.open(alice, root).Memory, 0, b.want)
}

func TestASaveThatFreesRoomNeedsNone(t *testing.T) {
	t.Parallel()
	for name, pages := range map[string]int{"small": 8, "of two packs": 5 * mib / pageSize} {
		t.Run(name, func(t *testing.T) {
			b := newBorrower(t)
			b.rewrite(0, pages)
			// A large save borrows only when it is tried again.
			if _, err := b.trySave(); err != nil {
				b.mustSave()
			}
			if room := b.room(); room <= 0 {
				t.Errorf("the loan has not been paid back: the room is %d bytes", room)
			}
		})
	}
}

func TestASaveThatGrowsDoesNotBorrow(t *testing.T) {
	t.Parallel()
	b := newBorrower(t)
	b.write(b.image.Memory, uint32(len(b.want)/pageSize), noise(newRand(2), 3*mib/pageSize))
	for range 2 {
		if _, err := b.trySave(); err == nil {
			t.Fatalf("it was saved, and the room is %d bytes", b.room())
		}
	}
}

// slowFolder delays its first read for longer than compaction usually waits.
type slowFolder struct {
	store.Bounded
	delay func()
}

func (f slowFolder) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	f.delay()
	return f.Bounded.Read(ctx, id, off, n, check)
}

// The save gets its loan only if it empties some packs, so it must not give up reading them.
func TestASaveThatFreesRoomWaitsForASlowRead(t *testing.T) {
	t.Parallel()
	b := newBorrower(t)
	b.rewrite(0, 5*mib/pageSize)
	if _, err := b.trySave(); err == nil {
		t.Fatal("the first try has found room")
	}
	b.reader.Store = slowFolder{b.folder, sync.OnceFunc(func() { time.Sleep(copyReadTimeout * 3 / 2) })}
	b.mustSave()
}
