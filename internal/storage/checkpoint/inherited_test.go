package checkpoint

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// A relative is an actor, and what its memory holds.
type relative struct {
	im     *Image
	root   actor.Root
	memory map[uint32][]byte
}

func (r *rig) readInherited(in *Inherited) (map[uint32][]byte, error) {
	var mu sync.Mutex
	pages := map[uint32][]byte{}
	return pages, in.Read(r.Context(), func(first uint32, data []byte) error {
		mu.Lock()
		defer mu.Unlock()
		for i := range len(data) / pageSize {
			pages[first+uint32(i)] = bytes.Clone(data[i*pageSize:][:pageSize])
		}
		return nil
	})
}

// Siblings change the same few pages in the same ways, so that their frames lie at the same offsets of packs with the same serials.
func TestPagesThatCountAsTheSameInTwoActorsHaveTheSameBytes(t *testing.T) {
	const size = pageset.Group + 100
	for seed := range uint64(4) {
		r := newRig(t, 64*mib, 64*mib)
		rng := newRand(seed)
		save := func(a *relative) { // Nothing is collected, as if every checkpoint were pinned.
			cut := a.im.Cut()
			saved, err := cut.Save(r.Context(), 1)
			r.must(err)
			cut.Committed()
			a.root = saved.Root
		}
		firstWriter := map[string]*relative{}
		write := func(a *relative, n uint32, data []byte) {
			r.write(a.im.Memory, n, data)
			a.memory[n] = data
			firstWriter[string(data)] = cmp.Or(firstWriter[string(data)], a)
		}
		source := &relative{im: r.open(alice, actor.Root{}), memory: map[uint32][]byte{}}
		for n := range uint32(size) {
			write(source, n, prose(rng, 1))
		}
		save(source)
		family := []*relative{source}
		patches, shared := 0, 0
		for step := range 40 {
			a := family[rng.IntN(len(family))]
			if step < 2 || rng.IntN(5) == 0 {
				im := r.open(actor.UID{9, byte(step)}, a.root)
				family = append(family, &relative{im, a.root, maps.Clone(a.memory)})
				continue
			}
			first := uint32(rng.IntN(2)*pageset.Group + 8*rng.IntN(2))
			how := rng.IntN(4)
			for n := first; n < first+12; n++ {
				switch data := bytes.Clone(a.memory[n]); how {
				case 0:
					write(a, n, noise(rng, 1))
				case 1:
					write(a, n, make([]byte, pageSize))
				default: // This is stored as a patch.
					data[8] ^= byte(1 + rng.IntN(255))
					write(a, n, data)
				}
			}
			save(a)
			patches += len(a.im.parent.index.Branches[index.Patches])

			lender := family[rng.IntN(len(family))]
			in, err := lender.im.InheritedMemory(r.Context())
			r.must(err)
			lent, err := r.readInherited(in)
			r.must(err)
			for n, data := range lent {
				if !bytes.Equal(data, lender.memory[n]) {
					t.Fatalf("seed %d, step %d: page %d is wrong", seed, step, n)
				}
				// A page that is changed back loses its patch, and so is the ancestor's page again.
				if firstWriter[string(data)] == lender {
					t.Fatalf("seed %d, step %d: page %d is the actor's own", seed, step, n)
				}
			}
			for _, b := range family {
				cold := r.open(b.im.parent.owner, b.root) // It has read no leaves.
				same, err := in.SameMemory(r.Context(), cold)
				r.must(err)
				cold.Close()
				shared += same.Len()
				for block, word := range same.Words() {
					for i := range uint32(64) {
						if n := block*64 + i; word>>i&1 != 0 && !bytes.Equal(lent[n], b.memory[n]) {
							t.Fatalf("seed %d, step %d: page %d counts as the same, and is not", seed, step, n)
						}
					}
				}
			}
		}
		if patches == 0 || shared < 40*size {
			t.Errorf("seed %d had %d patches and %d pages that were the same, which shows too little", seed, patches, shared)
		}
	}
}

func TestInheritedMemoryIsReadWholeOrNotAtAll(t *testing.T) {
	r := newRig(t, 0, 64*mib)
	source := r.open(alice, actor.Root{})
	r.write(source.Memory, 0, noise(newRand(1), 3000))
	fork := r.open(bob, r.sleep(source))
	in, err := fork.InheritedMemory(r.Context())
	r.must(err)
	r.st.setHook(func(_ context.Context, _ string, id actor.PackID) error {
		if id.N == 1 {
			return errInjected
		}
		return nil
	})
	if _, err := r.readInherited(in); err == nil {
		t.Error("the read succeeded with a pack missing")
	}
	r.st.setHook(nil)
	fork.Close()
	if pages, err := r.readInherited(in); err != nil || len(pages) != 3000 {
		t.Errorf("after its actor was closed, %d pages were read: %v", len(pages), err)
	}
}
