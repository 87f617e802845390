package checkpoint

import (
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
)

func TestForgettingMemoryNeedsNoneOfIt(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"nothing", "pages", "pages and leaves"} {
		r, rng := newRig(t, 0, 0), newRand(7)
		files, unsaved := noise(rng, 600), noise(rng, 4)
		im := r.open(alice, actor.Root{})
		r.write(im.Disk, 0, files)
		r.write(im.Memory, 0, noise(rng, 3000))
		im.SetKernel(noise(rng, 100), "old")
		im.Ledger.Add(actor.Entry{Key: keyOf(1), Seq: 1})
		root := r.sleep(im)

		s, err := openUncached(t.Context(), r.st, testKey, root)
		r.must(err)
		spoil := func(p index.Place) {
			ref, err := s.index.Ref(p)
			r.must(err)
			clear(r.st.packs[ref.Pack][ref.Offset:][:ref.Length])
		}
		for _, space := range []index.Space{index.Memory, index.Kernel} {
			r.must(s.readLeaves(t.Context(), s.index.Branches[space]))
			for _, b := range s.index.Branches[space] {
				for _, loc := range b.Leaf().All() {
					if damage != "nothing" {
						spoil(loc.Place)
					}
				}
				if damage == "pages and leaves" {
					spoil(b.Place)
				}
			}
		}
		if err := Verify(t.Context(), r.st, testKey, root); errors.Is(err, actor.ErrDamaged) != (damage != "nothing") {
			t.Fatalf("with %s damaged, Verify says %v", damage, err)
		}

		// The first save fails, so that the forgetting has to carry over to the next.
		im = r.open(alice, root)
		r.write(im.Memory, 5000, unsaved)
		r.write(im.Disk, 600, unsaved)
		r.must(im.ForgetMemory())
		r.st.setHook(failing("put"))
		if _, err := im.Cut().Save(t.Context(), r.fence); !errors.Is(err, errInjected) {
			t.Fatalf("with %s damaged, a save to a failing store gave %v", damage, err)
		}
		r.st.setHook(nil)
		root = r.sleep(im)

		r.must(Verify(t.Context(), r.st, testKey, root))
		im = r.open(alice, root)
		r.expect(im.Disk, 0, append(files, unsaved...))
		im.Memory.Extents(func(first, count uint32) { t.Errorf("%d pages of memory are left at %d", count, first) })
		state, build, err := im.Kernel(t.Context())
		if len(state) > 0 || build != "" || err != nil {
			t.Errorf("%d bytes of kernel state are left, of build %q: %v", len(state), build, err)
		}
		if _, spent, err := im.Ledger.Lookup(t.Context(), keyOf(1)); !spent {
			t.Errorf("a request id was forgotten: %v", err)
		}
		im.Close()
		if _, size := r.st.held(alice); size > 2*int64(len(files)) {
			t.Errorf("with %s damaged, the store keeps %d bytes for %d of files", damage, size, len(files))
		}
	}
}
