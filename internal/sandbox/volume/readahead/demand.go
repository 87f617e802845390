package readahead

import (
	"maps"
	"math"
	"slices"
)

// journal/file-sweeps.md has the figures behind these.
const (
	// chunkBlocks is how many blocks are swept at a time.
	chunkBlocks = 2 << 20 / blockSize
	// blocksPerMiss is what one miss pays for. To sweep that many takes about three times as long as the miss did.
	blocksPerMiss = 3 << 20 / blockSize
	// busyBlocksPerMiss is that while processors are short. A sweep uses several at once, so it costs more of them than it takes time.
	busyBlocksPerMiss = blocksPerMiss / 4
	// regionMisses is how many misses a region needs beyond those that pay for it. A few may fall together by chance.
	regionMisses = 3
	// The smallest regions have four chunks, and each level's are twice as large as the last's. The largest has any image.
	firstLevel = 2
	levels     = 24
)

// A region is the 1<<level chunks whose numbers begin with the bits of number.
type region struct{ level, number uint32 }

func (r region) has(chunk uint32) bool { return chunk>>r.level == r.number }

// demand decides what to sweep. Nothing shows which files a guest will read next, or even its hits in the page cache.
// So it sweeps a region once the misses there have cost a third of what the rest of that region would. A guest that reads one folder
// pays for little more than that folder, and one that reads everything, in any order, waits for about one miss in each blocksPerMiss.
type demand struct {
	unswept map[uint32]int // unswept counts the blocks of each chunk that has not been chosen.
	blocks  map[region]int // blocks has the sums of unswept.
	misses  map[region]int
	perMiss int // perMiss is the blocks that one miss pays for.
}

// newDemand takes over a count of the blocks in each chunk. busy says that processors are short.
func newDemand(chunks map[uint32]int, busy bool) *demand {
	d := &demand{unswept: chunks, blocks: map[region]int{}, misses: map[region]int{}, perMiss: blocksPerMiss}
	if busy {
		d.perMiss = busyBlocksPerMiss
	}
	for chunk, count := range chunks {
		addToRegions(d.blocks, chunk, count)
	}
	return d
}

func addToRegions(sums map[region]int, chunk uint32, n int) {
	for level := uint32(firstLevel); level < levels; level++ {
		sums[region{level, chunk >> level}] += n
	}
}

// miss counts a miss in a chunk.
func (d *demand) miss(chunk uint32) { addToRegions(d.misses, chunk, 1) }

// payForAll counts a miss in a chunk as enough for every region around it.
func (d *demand) payForAll(chunk uint32) { addToRegions(d.misses, chunk, math.MaxInt32) }

// choose returns the rest of the largest region around a chunk that has been paid for, and has at most room blocks left.
// It also returns their number of blocks. It never returns a chunk twice.
func (d *demand) choose(chunk uint32, room int) (chunks []uint32, blocks int) {
	var best region
	for level := uint32(firstLevel); level < levels; level++ {
		r := region{level, chunk >> level}
		if left := d.blocks[r]; left > blocks && left <= min(room, (d.misses[r]-regionMisses)*d.perMiss) {
			best = r
			blocks = left
		}
	}
	if blocks == 0 {
		return nil, 0
	}
	maps.DeleteFunc(d.unswept, func(chunk uint32, count int) bool {
		if best.has(chunk) {
			chunks = append(chunks, chunk)
			addToRegions(d.blocks, chunk, -count)
		}
		return best.has(chunk)
	})
	slices.Sort(chunks)
	return chunks, blocks
}
