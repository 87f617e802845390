package checkpoint

import (
	"bytes"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
)

// shareWithNewer points each of the sorted pages that the next newer checkpoint has too at that one's new copy. It returns the others.
// So a fallback goes on costing only the pages in which it differs.
//
// Preconditions: r.out has begun no pack, since the one that it has open must be the last in the table.
func (r *rewriting) shareWithNewer(space index.Space, pages []uint32) (others []uint32, _ error) {
	if r.newer == nil || space == index.Patches { // A patch is shared along with its base.
		return pages, nil
	}
	for part := range slices.Chunk(pages, window) {
		same, err := r.sameInNewer(space, part)
		if err != nil {
			return nil, err
		}
		r.adopt(space, same)
		if space == index.Memory {
			r.adopt(index.Patches, same)
		}
		others = append(others, without(part, same)...)
	}
	return others, nil
}

// sameInNewer returns those of the sorted pages that the next newer checkpoint has with the same bytes.
// Their frames may differ even so, because saves copy pages to clean packs, and to bring them back from the cold tier.
func (r *rewriting) sameInNewer(space index.Space, pages []uint32) (same []uint32, _ error) {
	newer := r.newer.from
	var unsure []uint32
	for _, n := range pages {
		if r.from.sharesFrame(newer, space, n) && (space != index.Memory || r.from.sharesFrame(newer, index.Patches, n)) {
			same = append(same, n)
		} else if newer.index.Has(space, n) {
			unsure = append(unsure, n)
		}
	}
	if len(unsure) == 0 {
		return same, nil
	}
	ours, err := r.read(r.from, space, unsure)
	if err != nil {
		return nil, err
	}
	theirs, err := r.read(newer, space, unsure)
	if err != nil {
		return nil, err
	}
	same = append(same, slices.DeleteFunc(unsure, func(n uint32) bool { return !bytes.Equal(ours[n], theirs[n]) })...)
	slices.Sort(same)
	return same, r.pace()
}

// adopt gives pages the places that they have in the next newer checkpoint, as that has been written.
func (r *rewriting) adopt(space index.Space, pages []uint32) {
	theirs := r.newer.child.index
	serials := map[actor.PackID]uint32{}
	for _, p := range slices.Concat(r.edit.Packs()) {
		serials[p.ID] = p.Serial
	}
	for _, n := range pages {
		loc, _ := theirs.Get(space, n) // All its leaves have been read or written.
		if !loc.IsZero() {
			ref, _ := theirs.Ref(loc.Place)
			if _, known := serials[ref.Pack]; !known {
				serials[ref.Pack] = r.edit.AddPack(ref.Pack, ref.Salt)
				r.edit.SetSize(theirs.PackSize(loc.Place))
			}
			loc.Serial = serials[ref.Pack]
		}
		r.edit.Set(space, n, loc)
	}
}
