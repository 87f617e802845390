package checkpoint

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var ids = flag.Int("ids", 300_000, "how many request ids an old actor has")

const roundTrip = 3 * time.Millisecond

// slow makes each call to the store take one round trip of a fake clock.
func slow(context.Context, string, actor.PackID) error {
	time.Sleep(roundTrip)
	return nil
}

func roundTrips(fn func()) int {
	start := time.Now()
	fn()
	return int(time.Since(start) / roundTrip)
}

func TestOnARealStore(t *testing.T) {
	r, rng := newRig(t, 0, 0), newRand(1)
	folder, err := store.NewFolder(t.TempDir())
	r.must(err)
	r.cfg.Store = folder
	r.restart()
	want := slices.Concat(noise(rng, 1500), prose(rng, 1500))
	im := r.open(alice, actor.Root{})
	r.write(im.Disk, 7, want)
	root := r.sleep(im)
	r.must(Verify(t.Context(), folder, testKey, root))
	r.expect(r.open(alice, root).Disk, 7, want)
}

func TestASmallSaveIsOnePack(t *testing.T) {
	r, rng := newRig(t, 0, 0), newRand(1)
	im := r.open(alice, actor.Root{})
	for i := range 200 {
		r.write(im.Memory, rng.Uint32N(300), noise(rng, 10))
		r.write(im.Disk, rng.Uint32N(100), prose(rng, 5))
		im.SetKernel(prose(rng, 80), "build")
		im.Ledger.Add(actor.Entry{Key: keyOf(i)})
		im.Ledger.Keep(actor.Seq(i), []byte("200 OK"))
		if n := r.save(im).Pack.N; int(n) != i {
			t.Fatalf("save %d ended in pack %d", i, n)
		}
	}
}

func TestWhatDoesNotChangeIsNotStored(t *testing.T) {
	r := newRig(t, 0, 0)
	data := noise(newRand(1), 100)
	im := r.open(alice, actor.Root{})
	for n := range uint32(20) {
		r.write(im.Disk, n*1000, data)
	}
	im = r.open(alice, r.sleep(im))
	<-im.prefetched
	trim := r.cost(func() {
		r.write(im.Disk, 100, make([]byte, mib))
		for n := range int64(20) {
			r.must(im.Disk.Discard((n*1000+100)*pageSize, 900*pageSize))
		}
		r.must(im.Disk.Discard(20_000*pageSize, 8<<40))
	})
	if trim.StoreReads != 0 || len(im.top.pages[im.Disk.id]) != 0 {
		t.Errorf("zeros over zeros made %d reads, and dirtied %d groups", trim.StoreReads, len(im.top.pages[im.Disk.id]))
	}
	r.expect(im.Disk, 0, data)
	r.write(im.Disk, 0, data)
	if n := r.cost(func() { r.save(im) }).Stored; n >= pageSize {
		t.Errorf("rewriting the same bytes stored %d", n)
	}
}

func TestABigDeleteFreesTheStore(t *testing.T) {
	r, rng := newRig(t, 0, 0), newRand(1)
	im := r.open(alice, actor.Root{})
	want := noise(rng, 16384)
	r.write(im.Disk, 0, want)
	im = r.open(alice, r.sleep(im))
	for n := 0; n < 16384; n += 16 {
		r.must(im.Disk.Discard(int64(n)*pageSize, 12*pageSize))
		clear(want[n*pageSize:][:12*pageSize])
	}
	root := r.sleep(im)
	if _, size := r.st.held(alice); size > 2*16*mib {
		t.Errorf("the store holds %d MiB for 16 that live", size/mib)
	}
	if r.Stats().Compacted < 8*mib {
		t.Errorf("compaction says that it copied %d bytes", r.Stats().Compacted)
	}
	r.expect(r.open(alice, root).Disk, 0, want)
}

func TestALargeActorStaysWellUnderTwiceItsSize(t *testing.T) {
	var old []index.Pack
	for serial := range uint32(600) {
		old = append(old, index.Pack{Serial: serial, Size: pack.Size, Live: pack.Size * 55 / 100})
	}
	victims, cost := overLimit(old, nil)
	if size, live := int64(len(old)-len(victims))*pack.Size+cost, int64(len(old))*old[0].Live; size*100 > live*177 {
		t.Errorf("the store would hold %d MiB for %d that live", size/mib, live/mib)
	}
}

func TestAWakeTakesThreeRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuest(newRig(t, 0, 0), 1, 1, 16, noise)
		g.cycles(20)
		g.st.setHook(slow)
		trips := roundTrips(func() {
			im := g.open(alice, g.root)
			var wake sync.WaitGroup
			wake.Go(func() {
				working, _ := im.Memory.WorkingSet(t.Context())
				g.load(im, working)
			})
			_, _, err := im.Ledger.Lookup(t.Context(), keyOf(-1))
			g.must(err)
			_, _, err = im.Kernel(t.Context())
			g.must(err)
			for _, first := range g.files {
				g.must(im.Disk.ReadAt(make([]byte, 12*pageSize), int64(first)*pageSize))
			}
			wake.Wait()
		})
		if trips > 3 {
			t.Errorf("it took %d; want one each for manifest, index and pages", trips)
		}
	})
}

func TestNeighboursShareARequestAndReadersAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, rng := newRig(t, 0, 0), newRand(1)
		want := slices.Concat(noise(rng, 100), prose(rng, 100))
		im := r.open(templateUID, actor.Root{})
		r.write(im.Memory, 0, want)
		root := r.sleep(im)
		images := []*Image{r.open(alice, root), r.open(bob, root)}
		synctest.Wait()
		r.st.setHook(slow)
		c := r.cost(func() {
			var readers sync.WaitGroup
			for i := range 8 {
				readers.Go(func() { r.expect(images[i%2].Memory, 0, want) })
			}
			readers.Wait()
		})
		if c.StoreReads != 1 {
			t.Errorf("made %d requests", c.StoreReads)
		}
	})
}

func TestOneReaderGivingUpDoesNotFailAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, want := newRig(t, 0, 0), noise(newRand(1), 4)
		im := r.open(templateUID, actor.Root{})
		r.write(im.Memory, 0, want)
		root := r.sleep(im)
		first := r.open(alice, root)
		second := r.open(bob, root)
		synctest.Wait()
		r.st.setHook(slow)
		go first.Memory.ReadAt(make([]byte, len(want)), 0)
		synctest.Wait()
		time.AfterFunc(roundTrip/2, first.Close)
		r.expect(second.Memory, 0, want)
	})
}

func TestLocalPacksAreNotCopiedToTheDiskCache(t *testing.T) {
	r := newRig(t, 20*mib, 0)
	want := noise(newRand(1), 500)
	r.cfg.Local = func(id actor.PackID) bool { return id.Owner == alice }
	r.restart()
	for owner, copied := range map[actor.UID]bool{alice: false, bob: true} {
		im := r.open(owner, actor.Root{})
		r.write(im.Memory, 0, want)
		root := r.sleep(im)
		before := r.Stats().CacheBytes
		r.expect(r.open(owner, root).Memory, 0, want)
		r.reader.WaitForCacheWrites()
		if grew := r.Stats().CacheBytes - before; !r.Cached(root) || (grew >= int64(len(want))) != copied {
			t.Errorf("owner %v: the cache grew by %d, and has the manifest: %v", owner, grew, r.Cached(root))
		}
	}
}

func TestTheDiskCache(t *testing.T) {
	r, rng := newRig(t, 20*mib, 0), newRand(1)
	want := noise(rng, 2000)
	im := r.open(templateUID, actor.Root{})
	r.write(im.Disk, 0, want)
	template := r.save(im)
	read := func(owner actor.UID, root actor.Root) Stats {
		return r.cost(func() {
			im := r.open(owner, root)
			r.expect(im.Disk, 0, want)
			im.Close()
			r.reader.WaitForCacheWrites()
		})
	}
	r.restart()
	if c := read(alice, template); !r.Cached(template) || c.Fetched != 0 || c.CacheRead < int64(len(want)) {
		t.Errorf("a save did not fill it, or a restart lost it: %+v", c)
	}
	r.Drop(templateUID, true)
	if s := r.Stats(); r.Cached(template) || len(r.cacheFiles()) > 0 || s.CacheBytes != 0 || s.RAMBytes != 0 {
		t.Errorf("Drop left %v, %+v", r.cacheFiles(), s)
	}
	if c := read(alice, template); c.Fetched < int64(len(want)) {
		t.Errorf("after Drop, fetched only %d", c.Fetched)
	}
	r.Drop(templateUID, false)
	r.Drop(alice, true)
	if c := read(bob, template); c.Fetched != 0 || c.CacheRead < int64(len(want)) {
		t.Errorf("one actor's reads of the template did not serve another: %+v", c)
	}

	for owner := range byte(8) {
		im := r.open(actor.UID{9, owner}, template)
		r.write(im.Disk, 0, noise(rng, 1500))
		r.save(im)
		if used := diskUse(t, r.cfg.Dir); used > 20*mib || used > r.Stats().CacheBytes || used < 8*mib {
			t.Fatalf("it takes %d bytes, and counts %d", used, r.Stats().CacheBytes)
		}
	}
	r.cfg.CacheBytes = 5 * mib
	r.restart()
	if used := diskUse(t, r.cfg.Dir); used > 5*mib {
		t.Errorf("it takes %d bytes after its bound was lowered", used)
	}
}

