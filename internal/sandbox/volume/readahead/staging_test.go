package readahead

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Each round's chunk has a buffer that an earlier round has filled, as another actor's sweep would.
func TestAStagedChunkGivesOnlyWhatTheDeviceHasNow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	device := make([]byte, 3*chunkBlocks*blockSize)
	someBlocks := func(most int) (off, n int) {
		first := random.IntN(len(device) / blockSize)
		return first * blockSize, min(1+random.IntN(most), len(device)/blockSize-first) * blockSize
	}
	var s staging
	change := func(most int) {
		off, n := someBlocks(most)
		copy(device[off:], bytes.Repeat([]byte{byte(random.IntN(3))}, n)) // A third of these are discards.
		s.noteWrite(int64(off), int64(n))
	}
	answered := 0
	for round := range 50 {
		for range 20 {
			change(chunkBlocks / 2)
		}
		staged, done := s.open(chunkBlocks)
		var blocks []uint32
		for block := uint32(chunkBlocks); block < 2*chunkBlocks; block++ {
			if random.IntN(20) == 0 {
				continue
			}
			blocks = append(blocks, block)
			if data := device[block*blockSize:][:blockSize]; data[0] != 0 {
				_ = staged.put(block, data)
			}
		}
		change(chunkBlocks)
		staged.offer(blocks, new(Plan))
		for i := range 200 {
			if i%20 == 0 {
				change(16)
			}
			off, n := someBlocks(8)
			if got := make([]byte, n); s.readAt(got, int64(off)) {
				answered++
				if !bytes.Equal(got, device[off:][:n]) {
					t.Fatalf("in round %d, %d bytes at %d are wrong", round, n, off)
				}
			}
		}
		done()
	}
	if answered < 1000 {
		t.Errorf("only %d reads were answered", answered)
	}
}
