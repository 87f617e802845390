package checkpoint

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// largeImage returns an image whose save takes several packs.
func (r *rig) largeImage(owner actor.UID) *Image {
	im := r.open(owner, actor.Root{})
	r.write(im.Memory, 0, noise(newRand(1), 3*pack.Size/pageSize))
	return im
}

func TestSavesShareTheRoomForPacksWhileTheStoreIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory = 64 * mib
		r := newRig(t, 0, memory)
		storeAnswers := make(chan struct{})
		var waiting atomic.Int64
		r.st.setHook(func(_ context.Context, op string, id actor.PackID) error {
			if op == "put" && id.Owner != alice {
				waiting.Add(pack.Size)
				<-storeAnswers
			}
			return nil
		})
		var saves sync.WaitGroup
		for i := range byte(4) {
			cut := r.largeImage(actor.UID{10 + i}).Cut()
			saves.Go(func() {
				if _, err := cut.Save(t.Context(), 1); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if got := waiting.Load(); got == 0 || got > PackMemory(memory) {
			t.Errorf("%d MiB of packs wait for the store, and there is room for %d", got/mib, PackMemory(memory)/mib)
		}

		// A small save does not wait for the large ones.
		small := r.open(alice, actor.Root{})
		r.write(small.Memory, 0, noise(newRand(2), 16))
		r.save(small)

		close(storeAnswers)
		saves.Wait()
	})
}

func TestSavesThatTheStoreFailsGiveBackTheirRoomForPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0, 64*mib)
		storeFails := make(chan struct{})
		r.st.setHook(func(context.Context, string, actor.PackID) error {
			<-storeFails
			return errInjected
		})
		var saves sync.WaitGroup
		for i := range byte(3) {
			im := r.largeImage(actor.UID{10 + i})
			r.write(im.Disk, 0, noise(newRand(2), pack.Size/pageSize))
			saves.Go(func() {
				if _, err := im.Cut().Save(t.Context(), 1); err == nil {
					t.Error("a save succeeded with no store")
				}
			})
			synctest.Wait()
		}
		close(storeFails)
		saves.Wait()
		if held := len(r.largePacks); held != 0 {
			t.Errorf("the room for %d packs is still taken", held)
		}
	})
}

func TestASaveThatFailsWithAPackOpenGivesBackItsRoom(t *testing.T) {
	r := newRig(t, 0, 4*mib)
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, noise(newRand(1), 2*smallPack/pageSize))
	r.write(im.Disk, 0, noise(newRand(2), 4*mib/pageSize))
	im.holder.Close() // The disk's pages have spilled, and now cannot be read.
	if _, err := im.Cut().Save(t.Context(), 1); err == nil {
		t.Error("the save succeeded without some of its pages")
	}
	if held := len(r.largePacks); held != 0 {
		t.Errorf("the room for %d packs is still taken", held)
	}
}

func TestALargeSaveCachesOnlyTheFirstOfItsLocalPacks(t *testing.T) {
	r := newRig(t, 4*largeSave, 0)
	r.cfg.Local = func(id actor.PackID) bool { return id.Owner == alice }
	r.restart()
	want := noise(newRand(1), (largeSave+16*mib)/pageSize)
	for owner, whole := range map[actor.UID]bool{alice: false, bob: true} {
		before := r.Stats().CacheBytes
		im := r.open(owner, actor.Root{})
		r.write(im.Memory, 0, want)
		cut := im.Cut()
		saved, err := cut.Save(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		cut.Committed()
		grew := r.Stats().CacheBytes - before
		if !r.Cached(saved.Root) || grew < largeSave/2 || (grew > int64(len(want))) != whole {
			t.Errorf("owner %v: the cache grew by %d, and has the manifest: %v", owner, grew, r.Cached(saved.Root))
		}
		r.expect(r.open(owner, saved.Root).Memory, 0, want)
	}
}

func TestAColdFileWithACompressibleEndFetchesOnlyItsOwnPages(t *testing.T) {
	t.Parallel()
	const files, filePages = 8, 14
	r := newRig(t, 0, 0)
	rng := newRand(1)
	var disk []byte
	for range files {
		file := noise(rng, filePages)
		clear(file[len(file)-pageSize+100:])
		disk = append(disk, file...)
	}
	im := r.open(alice, actor.Root{})
	r.write(im.Disk, 0, disk)
	head := r.sleep(im)
	r.restart()
	im = r.open(alice, head)
	<-im.prefetched
	got := make([]byte, filePages*pageSize)
	for off := 0; off < len(disk); off += len(got) {
		before := r.Stats().Fetched
		r.must(im.Disk.ReadAt(got, int64(off)))
		if fetched := r.Stats().Fetched - before; fetched > int64(len(got)) || !bytes.Equal(got, disk[off:][:len(got)]) {
			t.Errorf("the file of %d bytes at %d is wrong, or fetched more: %d", len(got), off, fetched)
		}
	}
}
