package storecheck

import (
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
)

// maxShared bounds a sharedCounts to about 10 MB. So many packs hold up to 256 GiB.
const maxShared = 1 << 16

// sharedCounts lets the checks of several actors count one pack's copies once. Its zero value is ready for use.
type sharedCounts struct {
	mu    sync.Mutex
	packs map[actor.PackID]*sharedCount // packs is guarded by mu.
}

type sharedCount struct {
	mu     sync.Mutex // mu is held while the pack is counted.
	copies int        // copies is guarded by mu. It is zero until a count has found enough.
}

// count returns an earlier count of a pack, if that found want copies. Otherwise it calls afresh, since repair may have made more.
func (s *sharedCounts) count(id actor.PackID, want int, afresh func() (int, error)) (int, error) {
	pack := s.entry(id)
	pack.mu.Lock()
	defer pack.mu.Unlock()
	if pack.copies > 0 {
		return pack.copies, nil
	}
	copies, err := afresh()
	if err == nil && copies >= want {
		pack.copies = copies
	}
	return copies, err
}

func (s *sharedCounts) entry(id actor.PackID) *sharedCount {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.packs[id] == nil {
		if s.packs == nil || len(s.packs) == maxShared {
			s.packs = map[actor.PackID]*sharedCount{}
		}
		s.packs[id] = new(sharedCount)
	}
	return s.packs[id]
}
