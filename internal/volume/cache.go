package volume

import (
	"context"

	"github.com/torpor-dev/torpor/internal/volume/ahead"
)

// Cached returns the most that the host's page cache can hold of the volume, apart from what has not been written back yet.
// It is too high if the kernel has evicted pages by itself.
func (v *Volume) Cached() int64 { return v.recorder.cached.bytes() }

// ForgetCached sets Cached to zero. It comes before the caller drops the cache.
func (v *Volume) ForgetCached() { v.recorder.cached.clear() }

// CachedBlocks returns, sorted, the blocks that Cached counts.
func (v *Volume) CachedBlocks() []uint32 { return v.recorder.cached.sorted() }

func (v *Volume) pageCache(src ahead.Source) ahead.PageCache {
	return ahead.PageCache{Source: src, Size: v.guard.size, Device: v.loop, Folder: v.Root}
}

// FillCache starts to read those of the sorted blocks that the page cache lacks. The kernel charges them to this process.
// src has the volume's own image. The volume may be used, or closed, meanwhile.
func (v *Volume) FillCache(ctx context.Context, src ahead.Source, blocks []uint32) error {
	return v.pageCache(src).Fill(ctx, v.recorder.ever.sorted(), blocks)
}

// EvictCache has the kernel evict the pages of a read-only volume, except those that are mapped. src is as for FillCache.
func (v *Volume) EvictCache(ctx context.Context, src ahead.Source) error {
	files, err := v.pageCache(src).Files(ctx, v.recorder.ever.sorted())
	if err != nil {
		return err
	}
	// The record is cleared first, so that it misses no block that is read meanwhile.
	v.ForgetCached()
	return files.Evict(func(kept uint32) { v.recorder.cached.set(int64(kept)*blockSize, blockSize, true) })
}