func TestClonesInheritTheWorkingSetAndLeaveTheTemplateAlone(t *testing.T) {
	r, rng := newRig(t, 0, 0), newRand(1)
	im := r.open(templateUID, actor.Root{})
	r.write(im.Memory, 0, noise(rng, 3000))
	used := []uint32{5, 900, 1800, 2700}
	im.Memory.MarkUsed(used)
	template := r.sleep(im)

	root := template
	for range 10 {
		im = r.open(alice, root)
		if got, _ := im.Memory.WorkingSet(t.Context()); !slices.Equal(got, used) {
			t.Fatalf("the working set is %v", got)
		}
		im.Memory.MarkUsed(used)
		r.must(im.Memory.Discard(1000*pageSize, 700*pageSize))
		if n := r.cost(func() { root = r.sleep(im) }).Stored; n >= pageSize {
			t.Fatalf("a clone that wrote nothing stored %d bytes", n)
		}
	}
	r.must(Verify(t.Context(), r.st, testKey, template))
}

func TestTheLedgerDoesNotSlowAnOldActor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0, 0)
		im := r.open(alice, actor.Root{})
		n := 0
		add := func(count int) {
			for range count {
				im.Ledger.Add(actor.Entry{Key: keyOf(n), Print: uint64(n) * 0x9e3779b97f4a7c15, Seq: actor.Seq(n)})
				n++
			}
		}
		for range 3 {
			add(*ids / 3)
			r.save(im)
		}
		for range 100 { // scatter the buckets, as age does
			add(50)
			r.save(im)
		}
		root := r.sleep(im)

		const wakes = 50
		r.st.setHook(slow)
		var wake, save Stats
		for i := range wakes {
			c := r.cost(func() {
				im = r.open(alice, root)
				<-im.prefetched
				want := i * *ids / wakes
				trips := roundTrips(func() {
					if e, ok, err := im.Ledger.Lookup(t.Context(), keyOf(want)); !ok || e.Seq != actor.Seq(want) {
						t.Fatalf("id %d: %v, %v", want, e, err)
					}
				})
				if trips > 1 {
					t.Fatalf("a lookup took %d round trips", trips)
				}
			})
			wake.Fetched += c.Fetched / wakes
			add(1)
			save.Stored += r.cost(func() { root = r.sleep(im) }).Stored / wakes
		}
		t.Logf("with %d ids, a wake fetches %d bytes and a save stores %d", n, wake.Fetched, save.Stored)
		// The ledger has 49 bytes for each id. A save may spend its credit on compaction.
		if wake.Fetched > 128<<10+int64(n)/8 || save.Stored > mib {
			t.Error("that is too much")
		}
	})
}

func TestASaveCachesOnlyTheManifestOfAWarmPack(t *testing.T) {
	// two packs
	r := newRig(t, 20*mib, 0)
	want := noise(newRand(1), 1500)
	r.cfg.Local = func(id actor.PackID) bool { return id.Owner == alice }
	r.cfg.LocalIsWarm = true
	r.restart()
	for owner, copied := range map[actor.UID]bool{alice: false, bob: true} {
		before, im := r.Stats().CacheBytes, r.open(owner, actor.Root{})
		r.write(im.Memory, 0, want)
		cut := im.Cut()
		saved, err := cut.Save(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		cut.Committed()
		if grew := r.Stats().CacheBytes - before; !r.Cached(saved.Root) || (grew > 64<<10) != copied {
			t.Errorf("owner %v: the cache grew by %d, and has the manifest: %v", owner, grew, r.Cached(saved.Root))
		}
		r.expect(r.open(owner, saved.Root).Memory, 0, want)
	}
}

// A durable answer is kept again if a later checkpoint has taken the place of the one that it named.
func TestAnAnswerThatIsKeptTwiceTakesOneSlot(t *testing.T) {
	for _, savedBetween := range []bool{false, true} {
		r := newRig(t, 0, 0)
		im := r.open(alice, actor.Root{})
		for seq := range actor.Seq(64) {
			im.Ledger.Keep(seq, []byte("the first"))
		}
		if savedBetween {
			r.save(im)
		}
		im.Ledger.Keep(63, []byte("again"))
		im = r.open(alice, r.sleep(im))
		for seq, want := range map[actor.Seq]string{0: "the first", 63: "again"} {
			got, _, err := im.Ledger.Answer(t.Context(), seq)
			r.must(err)
			if string(got) != want {
				t.Errorf("saved between: %v, and answer %d is %q, want %q", savedBetween, seq, got, want)
			}
		}
	}
}
