package checkpoint

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A sleeper is a clone of a template that has had many saves, and what its spaces should hold.
type sleeper struct {
	*rig
	root         actor.Root
	memory, disk []byte
	hot          []uint32 // Each of its wakes has used these pages of memory.
}

func newSleeper(t *testing.T, pages int) *sleeper {
	t.Parallel()
	r := newRig(t, 256*mib, 0)
	r.cfg.Cold = r.st
	r.restart()
	rng := newRand(1)
	s := &sleeper{rig: r, memory: prose(rng, pages), disk: noise(rng, pages)}
	im := r.open(templateUID, actor.Root{})
	r.write(im.Memory, 0, s.memory[:64*pageSize])
	r.write(im.Disk, 0, s.disk[:64*pageSize])
	im = r.open(alice, r.sleep(im))
	r.write(im.Memory, 64, s.memory[64*pageSize:])
	r.write(im.Disk, 64, s.disk[64*pageSize:])
	r.expect(im.Memory, 0, s.memory) // The template's pages are then near enough to be patched.
	im.SetKernel([]byte("the kernel"), "build")
	im.Ledger.Add(actor.Entry{Key: keyOf(1), Seq: 1})
	for n := 0; n < pages; n += 24 {
		s.hot = append(s.hot, uint32(n))
	}
	for range 6 {
		im.Memory.MarkUsed(s.hot)
		s.root = r.save(im)
		im.Close()
		im = r.open(alice, s.root)
		for _, n := range s.hot {
			s.memory[n*pageSize+8]++
			r.write(im.Memory, n, s.memory[n*pageSize:][:pageSize])
		}
		for range pages / 12 {
			n := rng.IntN(pages)
			copy(s.disk[n*pageSize:], noise(rng, 1))
			r.write(im.Disk, uint32(n), s.disk[n*pageSize:][:pageSize])
		}
	}
	im.Memory.MarkUsed(s.hot)
	s.root = r.sleep(im)
	if im.parent.index.Count(index.Patches) != len(s.hot) {
		t.Fatalf("%d pages are patched, want %d", im.parent.index.Count(index.Patches), len(s.hot))
	}
	return s
}

func (s *sleeper) openRewrite() *Rewrite {
	rewrite, err := OpenRewrite(s.Context(), s.st, s.st, testKey, s.root)
	s.must(err)
	return rewrite
}

// tryMove rewrites the head. If that succeeds, it commits and collects.
func (s *sleeper) tryMove(to actor.CoolingStage) error {
	rewrite := s.openRewrite()
	if !rewrite.Choose(rewrite.OwnPacks(), to) {
		s.Fatal("the rewrite finds nothing to do")
	}
	s.fence++
	first := actor.PackID{Owner: alice, Fence: s.fence}
	if to == actor.InBucket {
		first.N = actor.FirstColdPack
	}
	done, err := rewrite.Run(s.Context(), first)
	if err == nil {
		s.collect(done.Saved)
		s.root = done.Root
	}
	return err
}

func (s *sleeper) expectWhole(im *Image) {
	s.Helper()
	s.expect(im.Memory, 0, s.memory)
	s.expect(im.Disk, 0, s.disk)
	if state, build, err := im.Kernel(s.Context()); string(state) != "the kernel" || build != "build" {
		s.Fatalf("the kernel's state is %q, of %q: %v", state, build, err)
	}
	s.must(Verify(s.Context(), s.st, testKey, s.root))
}

func (s *sleeper) coldPacks() (cold int) {
	for id := range s.st.packs {
		if id.IsCold() {
			cold++
		}
	}
	return cold
}

func TestARewriteKeepsEveryPageAndNoDeadOne(t *testing.T) {
	for name, to := range map[string]actor.CoolingStage{"compacted": actor.Compacted, "in the bucket": actor.InBucket} {
		t.Run(name, func(t *testing.T) {
			s := newSleeper(t, 2048)
			live := s.openRewrite().Live()
			_, before := s.st.held(alice)
			s.must(s.tryMove(to))
			packs, after := s.st.held(alice)
			if before < live*12/10 || after > live*103/100 {
				t.Errorf("%d live bytes took %d, and now take %d", live, before, after)
			}
			if cold := s.coldPacks(); to == actor.InBucket && cold != packs || to == actor.Compacted && cold != 0 {
				t.Errorf("%d of %d packs are cold", cold, packs)
			}
			if again := s.openRewrite(); again.Choose(again.OwnPacks(), to) {
				t.Error("it would be rewritten again")
			}
			im := s.open(alice, s.root)
			defer im.Close()
			s.expectWhole(im)
			if entry, found, err := im.Ledger.Lookup(t.Context(), keyOf(1)); !found || entry.Seq != 1 {
				t.Errorf("a spent id is %+v: %v", entry, err)
			}
		})
	}
}

