package checkpoint

import "github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"

// Own returns, sorted, the stored pages that are not the template's. It returns nil if there are more than limit,
// or if the wake has not read all of their index, which it does for a small actor. It does no I/O.
func (s *Space) Own(limit int) (pages []uint32) {
	s.im.mu.RLock()
	stored := s.im.parent
	s.im.mu.RUnlock()
	for _, b := range stored.index.Branches[s.id] {
		if !stored.own(b.Place) { // A leaf is stored again whenever one of its pages is.
			continue
		}
		leaf := b.Leaf()
		if leaf == nil {
			return nil
		}
		for i := range b.Pages.All() {
			if stored.own(leaf.Get(i).Place) {
				pages = append(pages, b.Group*pageset.Group+i)
			}
		}
		if len(pages) > limit {
			return nil
		}
	}
	return pages
}
