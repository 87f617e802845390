package pager

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/pagesum"
)

const (
	pageSize = actor.PageSize
	// blockPages is 64, so that a set of a block's pages is one word.
	blockPages = 64
	// maxPages is 1 TiB. The memory file is sparse, and may be far longer than the guest's limit.
	maxPages = 1 << 28
	// leafBlocks is how many blocks one leaf of a table has places for. They cover 16 MiB.
	leafBlocks = 64
)

// A digest tells whether a page has changed, without keeping a copy. The zero digest matches nothing.
type digest [2]uint64

func digestOf(page []byte) digest { return pagesum.Of(page) }

// A block is what the pager knows of 64 neighbouring pages. Each word is a set of those pages, with a bit for each.
// Throughout this package, a uint64 that is called a set has this form, and n is the number of a block.
type block struct {
	stored    uint64 // Memory may hold something other than zeros for these pages.
	restored  uint64 // These were stored at the restore, or have been lowered since.
	absent    uint64 // These are yet to be written to the memory file.
	loading   uint64 // Exactly one load is fetching each of these. The bit stays set until that load has ended.
	streaming uint64 // A stream from Memory is fetching these, and perhaps a fault too. The bit stays set until that stream has ended.
	writing   uint64 // These are absent, and an install is writing them. Only that install may make them present.
	inImage   uint64 // These are absent, and the image has them.
	pristine  uint64 // These have been absent ever since the restore, and no install has begun to write them.
	lent      uint64 // These are pristine, and a loan has them, or soon will.
	used      uint64 // These are known to have been used, whatever the cold bitmap says.
	kept      uint64 // The last lowering left these in RAM, because the guest keeps using them and not their neighbours.

	faulted uint64 // These were loaded for a fault.
	probes  uint64 // Each of these was loaded alone, to see whether the guest goes on to a neighbour.

	// sums describes what Memory holds of the stored pages that have ever been present.
	sums digests
}

// digests has a digest for some of a block's pages. It takes memory only for those, since a guest may use one page of each block.
type digests struct {
	set  uint64
	list []digest // list has one for each page of set, in order.
}

// position counts the pages before i that have a digest.
func (d *digests) position(i int) int { return bits.OnesCount64(d.set & (1<<i - 1)) }

// get returns the digest of page i, or the zero digest if it has none.
func (d *digests) get(i int) digest {
	if d.set>>i&1 == 0 {
		return digest{}
	}
	return d.list[d.position(i)]
}

// copyTo fills sums with the digests of the pages from first on.
func (d *digests) copyTo(sums []digest, first int) {
	for i := range sums {
		sums[i] = d.get(first + i)
	}
}

func (d *digests) put(i int, sum digest) {
	if d.set>>i&1 != 0 {
		d.list[d.position(i)] = sum
		return
	}
	d.list = slices.Insert(d.list, d.position(i), sum)
	d.set |= 1 << i
}

// reserve gives the zero digest to those of a set of pages that have none. They can then be put in any order, and no other moves.
func (d *digests) reserve(set uint64) {
	if set&^d.set == 0 {
		return
	}
	old := *d
	d.set |= set
	d.list = make([]digest, bits.OnesCount64(d.set))
	for lo, hi := range runs(old.set) {
		copy(d.list[d.position(lo):], old.list[old.position(lo):][:hi-lo])
	}
}

// keepOnly forgets the digests of the pages that are not in a set.
func (d *digests) keepOnly(set uint64) {
	if d.set&^set == 0 {
		return
	}
	var kept digests
	for lo, hi := range runs(d.set & set) {
		for i := lo; i < hi; i++ {
			kept.put(i, d.get(i))
		}
	}
	*d = kept
}

// table is a sparse array of blocks.
type table []*[leafBlocks]*block

// at returns block n, and makes it if need be.
func (t *table) at(n uint32) *block {
	leaf := int(n / leafBlocks)
	if leaf >= len(*t) {
		*t = append(*t, make(table, leaf+1-len(*t))...)
	}
	if (*t)[leaf] == nil {
		(*t)[leaf] = new([leafBlocks]*block)
	}
	slot := &(*t)[leaf][n%leafBlocks]
	if *slot == nil {
		*slot = new(block)
	}
	return *slot
}

// prune forgets what is no longer stored, so that a sandbox cannot grow the table by moving its pages about.
func (t *table) prune() {
	for i, leaf := range *t {
		if leaf == nil {
			continue
		}
		for n, b := range leaf {
			switch {
			case b == nil:
			case b.stored|b.restored == 0:
				leaf[n] = nil
			default: // Even with nothing stored the block is kept, since a load may still come for what was restored.
				b.sums.keepOnly(b.stored)
			}
		}
		if *leaf == [leafBlocks]*block{} {
			(*t)[i] = nil
		}
	}
}