func TestARewriteFailsIfAnyOfItsCallsDoes(t *testing.T) {
	s := newSleeper(t, 256)
	for failing := int64(2); ; failing++ { // The first call reads the manifest.
		var calls atomic.Int64
		s.st.setHook(func(context.Context, string, actor.PackID) error {
			if calls.Add(1) == failing {
				return errInjected
			}
			return nil
		})
		err := s.tryMove(actor.InBucket)
		if metFailure := calls.Load() >= failing; metFailure != errors.Is(err, errInjected) {
			t.Fatalf("call %d of %d failed, and the result is %v", failing, calls.Load(), err)
		}
		if err == nil {
			break
		}
	}
	s.st.setHook(nil)
	im := s.open(alice, s.root)
	defer im.Close()
	s.expectWhole(im)
}

func TestAWakeFromTheColdTierReadsItsWorkingSetFirstAndEachByteOnce(t *testing.T) {
	s := newSleeper(t, 4096)
	s.must(s.tryMove(actor.InBucket))
	packs, size := s.st.held(alice)
	readsBefore := s.Stats().StoreReads
	first := s.cost(func() { s.must(s.FetchCold(t.Context(), alice, s.root)) })
	if first.StoreReads > 3 {
		t.Errorf("the manifest and the working set took %d reads", first.StoreReads)
	}
	s.reader.WaitForCacheWrites()

	bucketIsBack := make(chan struct{})
	s.st.setHook(func(context.Context, string, actor.PackID) error {
		<-bucketIsBack
		return nil
	})
	im := s.open(alice, s.root)
	defer im.Close()
	for _, n := range s.hot[3:] { // The first three have their bases in the template.
		s.expect(im.Memory, n, s.memory[n*pageSize:][:pageSize])
	}
	close(bucketIsBack)
	for _, n := range newRand(2).Perm(4096 - 64) {
		s.expect(im.Disk, uint32(64+n), s.disk[(64+n)*pageSize:][:pageSize])
	}
	im.coldRest.Wait()
	if reads := s.Stats().StoreReads - readsBefore; reads > size/mib+int64(packs)+1 {
		t.Errorf("%d bytes took %d reads", size, reads)
	}
}

func TestTheNextSaveBringsAnActorBackFromTheColdTier(t *testing.T) {
	s := newSleeper(t, 2048)
	s.must(s.tryMove(actor.InBucket))
	im := s.open(alice, s.root)
	copy(s.disk[100*pageSize:], noise(newRand(3), 10))
	s.write(im.Disk, 100, s.disk[100*pageSize:][:10*pageSize])
	im.coldRest.Wait()

	s.st.setHook(failCold(errInjected)) // The node has all that it needs.
	for saves := 0; s.coldPacks() > 0; saves++ {
		if saves == 20 { // A save on a busy machine may run out of time.
			t.Fatalf("%d packs are still cold", s.coldPacks())
		}
		s.root = s.save(im)
	}
	s.expectWhole(im)
	s.root = s.sleep(im)
	im = s.open(alice, s.root)
	defer im.Close()
	s.expectWhole(im)
}

func failCold(err error) func(context.Context, string, actor.PackID) error {
	return func(_ context.Context, _ string, id actor.PackID) error {
		if id.IsCold() {
			return err
		}
		return nil
	}
}

func TestAnActorIsSavedWhileItsBucketIsAway(t *testing.T) {
	s := newSleeper(t, 2048)
	s.must(s.tryMove(actor.InBucket))
	s.must(s.FetchCold(t.Context(), alice, s.root))
	s.reader.WaitForCacheWrites()
	s.st.setHook(failCold(errInjected))
	im := s.open(alice, s.root)
	copy(s.disk[100*pageSize:], noise(newRand(3), 1))
	s.write(im.Disk, 100, s.disk[100*pageSize:][:pageSize])
	s.root = s.sleep(im)
	if s.coldPacks() == 0 {
		t.Fatal("no pack was left behind")
	}
	s.st.setHook(nil)
	s.must(s.tryMove(actor.InBucket))
	im = s.open(alice, s.root)
	defer im.Close()
	s.expectWhole(im)
}

func TestAForkLeavesTheColdPacksThatItShares(t *testing.T) {
	s := newSleeper(t, 256)
	s.must(s.tryMove(actor.InBucket))
	im := s.open(bob, s.root)
	defer im.Close()
	cut := im.Cut()
	saved, err := cut.Save(t.Context(), 1)
	s.must(err)
	_, shared := s.st.held(alice)
	_, own := s.st.held(bob)
	if ownCold, allCold := cut.ColdSize(); ownCold != 0 || allCold != shared || own > shared/10 || len(saved.Dropped) > 0 {
		t.Errorf("it stored %d, names %d of %d cold bytes, owns %d of them, and dropped %v", own, allCold, shared, ownCold, saved.Dropped)
	}
}

func TestAColdPackThatSeemsLostIsWaitedFor(t *testing.T) {
	s := newSleeper(t, 256)
	s.must(s.tryMove(actor.InBucket))
	for _, answer := range []error{store.ErrNotFound, actor.ErrDamaged} {
		var calls atomic.Int64
		s.st.setHook(func(_ context.Context, _ string, id actor.PackID) error {
			if id.IsCold() && calls.Add(1)%5 != 0 {
				return answer
			}
			return nil
		})
		im := s.open(alice, s.root)
		s.expect(im.Disk, 0, s.disk)
		im.Close()
		s.Drop(alice, true)
	}
}
