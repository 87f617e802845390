package index

import (
	"cmp"
	"maps"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// Editor makes a child of an index, and keeps the table of live bytes exact as it goes.
type Editor struct {
	parent     *Index
	packs      []Pack
	replaced   []actor.PackID // replaced has the packs that Replace has taken out of the table.
	nextSerial uint32
	open       [Spaces]map[uint32]*draft // open has the leaves that will be written again, by group.
}

// A draft is a leaf that will be written again.
type draft struct {
	old  *Leaf
	locs *pageset.Sparse[Loc] // locs is nil until a page changes. It may have the zero Loc for a page.
}

// Edit starts a child of x.
func (x *Index) Edit() *Editor {
	e := &Editor{parent: x, packs: slices.Clone(x.Packs), nextSerial: x.nextSerial}
	for s := range e.open {
		e.open[s] = map[uint32]*draft{}
	}
	return e
}

// AddPack puts a new pack in the table, and returns its serial.
func (e *Editor) AddPack(id actor.PackID, salt uint64) uint32 {
	e.packs = append(e.packs, Pack{Serial: e.nextSerial, ID: id, Salt: salt})
	e.nextSerial++
	return e.nextSerial - 1
}

// SetSize records the size of the pack that was added last.
func (e *Editor) SetSize(n int) { e.packs[len(e.packs)-1].Size = int64(n) }

// Replace gives a serial to a new pack, which has the old one's frames at the same offsets.
//
// Preconditions: the table has the serial.
func (e *Editor) Replace(serial uint32, id actor.PackID, salt uint64, size int) {
	row := find(e.packs, serial)
	e.replaced = append(e.replaced, row.ID)
	*row = Pack{Serial: serial, ID: id, Salt: salt, Size: int64(size), Live: row.Live}
}

// Packs returns the table as it stands: the parent's rows, and the new ones.
func (e *Editor) Packs() (old, added []Pack) {
	return e.packs[:len(e.parent.Packs)], e.packs[len(e.parent.Packs):]
}

// count adds to the live bytes of a pack.
func (e *Editor) count(serial uint32, bytes int64) {
	if row := find(e.packs, serial); row != nil {
		row.Live += bytes
	}
}

// Rewrite marks a group's leaf to be written again, whether or not it has changed.
//
// Preconditions: the parent's leaf, if it has one, has been read.
func (e *Editor) Rewrite(s Space, group uint32) { e.draft(s, group) }

// Rewrites reports whether a group's leaf will be written again.
func (e *Editor) Rewrites(s Space, group uint32) bool { return e.open[s][group] != nil }

func (e *Editor) draft(s Space, group uint32) *draft {
	d := e.open[s][group]
	if d == nil {
		d = &draft{old: &Leaf{}}
		if b := e.parent.Branch(s, group); b != nil {
			d.old = b.Leaf()
			e.count(b.Place.Serial, -int64(b.Place.Length))
		}
		e.open[s][group] = d
	}
	return d
}

// Set gives a page a new location. The zero Loc turns it into zeros.
//
// Preconditions: if the parent has a leaf for the page's group, it has been read.
func (e *Editor) Set(s Space, page uint32, loc Loc) {
	if loc.IsZero() && !e.Rewrites(s, page/pageset.Group) && !e.parent.Has(s, page) {
		return
	}
	d := e.draft(s, page/pageset.Group)
	if d.locs == nil {
		d.locs = new(pageset.Sparse[Loc])
		for i, loc := range d.old.All() {
			d.locs.Set(i, loc)
		}
	}
	if at := d.locs.Get(page % pageset.Group); !at.IsZero() {
		e.count(at.Serial, -at.Weight())
	}
	d.locs.Set(page%pageset.Group, loc)
	if !loc.IsZero() {
		e.count(loc.Serial, loc.Weight())
	}
}

// Changed reports whether a page is no longer where the parent has it.
func (e *Editor) Changed(s Space, page uint32) bool {
	d := e.open[s][page/pageset.Group]
	return d != nil && d.locs != nil && d.locs.Get(page%pageset.Group) != d.old.Get(page%pageset.Group)
}

// WriteLeaves hands each new leaf to write, and returns the child's branches.
func (e *Editor) WriteLeaves(write func(data []byte) Place) (branches [Spaces][]*Branch) {
	for s, open := range e.open {
		list := slices.DeleteFunc(slices.Clone(e.parent.Branches[s]), func(b *Branch) bool { return open[b.Group] != nil })
		for _, group := range slices.Sorted(maps.Keys(open)) {
			leaf := open[group].old
			if locs := open[group].locs; locs != nil {
				leaf = newLeaf(locs.All())
			}
			if len(leaf.runs) == 0 {
				continue
			}
			b := &Branch{Group: group, Place: write(leaf.encode())}
			b.Pages, b.Packs = leaf.summary()
			b.leaf.Store(leaf)
			e.count(b.Place.Serial, int64(b.Place.Length))
			list = append(list, b)
		}
		slices.SortFunc(list, func(a, b *Branch) int { return cmp.Compare(a.Group, b.Group) })
		branches[s] = list
	}
	return branches
}

// Finish returns the child, and the packs that the child does not need. It always keeps the pack that was added last,
// because the manifest goes there.
func (e *Editor) Finish(branches [Spaces][]*Branch) (child *Index, unused []actor.PackID) {
	child = &Index{Branches: branches, nextSerial: e.nextSerial}
	for i, p := range e.packs {
		if p.Live != 0 || i == len(e.packs)-1 {
			child.Packs = append(child.Packs, p)
		} else {
			unused = append(unused, p.ID)
		}
	}
	return child, append(unused, e.replaced...)
}
