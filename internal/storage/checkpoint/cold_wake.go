package checkpoint

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
)

// A Rewrite puts what a wake needs soonest at the end of its packs, and the manifest says where that begins. So a wake from
// the cold tier takes two round trips: one for the manifest, and one for all those blocks at once. While the guest runs,
// the other blocks follow, from the last to the first. The next save brings the packs back to the store: see cold_return.go.

// A position is a byte of the pack with some serial.
type position struct{ serial, offset uint32 }

// blocksPerLook is how many blocks are read in the background between two looks at which packs are still needed.
const blocksPerLook = 64

// FetchCold brings a checkpoint's manifest, and the working set that it has in the cold tier, into the disk cache.
// If the bucket is unreachable, it retries until ctx ends.
func (e *Engine) FetchCold(ctx context.Context, owner actor.UID, from actor.Root) error {
	ctx, cancel := withLifetime(iopriority.With(ctx, iopriority.Prefetch), e.life)
	defer cancel()
	return untilReached(ctx, func() error {
		s, err := readCheckpoint(ctx, e.reader, owner, from)
		if err != nil {
			return err
		}
		return e.reader.CacheBlocks(ctx, s.coldBlocks(s.wakeFrom))
	})
}

// coldBlocks returns the blocks of the cold packs from a position on, the last first. They fill at most half of the disk cache.
func (s *storedCheckpoint) coldBlocks(from position) (blocks []fetch.Block) {
	room := s.reader.Disk.Limit() / 2
	for _, p := range slices.Backward(s.index.Packs) {
		if !p.ID.IsCold() || p.Serial < from.serial || p.Size > room {
			continue
		}
		room -= p.Size
		start := 0
		if p.Serial == from.serial {
			start = int(from.offset)
		}
		blocks = append(blocks, fetch.Blocks(p.ID, int(p.Size), start, int(p.Size))...)
	}
	return blocks
}

// fetchColdRest brings all of a checkpoint's cold packs into the disk cache, but for those that later saves have dropped.
func (im *Image) fetchColdRest(s *storedCheckpoint) {
	ctx := iopriority.With(im.life, iopriority.Background)
	for blocks := range slices.Chunk(s.coldBlocks(position{}), blocksPerLook) {
		err := untilReached(ctx, func() error {
			needed := im.newest().packs()
			blocks = slices.DeleteFunc(blocks, func(b fetch.Block) bool { return !slices.Contains(needed, b.Pack) })
			return s.reader.CacheBlocks(ctx, blocks)
		})
		if err != nil {
			return
		}
	}
}