// find returns block n, or nil.
func (t table) find(n uint32) *block {
	if leaf := int(n / leafBlocks); leaf < len(t) && t[leaf] != nil {
		return t[leaf][n%leafBlocks]
	}
	return nil
}

// within yields, in order, the blocks that exist in the pages [start, end), by number.
func (t table) within(start, end uint32) iter.Seq2[uint32, *block] {
	return func(yield func(uint32, *block) bool) {
		for n := start / blockPages; n*blockPages < end && int(n/leafBlocks) < len(t); n++ {
			if leaf := t[n/leafBlocks]; leaf == nil {
				n |= leafBlocks - 1 // Skip the rest of this leaf.
			} else if b := leaf[n%leafBlocks]; b != nil && !yield(n, b) {
				return
			}
		}
	}
}

func (t table) all() iter.Seq2[uint32, *block] { return t.within(0, maxPages) }

// mask returns the pages of block n that are in [start, end).
func mask(n, start, end uint32) uint64 {
	base := n * blockPages
	lo := min(max(start, base)-base, blockPages)
	hi := min(max(end, base)-base, blockPages)
	return (1<<hi - 1) &^ (1<<lo - 1)
}

// runs yields the start and the end of each run of ones.
func runs(word uint64) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for word != 0 {
			start := bits.TrailingZeros64(word)
			end := start + bits.TrailingZeros64(^(word >> start))
			if !yield(start, end) {
				return
			}
			word &^= 1<<end - 1
		}
	}
}

// appendPages appends the numbers of a set of block n's pages.
func appendPages(pages []uint32, n uint32, set uint64) []uint32 {
	for ; set != 0; set &= set - 1 {
		pages = append(pages, n*blockPages+uint32(bits.TrailingZeros64(set)))
	}
	return pages
}

// setsOf yields the number of each block that has some of the sorted pages, and the set of those.
func setsOf(pages []uint32) iter.Seq2[uint32, uint64] {
	return func(yield func(n uint32, set uint64) bool) {
		var set uint64
		for i, page := range pages {
			set |= 1 << (page % blockPages)
			if i+1 == len(pages) || pages[i+1]/blockPages != page/blockPages {
				if !yield(page/blockPages, set) {
					return
				}
				set = 0
			}
		}
	}
}

// span is the pages [start, end).
type span struct{ start, end uint32 }

// appendSpans appends a set of block n's pages, and joins spans that meet.
func appendSpans(spans []span, n uint32, set uint64) []span {
	for lo, hi := range runs(set) {
		s := span{n*blockPages + uint32(lo), n*blockPages + uint32(hi)}
		if last := len(spans) - 1; last >= 0 && spans[last].end == s.start {
			spans[last].end = s.end
		} else {
			spans = append(spans, s)
		}
	}
	return spans
}

// encode returns the page map, which lists the stored pages. It has two uvarints for each span: the span's length, and
// its distance from the end of the span before it.
func (t table) encode() (pageMap []byte) {
	var spans []span
	for n, b := range t.all() {
		spans = appendSpans(spans, n, b.stored)
	}
	var last uint32
	for _, s := range spans {
		pageMap = binary.AppendUvarint(pageMap, uint64(s.end-s.start))
		pageMap = binary.AppendUvarint(pageMap, uint64(s.start-last))
		last = s.end
	}
	return pageMap
}

// decode returns a table in which every stored page is absent.
func decode(pageMap []byte) (t table, err error) {
	in := bytes.NewReader(pageMap)
	var end uint64
	for in.Len() > 0 {
		count, countErr := binary.ReadUvarint(in)
		gap, gapErr := binary.ReadUvarint(in)
		inRange := gap <= maxPages && count <= maxPages && end+gap+count <= maxPages
		if countErr != nil || gapErr != nil || !inRange {
			return nil, errors.New("malformed page map")
		}
		start := end + gap
		end = start + count
		for n := uint32(start / blockPages); uint64(n)*blockPages < end; n++ {
			b := t.at(n)
			b.stored |= mask(n, uint32(start), uint32(end))
			b.restored = b.stored
			b.absent = b.stored
			b.pristine = b.stored
		}
	}
	return t, nil
}

// These pick one of a block's sets, for table.has.
func absent(b *block) uint64  { return b.absent }
func inImage(b *block) uint64 { return b.inImage }
func lent(b *block) uint64    { return b.lent }
func notLent(b *block) uint64 { return b.absent &^ b.lent }
func faulted(b *block) uint64 { return b.faulted }
func probed(b *block) uint64  { return b.probes }

// has reports whether a page is in one of its block's sets.
func (t table) has(page uint32, set func(*block) uint64) bool {
	b := t.find(page / blockPages)
	return b != nil && set(b)>>(page%blockPages)&1 != 0
}
