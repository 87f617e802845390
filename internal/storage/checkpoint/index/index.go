// Package index maps pages to the frames that hold them.
//
// It has two levels. The upper one, Index, is part of the manifest: a table of
// packs, and a Branch for each group of 512 pages that is not all zeros. A
// branch says exactly which of its pages are stored, so only a read of stored
// bytes needs the Leaf below it. Leaves are frames of their own: a save writes
// those that changed, and a wake reads those that it needs.
package index

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// Space names one of a checkpoint's sparse arrays of pages.
type Space int

// These are the spaces, in their stored order.
const (
	Memory Space = iota
	Disk
	Kernel
	Ledger
	Answers
	Patches // Patches has what is to be XORed onto the same page of Memory. Formats before 6 lack it.
	Spaces  // Spaces is how many spaces there are.
)

func (s Space) String() string {
	return [...]string{"memory", "disk", "kernel state", "ledger", "answers", "patches of memory"}[s]
}

// maxFrame bounds the stored length of a frame that the index refers to.
const maxFrame = 2 * pack.FrameSize

// Pack is a row of the table of packs.
type Pack struct {
	Serial uint32 // Serial is the number by which leaves refer to the pack. This checkpoint's descendants never reuse it.
	ID     actor.PackID
	Salt   uint64
	Size   int64
	Live   int64 // Live is the sum of the weights of the pages in the pack, and of the lengths of its leaves.
}

// Filter is a set of packs' serials in 64 bits. Like a Bloom filter, it may seem to hold serials that were never added.
type Filter uint64

// Add puts a serial in the filter.
func (f *Filter) Add(serial uint32) { *f |= 1 << (serial % 64) }

// Branch describes one group of pages.
type Branch struct {
	Group uint32
	Pages pageset.Bits // Pages are the pages of the group that are stored. There is at least one.
	Packs Filter       // Packs says which packs may hold them, so that compaction can skip most leaves.
	Place Place        // Place locates the leaf.

	leaf atomic.Pointer[Leaf]
}

// Leaf returns the branch's leaf, or nil until SetLeaf.
func (b *Branch) Leaf() *Leaf { return b.leaf.Load() }

// SetLeaf decodes the data of the frame at b.Place, and checks it against the branch.
func (b *Branch) SetLeaf(data []byte) error {
	leaf, err := decodeLeaf(data)
	if err != nil {
		return err
	}
	if pages, packs := leaf.summary(); pages != b.Pages || packs != b.Packs {
		return fmt.Errorf("index leaf %d disagrees with the manifest: %w", b.Group, actor.ErrDamaged)
	}
	b.leaf.Store(leaf)
	return nil
}

// Index is the upper level of the index. It never changes, and shares branches with its parent. The zero Index is empty.
type Index struct {
	Packs      []Pack            // Packs is sorted by Serial.
	Branches   [Spaces][]*Branch // Each space's branches are sorted by Group.
	nextSerial uint32
}

// From returns the branches of a space from the given group on.
func (x *Index) From(s Space, group uint32) []*Branch {
	i, _ := slices.BinarySearchFunc(x.Branches[s], group, func(b *Branch, g uint32) int { return cmp.Compare(b.Group, g) })
	return x.Branches[s][i:]
}

// Branch returns a group's branch, or nil if the group is all zeros.
func (x *Index) Branch(s Space, group uint32) *Branch {
	if rest := x.From(s, group); len(rest) > 0 && rest[0].Group == group {
		return rest[0]
	}
	return nil
}

// Covering returns the branches that hold any of the sorted pages.
func (x *Index) Covering(s Space, pages []uint32) []*Branch {
	var found []*Branch
	var b *Branch
	for i, page := range pages {
		if i == 0 || page/pageset.Group != pages[i-1]/pageset.Group {
			b = x.Branch(s, page/pageset.Group)
		}
		if b != nil && b.Pages.Has(page%pageset.Group) {
			found = append(found, b)
			b = nil // The other pages of this group need not be looked at.
		}
	}
	return found
}

// Has reports whether a page is stored.
func (x *Index) Has(s Space, page uint32) bool {
	b := x.Branch(s, page/pageset.Group)
	return b != nil && b.Pages.Has(page%pageset.Group)
}

