package readahead

import (
	"math"
	"math/rand/v2"
	"testing"
)

// play has a guest read the chunks that next returns. Each is a miss unless it has been swept, which takes no time.
func play(t *testing.T, chunks, reads int, busy bool, next func(i int) uint32) (misses, swept int) {
	counts := map[uint32]int{}
	for chunk := range uint32(chunks) {
		counts[chunk] = chunkBlocks
	}
	d := newDemand(counts, busy)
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
		if misses, swept := play(t, chunks, c.reads, false, c.next); misses > c.mostMisses || swept > c.mostSwept {
			t.Errorf("%s: %d misses, and %d chunks swept", c.name, misses, swept)
		}
	}
}

func TestBusyProcessorsSweepOnlyForAGuestThatReadsMuch(t *testing.T) {
	const chunks, files = 512, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	anywhere := func(int) uint32 { return random.Uint32N(chunks) }
	if _, swept := play(t, chunks, 600, true, anywhere); swept > chunks/10 {
		t.Errorf("600 files had %d chunks of %d swept", swept, chunks)
	}
	if misses, _ := play(t, chunks, files, true, anywhere); misses > files/10 {
		t.Errorf("all the files had %d misses", misses)
	}
}
