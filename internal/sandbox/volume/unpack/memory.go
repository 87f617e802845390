package unpack

import (
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// folderPool bounds what this process remembers of folders, however many tenants send tars. Half of it is enough for a million.
var folderPool = &memoryPool{size: 512 << 20}

// A memoryPool is shared by the tars that are being unpacked. One may hold only as much as is left for the others,
// so a small tar finds room beside large ones.
type memoryPool struct {
	size int64
	used atomic.Int64
}

// A memoryShare is one tar's part of a pool.
type memoryShare struct {
	pool *memoryPool
	held int64
	// left is what the tar could still take if it were alone.
	left tarstream.Budget
}

func (p *memoryPool) open() *memoryShare {
	return &memoryShare{pool: p, left: tarstream.Budget(p.size / 2)}
}

// spend charges for one entry, whose names have text bytes.
func (s *memoryShare) spend(text int) error {
	before := s.left
	if err := s.left.Spend(text); err != nil {
		return err
	}
	cost := int64(before - s.left)
	s.held += cost
	if s.held > s.pool.size-s.pool.used.Add(cost) {
		return actor.Errorf(actor.Overloaded, "this node is unpacking too many folders at once: try again, or use another router")
	}
	return nil
}

func (s *memoryShare) release() { s.pool.used.Add(-s.held) }
