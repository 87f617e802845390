package checkpoint

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// Inherited is the memory that an actor still has from its template, or from the source that it was forked from. It never changes.
// It holds nothing that the actor has written itself, and can be read for as long as any actor of that origin exists.
type Inherited struct {
	from  *storedCheckpoint
	pages Pages
}

// Pages is a set of pages, by the numbers of their groups.
type Pages map[uint32]pageset.Bits

// Len counts the pages.
func (p Pages) Len() (n int) {
	for _, set := range p {
		n += set.Len()
	}
	return n
}

// Among counts those of some pages that are in p.
func (p Pages) Among(pages []uint32) (n int) {
	var set pageset.Bits
	for i, page := range pages {
		if i == 0 || page/pageset.Group != pages[i-1]/pageset.Group {
			set = p[page/pageset.Group]
		}
		if set.Has(page % pageset.Group) {
			n++
		}
	}
	return n
}

// Words returns the set with a word for each 64 pages.
func (p Pages) Words() map[uint32]uint64 {
	words := make(map[uint32]uint64, len(p)*len(pageset.Bits{}))
	for group, set := range p {
		for i, word := range set {
			words[group*uint32(len(set))+uint32(i)] = word
		}
	}
	return words
}

// InheritedMemory returns what the newest checkpoint has inherited. It tries each read only once.
func (im *Image) InheritedMemory(ctx context.Context) (*Inherited, error) {
	s := im.newest()
	if err := s.readLeaves(ctx, slices.Concat(s.index.Branches[index.Memory], s.index.Branches[index.Patches])); err != nil {
		return nil, err
	}
	isOwn := map[uint32]bool{}
	for _, p := range s.index.Packs {
		isOwn[p.Serial] = p.ID.Owner == s.owner
	}
	in := &Inherited{from: s, pages: Pages{}}
	for _, b := range s.index.Branches[index.Memory] {
		pages := b.Pages
		for _, part := range []*index.Branch{b, s.index.Branch(index.Patches, b.Group)} {
			if part == nil {
				continue
			}
			part.Leaf().Runs(func(first, count uint32, loc index.Loc) {
				if isOwn[loc.Serial] {
					pages = pages.Minus(pageset.Range(first, first+count))
				}
			})
		}
		if !pages.Empty() {
			in.pages[b.Group] = pages
		}
	}
	return in, nil
}

// Pages returns the inherited pages. The caller must not change them.
func (in *Inherited) Pages() Pages { return in.pages }

// End returns an offset that is past the last page.
func (in *Inherited) End() (off int64) {
	for group := range in.pages {
		off = max(off, (int64(group)+1)*pageset.Group*pageSize)
	}
	return off
}

// Read calls fn, concurrently, with runs of the pages. It fails unless it has passed them all. It tries each read only once.
func (in *Inherited) Read(ctx context.Context, fn func(first uint32, data []byte) error) error {
	var pages []uint32
	for _, group := range slices.Sorted(maps.Keys(in.pages)) {
		for i := range in.pages[group].All() {
			pages = append(pages, group*pageset.Group+i)
		}
	}
	var passed atomic.Int64
	err := in.from.readForGuest(ctx, index.Memory, pages, true, func(batch []page) error {
		passed.Add(int64(len(batch)))
		return passRuns(batch, eachRun(fn))
	})
	if err == nil && passed.Load() != int64(len(pages)) {
		err = fmt.Errorf("%w: %d of %d pages could be read", actor.ErrDamaged, passed.Load(), len(pages))
	}
	return err
}

// SameMemory returns the inherited pages that an image's newest checkpoint has in the very same frames, and so with the same
// bytes. It tries each read only once, and takes no notice of the image's unsaved pages.
func (in *Inherited) SameMemory(ctx context.Context, im *Image) (Pages, error) {
	ours, theirs := in.from.index, im.newest()
	// Two forks give the same serials to different packs, so a place means the same in both only if its pack is common.
	packs := map[uint32]index.Pack{}
	for _, p := range ours.Packs {
		packs[p.Serial] = p
	}
	isCommon := map[uint32]bool{}
	for _, p := range theirs.index.Packs {
		isCommon[p.Serial] = packs[p.Serial].ID == p.ID && packs[p.Serial].Salt == p.Salt
	}

	same := maps.Clone(in.pages)
	for _, space := range []index.Space{index.Memory, index.Patches} {
		var differing []*index.Branch
		for group := range in.pages {
			our, their := ours.Branch(space, group), theirs.index.Branch(space, group)
			switch {
			case their == nil && our != nil:
				same[group] = same[group].Minus(our.Pages)
			case their != nil && (our == nil || our.Place != their.Place || !isCommon[our.Place.Serial]):
				differing = append(differing, their)
			}
		}
		if err := theirs.readLeaves(ctx, differing); err != nil {
			return nil, err
		}
		for _, their := range differing {
			same[their.Group] = same[their.Group].Minus(moved(ours.Branch(space, their.Group), their, isCommon))
		}
	}
	return same, nil
}

// moved returns the pages of a group that two branches do not have in the same place, unless both lack them. our may be nil.
func moved(our, their *index.Branch, isCommon map[uint32]bool) pageset.Bits {
	if our == nil {
		return their.Pages
	}
	var places [pageset.Group]index.Loc
	for i, loc := range our.Leaf().All() {
		places[i] = loc
	}
	pages := our.Pages.Or(their.Pages)
	their.Leaf().Runs(func(first, count uint32, loc index.Loc) {
		if !isCommon[loc.Serial] {
			return
		}
		for i := range count {
			if places[first+i] == loc.After(i) {
				pages.Remove(first + i)
			}
		}
	})
	return pages
}
