package checkpoint

import (
	"bytes"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestARewriteKeepsFallbacksAndStoresTheirCommonPagesOnce(t *testing.T) {
	const pages, changed = 2000, 100
	for name, to := range map[string]actor.CoolingStage{"compaction": actor.Compacted, "bucket": actor.InBucket} {
		t.Run(name, func(t *testing.T) {
			s := newSleeper(t, pages)
			rng := newRand(2)
			var roots []actor.Root // The newest comes first.
			var memories, disks [][]byte
			work := func() {
				im := s.open(alice, s.root)
				defer im.Close()
				copy(s.disk, noise(rng, changed))
				s.write(im.Disk, 0, s.disk[:changed*pageSize])
				for _, n := range s.hot[:len(s.hot)/2] {
					s.memory[n*pageSize+16]++
					s.write(im.Memory, n, s.memory[n*pageSize:][:pageSize])
				}
				saved, err := im.Cut().Save(t.Context(), s.fence)
				s.must(err)
				s.root = saved.Root
				roots = slices.Insert(roots[:min(2, len(roots))], 0, s.root)
				memories = slices.Insert(memories, 0, bytes.Clone(s.memory))
				disks = slices.Insert(disks, 0, bytes.Clone(s.disk))
			}
			alone := s.openRewrite().Live()
			work()
			work()
			for range 3 { // From the second on, the head has come back from the bucket, and so shares no frame with its fallbacks.
				work()
				rewrite, err := OpenRewrite(t.Context(), s.st, s.st, testKey, roots[0], roots[1:]...)
				s.must(err)
				rewrite.Choose(rewrite.OwnPacks(), to)
				s.fence++
				first := actor.PackID{Owner: alice, Fence: s.fence}
				if to == actor.InBucket {
					first.N = actor.FirstColdPack
				}
				for id := range s.st.packs {
					if id.Owner == alice && !slices.Contains(rewrite.OwnPacks(), id) {
						delete(s.st.packs, id)
					}
				}
				done, err := rewrite.Run(t.Context(), first)
				s.must(err)
				s.collect(done.Saved)
				s.Drop(alice, true)
				s.root = done.Root
				roots = append([]actor.Root{done.Root}, done.Fallbacks...)
				for i, root := range roots {
					s.must(Verify(t.Context(), s.st, testKey, root))
					im := s.open(alice, root)
					s.expect(im.Memory, 0, memories[i])
					s.expect(im.Disk, 0, disks[i])
					im.Close()
				}
				differences := int64(2 * (changed + len(s.hot)/2) * pageSize)
				if _, held := s.st.held(alice); held > (alone+differences)*105/100 {
					t.Fatalf("the store holds %d bytes, for a head of %d and differences of %d", held, alone, differences)
				}
			}
		})
	}
}
