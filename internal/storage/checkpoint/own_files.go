package checkpoint

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// OwnCounts estimates how many stored pages that are not the template's each aligned group of groupSize pages has.
// That size is a multiple of pageset.Group. It leaves out the groups that have none, and does no I/O.
func (s *Space) OwnCounts(groupSize uint32) map[uint32]int {
	stored := s.im.newest()
	counts := map[uint32]int{}
	for _, b := range stored.index.Branches[s.id] {
		if stored.own(b.Place) {
			counts[b.Group/(groupSize/pageset.Group)] += b.Pages.Len()
		}
	}
	return counts
}

// WithoutTemplate returns those of the sorted pages that the newest checkpoint does not have from the template. It changes pages.
func (s *Space) WithoutTemplate(ctx context.Context, pages []uint32) (rest []uint32, err error) {
	err = s.im.read(ctx, s.im.newest(), func(ctx context.Context, from *storedCheckpoint) error {
		if err := from.readLeaves(ctx, from.index.Covering(s.id, pages)); err != nil {
			return err
		}
		rest = slices.DeleteFunc(pages, func(n uint32) bool {
			loc, _ := from.index.Get(s.id, n)
			return !loc.IsZero() && !from.own(loc.Place)
		})
		return nil
	})
	return rest, err
}