// Among returns those of the sorted pages that are stored. It is much quicker than Has for each.
func (x *Index) Among(s Space, pages []uint32) (stored []uint32) {
	var b *Branch
	for i, page := range pages {
		if i == 0 || page/pageset.Group != pages[i-1]/pageset.Group {
			b = x.Branch(s, page/pageset.Group)
		}
		if b != nil && b.Pages.Has(page%pageset.Group) {
			stored = append(stored, page)
		}
	}
	return stored
}

// Get locates a page. It reports false if that needs a leaf which has not been read.
func (x *Index) Get(s Space, page uint32) (Loc, bool) {
	b := x.Branch(s, page/pageset.Group)
	if b == nil || !b.Pages.Has(page%pageset.Group) {
		return Loc{}, true
	}
	leaf := b.Leaf()
	if leaf == nil {
		return Loc{}, false
	}
	return leaf.Get(page % pageset.Group), true
}

// Count returns how many pages of a space are stored.
func (x *Index) Count(s Space) (n int) {
	for _, b := range x.Branches[s] {
		n += b.Pages.Len()
	}
	return n
}

// Ref turns a place into a reference that can be read.
func (x *Index) Ref(p Place) (pack.Ref, error) {
	row := find(x.Packs, p.Serial)
	if row == nil {
		return pack.Ref{}, fmt.Errorf("the index refers to pack %d, which the manifest lacks: %w", p.Serial, actor.ErrDamaged)
	}
	return pack.Ref{Pack: row.ID, Salt: row.Salt, Offset: p.Offset, Length: p.Length}, nil
}

// PackSize returns the size of the pack that holds a frame, or 0 if the manifest lacks that pack.
func (x *Index) PackSize(p Place) int {
	if row := find(x.Packs, p.Serial); row != nil {
		return int(row.Size)
	}
	return 0
}

func find(packs []Pack, serial uint32) *Pack {
	i, ok := slices.BinarySearchFunc(packs, serial, func(p Pack, s uint32) int { return cmp.Compare(p.Serial, s) })
	if !ok {
		return nil
	}
	return &packs[i]
}

// Resident estimates the bytes of RAM that the index holds.
func (x *Index) Resident() int64 {
	const packCost, branchCost, runCost = 64, 104, 24 // These are the sizes of the structs, in bytes.
	n := packCost * len(x.Packs)
	for _, branches := range x.Branches {
		for _, b := range branches {
			n += branchCost
			if leaf := b.Leaf(); leaf != nil {
				n += runCost * (1 + cap(leaf.runs))
			}
		}
	}
	return int64(n)
}

// CheckLive recounts the live bytes of every pack, and compares them with the table.
//
// Preconditions: every leaf has been read.
func (x *Index) CheckLive() error {
	live := liveBytes(slices.Concat(x.Branches[:]...))
	for _, p := range x.Packs {
		if p.Live != live[p.Serial] {
			return fmt.Errorf("pack %v has %d live bytes, but the manifest says %d: %w", p.ID, live[p.Serial], p.Live, actor.ErrDamaged)
		}
	}
	return nil
}

// Split returns an index that has only the branches that are kept. Its table of packs has every row of x's.
//
// Preconditions: each of x's branches is either kept or dropped. Every leaf of one of those two groups has been read.
func (x *Index) Split(kept [Spaces][]*Branch, dropped []*Branch) *Index {
	rest := &Index{Packs: slices.Clone(x.Packs), Branches: kept, nextSerial: x.nextSerial}
	if slices.ContainsFunc(dropped, func(b *Branch) bool { return b.Leaf() == nil }) {
		left := liveBytes(slices.Concat(kept[:]...))
		for i, p := range rest.Packs {
			rest.Packs[i].Live = left[p.Serial]
		}
		return rest
	}
	gone := liveBytes(dropped)
	for i, p := range rest.Packs {
		rest.Packs[i].Live -= gone[p.Serial]
	}
	return rest
}

// liveBytes counts what some branches keep alive in each pack, by serial.
//
// Preconditions: their leaves have been read.
func liveBytes(branches []*Branch) map[uint32]int64 {
	live := map[uint32]int64{}
	for _, b := range branches {
		live[b.Place.Serial] += int64(b.Place.Length)
		for _, loc := range b.Leaf().All() {
			live[loc.Serial] += loc.Weight()
		}
	}
	return live
}
