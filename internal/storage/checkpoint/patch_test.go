package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
)

// nudged returns a copy of some pages, with one byte of each changed.
func nudged(rng *rand.Rand, pages []byte) []byte {
	pages = bytes.Clone(pages)
	for at := 0; at < len(pages); at += pageSize {
		pages[at+rng.IntN(pageSize)]++
	}
	return pages
}

// A patchedActor has its bases in one pack, and all else in another.
type patchedActor struct {
	*rig
	im         *Image
	memory     []byte
	base, head actor.Root
}

func newPatchedActor(t *testing.T) *patchedActor {
	t.Parallel()
	rng := newRand(1)
	a := &patchedActor{rig: newRig(t, 64*mib, 0), memory: prose(rng, 256)}
	a.im = a.open(alice, actor.Root{})
	a.write(a.im.Memory, 0, a.memory)
	a.base = a.save(a.im)
	a.memory = nudged(rng, a.memory)
	a.write(a.im.Memory, 0, a.memory)
	a.head = a.save(a.im)
	return a
}

func (a *patchedActor) wakeFromStore() {
	a.im.Close()
	a.Drop(alice, true)
	a.im = a.open(alice, a.head)
	<-a.im.prefetched
}

func TestAFewChangedWordsCostFarLessThanTheirPages(t *testing.T) {
	a := newPatchedActor(t)
	whole, patches := len(a.st.packs[a.base.Pack]), len(a.st.packs[a.head.Pack])
	if patches > whole/20 {
		t.Errorf("the pages took %d bytes, and a byte of each took %d", whole, patches)
	}
	a.wakeFromStore()
	a.expect(a.im.Memory, 0, a.memory)
}

func TestAFaultReadsABaseAndItsPatchAtOnce(t *testing.T) {
	a := newPatchedActor(t)
	for seed := range uint64(2) {
		a.memory = nudged(newRand(seed), a.memory)
		a.write(a.im.Memory, 0, a.memory)
		a.head = a.save(a.im)
	}
	a.wakeFromStore()
	var both sync.WaitGroup
	both.Add(2) // A third read would panic.
	a.st.setHook(func(context.Context, string, actor.PackID) error {
		both.Done()
		both.Wait()
		return nil
	})
	a.expect(a.im.Memory, 0, a.memory[:pageSize])
}

func TestABaseIsNeverGivenWithoutItsPatch(t *testing.T) {
	a := newPatchedActor(t)
	a.wakeFromStore()
	loc, _ := a.im.parent.index.Get(index.Patches, 100)
	a.st.packs[a.head.Pack][loc.Offset+5]++
	err := a.im.Memory.Load(t.Context(), pageRange(0, 256), func(first uint32, data []byte) error {
		if !bytes.Equal(data, a.memory[first*pageSize:][:len(data)]) {
			t.Errorf("the run at page %d is wrong", first)
		}
		return nil
	})
	if !errors.Is(err, actor.ErrMemoryDamaged) {
		t.Fatalf("got %v, want ErrMemoryDamaged", err)
	}

	a.must(a.im.ForgetMemory())
	a.must(Verify(t.Context(), a.st, testKey, a.save(a.im)))
}

func TestAPageWhoseBaseCannotBeReadIsStoredWhole(t *testing.T) {
	a := newPatchedActor(t)
	a.Drop(alice, true)
	a.reader.Local = func(actor.PackID) bool { return true }
	clear(a.st.packs[a.base.Pack])
	a.memory = nudged(newRand(2), a.memory)
	a.write(a.im.Memory, 0, a.memory)
	a.head = a.save(a.im)
	a.wakeFromStore()
	a.expect(a.im.Memory, 0, a.memory)
}

// The guest never wakes from packs, so no working set says which pages belong together.
func TestTheBasesOfPagesThatKeepChangingAreGathered(t *testing.T) {
	t.Parallel()
	const pages, stride = 16384, 128
	rng := newRand(1)
	a := &patchedActor{rig: newRig(t, 256*mib, 0), memory: prose(rng, pages)}
	a.reader.Local = func(actor.PackID) bool { return true }
	a.im = a.open(alice, actor.Root{})
	a.write(a.im.Memory, 0, a.memory)
	a.save(a.im)
	var hot []uint32
	for n := uint32(0); n < pages; n += stride {
		hot = append(hot, n)
	}
	for range 2 * layoutEvery {
		for _, n := range hot {
			page := a.memory[n*pageSize:][:pageSize]
			copy(page, nudged(rng, page))
			a.must(a.im.Memory.WriteAt(page, int64(n)*pageSize))
		}
		a.head = a.save(a.im)
	}

	a.wakeFromStore()
	before := a.reader.Requests.Load()
	a.must(a.im.Memory.Load(t.Context(), hot, func(uint32, []byte) error { return nil }))
	if reads := a.reader.Requests.Load() - before; reads > 4 {
		t.Errorf("the %d pages that keep changing took %d reads", len(hot), reads)
	}
	if patched := a.im.parent.index.Count(index.Patches); patched != len(hot) {
		t.Errorf("%d pages have patches, want %d", patched, len(hot))
	}
	a.expect(a.im.Memory, 0, a.memory)
}
