package checkpoint

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// This is the wedge of `torpor verify full-machine`, with no timing in it. The collector is ideal, nothing needs a
// vacuum, one save runs at a time, and no actor ever grows. The actors only rewrite pages that they have.
func TestActorsThatOnlyRewriteCanAlwaysBeSavedAfterDeletions(t *testing.T) {
	if knownbug.Open(t, "STO-2") {
		return
	}
	const (
		actors = 8
		size   = 12 * mib
	)
	disk := storetest.SmallDisk(t, 256*mib)
	folder, err := store.NewFolder(filepath.Join(disk, "store"))
	storetest.Must(t, err)
	r := newRig(t, 0, 64*mib)
	r.cfg.Store = folder
	r.restart()
	rng := newRand(1)

	save := func(im *Image) error {
		cut := im.Cut()
		saved, err := cut.Save(t.Context(), r.fence)
		if err != nil {
			return err
		}
		cut.Committed()
		for _, id := range saved.Dropped {
			_, err := folder.Delete(t.Context(), id)
			r.must(err)
		}
		return nil
	}
	// rewrite changes 256 KiB, in small runs all over the memory.
	rewrite := func(im *Image) {
		for range 8 {
			r.write(im.Memory, uint32(rng.IntN(size/pageSize-8)), noise(rng, 8))
		}
	}
	var images []*Image
	for i := range actors {
		im := r.open(actor.UID{10, byte(i)}, actor.Root{})
		r.write(im.Memory, 0, noise(rng, size/pageSize))
		images = append(images, im)
	}
	for _, im := range images {
		r.must(save(im))
	}

	// Other actors fill the disk, and then some of them are deleted. That frees 32 MiB, which is nearly three times
	// what docs/full-store.md asks for. The live bytes are now three quarters of the room for packs.
	room := func() int64 {
		d, err := folder.Disk()
		r.must(err)
		return d.ForPacks()
	}
	r.must(os.WriteFile(filepath.Join(disk, "other actors"), make([]byte, room()-32*mib), 0o600))

	// As on a node, an actor whose save has failed takes no more requests, and its save is tried again.
	held := map[*Image]bool{}
	lastSaved := time.Now()
	for round := 0; round < 100; {
		savedAny := false
		for _, im := range images {
			if !held[im] {
				rewrite(im)
			}
			held[im] = save(im) != nil
			savedAny = savedAny || !held[im]
		}
		if savedAny {
			round++
			lastSaved = time.Now()
			continue
		}
		if time.Since(lastSaved) > 12*time.Second {
			var stored, live int64
			for _, im := range images {
				s, l := totals(im.parent.index.Packs, nil)
				stored += s
				live += l
			}
			t.Fatalf("after %d rounds no actor can ever be saved again: their packs take %d MiB, of which %d are live, and %d KiB of room is left",
				round, stored/mib, live/mib, room()>>10)
		}
		time.Sleep(500 * time.Millisecond)
	}
}
