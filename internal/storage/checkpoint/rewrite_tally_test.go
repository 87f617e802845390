package checkpoint

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A version is a checkpoint, and what it should hold.
type version struct {
	root         actor.Root
	memory, disk []byte
}

// newYoungSleeper returns a sleeper that has been saved once.
func newYoungSleeper(t *testing.T, pages int) *sleeper {
	t.Parallel()
	rng := newRand(1)
	s := &sleeper{rig: newRig(t, 256*mib, 0), memory: prose(rng, pages), disk: noise(rng, pages)}
	im := s.open(alice, actor.Root{})
	s.write(im.Memory, 0, s.memory)
	s.write(im.Disk, 0, s.disk)
	s.saveAndKeep(im)
	return s
}

// saveAndKeep saves an image, and deletes nothing.
func (s *sleeper) saveAndKeep(im *Image) version {
	defer im.Close()
	saved, err := im.Cut().Save(s.Context(), s.fence)
	s.must(err)
	s.root = saved.Root
	return version{s.root, bytes.Clone(s.memory), bytes.Clone(s.disk)}
}

// keepOnly deletes the packs that none of some versions names, and opens a rewrite of those. The head comes first.
func (s *sleeper) keepOnly(versions []version) *Rewrite {
	var roots []actor.Root
	for _, v := range versions {
		roots = append(roots, v.root)
	}
	rewrite, err := OpenRewrite(s.Context(), s.st, s.st, testKey, roots[0], roots[1:]...)
	s.must(err)
	for id := range s.st.packs {
		if id.Owner == alice && !slices.Contains(rewrite.OwnPacks(), id) {
			delete(s.st.packs, id)
		}
	}
	return rewrite
}

func (s *sleeper) tally(rewrite *Rewrite) (sum PackUse) {
	uses, err := rewrite.Tally(s.Context())
	s.must(err)
	for _, use := range uses {
		sum = PackUse{sum.Size + use.Size, sum.Head + use.Head, sum.Fallbacks + use.Fallbacks}
	}
	if _, held := s.st.held(alice); held != sum.Size {
		s.Fatalf("the store holds %d bytes, and the tally has %d", held, sum.Size)
	}
	return sum
}

func TestATallyCountsWhatCheckpointsShareOnce(t *testing.T) {
	const changed = 100
	s := newYoungSleeper(t, 1000)
	alone := s.tally(s.openRewrite())
	versions := []version{{root: s.root}}
	for range 2 {
		im := s.open(alice, s.root)
		s.write(im.Disk, 500, noise(newRand(uint64(len(versions))+1), changed))
		versions = slices.Insert(versions, 0, s.saveAndKeep(im))
	}
	got := s.tally(s.keepOnly(versions))
	isNear := func(got, want int64) bool { return max(got-want, want-got) < changed*pageSize/10 }
	if !isNear(got.Head, alone.Head) || !isNear(got.Fallbacks, 2*changed*pageSize) || !isNear(got.Dead(), alone.Dead()) {
		t.Errorf("the head alone had %+v, and with two fallbacks that differ by %d bytes each it has %+v", alone, changed*pageSize, got)
	}
}

func TestTidyingKeepsEveryCheckpointWholeAndLeavesFewDeadBytes(t *testing.T) {
	const pages = 1500
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newYoungSleeper(t, pages)
			rng := newRand(seed + 2)
			var versions []version // The head comes first.
			tidied := 0
			for range 5 {
				for range 2 + rng.IntN(6) {
					im := s.open(alice, s.root)
					s.expect(im.Memory, 0, s.memory) // Its pages are then near enough to be patched.
					for range 100 + rng.IntN(200) {
						n := rng.IntN(1 + rng.IntN(pages))
						space, page := im.Memory, s.memory[n*pageSize:][:pageSize]
						switch rng.IntN(6) {
						case 0:
							clear(page)
						case 1:
							copy(page, prose(rng, 1))
						case 2:
							page[rng.IntN(pageSize)]++
						default:
							space, page = im.Disk, s.disk[n*pageSize:][:pageSize]
							copy(page, noise(rng, 1))
						}
						s.write(space, uint32(n), page)
					}
					if len(versions) == 3 { // Any of the three may be the one that goes.
						at := rng.IntN(3)
						versions = slices.Delete(versions, at, at+1)
					}
					versions = slices.Insert(versions, 0, s.saveAndKeep(im))
				}
				if s.tidy(versions) {
					tidied++
				}
				if use := s.tally(s.keepOnly(versions)); use.Dead() > use.Needed()/5 {
					t.Fatalf("the packs are left with %+v", use)
				}
				if s.tidy(versions) {
					t.Fatal("it was tidied twice in a row")
				}
			}
			if tidied == 0 {
				t.Error("the history never needed tidying")
			}
		})
	}
}

// tidy gives the versions new roots, if that is worth it, and checks all their bytes.
func (s *sleeper) tidy(versions []version) bool {
	rewrite := s.keepOnly(versions)
	isWorthIt, err := rewrite.ChooseDirtiest(s.Context(), rewrite.OwnPacks())
	s.must(err)
	if !isWorthIt {
		return false
	}
	_, before := s.st.held(alice)
	done, err := rewrite.Run(s.Context(), actor.PackID{Owner: alice, Fence: s.fence + 1})
	s.must(err)
	s.fence += 2
	s.collect(done.Saved)
	s.Drop(alice, true)
	s.root = done.Root
	if _, after := s.st.held(alice); before-after != done.Freed {
		s.Fatalf("the store held %d bytes and holds %d, but %d are said to be freed", before, after, done.Freed)
	}
	for i, root := range append([]actor.Root{done.Root}, done.Fallbacks...) {
		versions[i].root = root
		s.must(Verify(s.Context(), s.st, testKey, root))
		im := s.open(alice, root)
		s.expect(im.Memory, 0, versions[i].memory)
		s.expect(im.Disk, 0, versions[i].disk)
		im.Close()
	}
	return true
}
