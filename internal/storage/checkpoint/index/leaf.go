package index

import (
	"iter"
	"sort"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
	"github.com/torpor-dev/torpor/internal/support/varint"
)

// Place locates a frame in one of the index's packs.
type Place struct{ Serial, Offset, Length uint32 }

// Loc locates a page. Its frame holds Pages pages, and this one has the index Slot among them. The zero Loc is a page of
// zeros.
type Loc struct {
	Place
	Slot, Pages uint8
}

// IsZero reports whether the page is all zeros, and so is not stored.
func (l Loc) IsZero() bool { return l.Pages == 0 }

// Weight is the page's share of its frame's bytes.
func (l Loc) Weight() int64 { return (int64(l.Length) + int64(l.Pages) - 1) / int64(l.Pages) }

// After returns the location of the page that is n further on in a run.
func (l Loc) After(n uint32) Loc {
	if l.Pages == 1 {
		l.Offset += n * l.Length
	} else {
		l.Slot += uint8(n)
	}
	return l
}

// A run is consecutive pages that lie in consecutive slots of one frame, or in
// consecutive one-page frames of one length.
type run struct {
	first, count uint32
	loc          Loc
}

// end returns the offset just past the run's last frame.
func (r run) end() uint32 { return r.loc.After(r.count-1).Offset + r.loc.Length }

// Leaf maps the pages of one group. It never changes.
type Leaf struct{ runs []run }

// newLeaf makes a leaf of pages that come in order.
func newLeaf(locs iter.Seq2[uint32, Loc]) *Leaf {
	var runs []run
	for i, loc := range locs {
		if loc.IsZero() {
			continue
		}
		if len(runs) > 0 {
			last := &runs[len(runs)-1]
			if last.first+last.count == i && last.loc.After(last.count) == loc {
				last.count++
				continue
			}
		}
		runs = append(runs, run{i, 1, loc})
	}
	return &Leaf{runs}
}

// Get locates page i of the group.
func (l *Leaf) Get(i uint32) Loc {
	n := sort.Search(len(l.runs), func(n int) bool { return l.runs[n].first+l.runs[n].count > i })
	if n == len(l.runs) || l.runs[n].first > i {
		return Loc{}
	}
	return l.runs[n].loc.After(i - l.runs[n].first)
}

// Runs calls fn, in order, with each run: its first page in the group, its length, and where that page is.
func (l *Leaf) Runs(fn func(first, count uint32, loc Loc)) {
	for _, r := range l.runs {
		fn(r.first, r.count, r.loc)
	}
}

// All yields the stored pages of the group, in order.
func (l *Leaf) All() iter.Seq2[uint32, Loc] {
	return l.In(func(uint32) bool { return true })
}

// In is All for the pages in the packs whose serials pass a test.
func (l *Leaf) In(test func(serial uint32) bool) iter.Seq2[uint32, Loc] {
	// In is like All, but yields only the pages in the packs whose serials pass a test.
	return func(yield func(uint32, Loc) bool) {
		for _, r := range l.runs {
			if !test(r.loc.Serial) {
				continue
			}
			for n := range r.count {
				if !yield(r.first+n, r.loc.After(n)) {
					return
				}
			}
		}
	}
}

// summary returns the Pages and Packs of the leaf's Branch.
func (l *Leaf) summary() (pages pageset.Bits, packs Filter) {
	for _, r := range l.runs {
		if r.count == 1 {
			pages.Add(r.first)
		} else {
			pages = pages.Or(pageset.Range(r.first, r.first+r.count))
		}
		packs.Add(r.loc.Serial)
	}
	return pages, packs
}

// encode writes the count of runs and then, for each: the gap before it, its
// count, and its first page's serial, offset, length, and (Pages-1)*16+Slot.
// Serial and offset are differences from the end of the run before.
func (l *Leaf) encode() []byte {
	w := make(varint.Writer, 0, 8*len(l.runs)+2)
	w.Len(len(l.runs))
	var page, serial, offset uint32
	for _, r := range l.runs {
		w.Uint32(r.first - page)
		w.Uint32(r.count)
		w.Delta(serial, r.loc.Serial)
		w.Delta(offset, r.loc.Offset)
		w.Uint32(r.loc.Length)
		w.Uint(uint64(r.loc.Pages-1)*pack.FramePages + uint64(r.loc.Slot))
		page = r.first + r.count
		serial = r.loc.Serial
		offset = r.end()
	}
	return w
}

func decodeLeaf(data []byte) (*Leaf, error) {
	in := varint.NewReader(data)
	l := &Leaf{make([]run, in.Uint(pageset.Group))}
	var page, serial, offset uint32
	for i := range l.runs {
		r := &l.runs[i]
		r.first = page + uint32(in.Uint(pageset.Group))
		r.count = uint32(in.Uint(pageset.Group))
		r.loc.Serial = in.Delta(serial)
		r.loc.Offset = in.Delta(offset)
		r.loc.Length = uint32(in.Uint(maxFrame))
		slots := uint8(in.Uint(255))
		r.loc.Slot = slots % pack.FramePages
		r.loc.Pages = slots/pack.FramePages + 1
		in.Require(r.count > 0 && r.first+r.count <= pageset.Group)
		in.Require(r.loc.Length > 0 && r.loc.Slot < r.loc.Pages)
		in.Require(r.loc.Pages == 1 || uint32(r.loc.Slot)+r.count <= uint32(r.loc.Pages))
		page = r.first + r.count
		serial = r.loc.Serial
		offset = r.end()
	}
	return l, in.End("index leaf")
}
