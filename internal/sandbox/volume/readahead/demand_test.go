package readahead

import (
	"math"
	"math/rand/v2"
	"testing"
)

// play has a guest read the chunks that next returns. Each is a miss unless it has been swept, which takes no time.
func play(t *testing.T, chunks, reads int, next func(i int) uint32) (misses, swept int) {
	counts := map[uint32]int{}
	for chunk := range uint32(chunks) {
		counts[chunk] = chunkBlocks
	}
	d := newDemand(counts)
	done := map[uint32]bool{}
	for i := range reads {
		chunk := next(i)
		if done[chunk] {
			continue
		}
		misses++
		d.miss(chunk)
		chosen, _ := d.choose(chunk, math.MaxInt)
		for _, chunk := range chosen {
			if done[chunk] {
				t.Fatalf("the chunk %d was chosen twice", chunk)
			}
			done[chunk] = true
		}
	}
	return misses, len(done)
}

func TestDemandFollowsWhatIsRead(t *testing.T) {
	const chunks, filesInChunk = 512, 40
	random := rand.New(rand.NewPCG(1, 2))
	anywhere := func(int) uint32 { return random.Uint32N(chunks) }
	inOrder := func(i int) uint32 { return uint32(i / filesInChunk) }
	for _, c := range []struct {
		name                  string
		reads                 int
		next                  func(int) uint32
		mostMisses, mostSwept int
	}{
		{"everything, in order", chunks * filesInChunk, inOrder, chunks, chunks},
		{"everything, at random", chunks * filesInChunk, anywhere, chunks, chunks},
		{"one folder", 24 * filesInChunk, inOrder, 48, 64},
		{"a few files", 100, anywhere, 100, 0},
	} {
		if misses, swept := play(t, chunks, c.reads, c.next); misses > c.mostMisses || swept > c.mostSwept {
			t.Errorf("%s: %d misses, and %d chunks swept", c.name, misses, swept)
		}
	}
}
