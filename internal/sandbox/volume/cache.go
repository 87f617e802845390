package volume

import (
	"context"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
)

// Cached returns the most that the host's page cache can hold of the volume, apart from what has not been written back yet.
// It is too high if the kernel has evicted pages by itself.
func (v *Volume) Cached() int64 { return v.recorder.cached.bytes() }

// ForgetCached sets Cached to zero, and drops the neighbours that were read ahead and the files that were swept.
// It comes before the caller drops the rest of the cache.
func (v *Volume) ForgetCached() {
	v.recorder.cached.clear()
	if neighbours := v.recorder.neighbours.Load(); neighbours != nil {
		neighbours.Drop()
	}
	if sweeper := v.recorder.sweeper.Load(); sweeper != nil {
		sweeper.Drop()
	}
}

// SweepFiles has the volume read the actor's own files in bulk, from now on, whenever the guest reads many of them.
// It follows ReadNeighbours.
func (v *Volume) SweepFiles(ctx context.Context, src readahead.SweepSource, room readahead.SweepRoom) {
	v.recorder.sweeper.Store(readahead.NewSweeper(ctx, src, v.pageCache(src), v.trimmer.head, room, v.recorder.cached.without))
}

// BeginSweep sweeps the files of a small actor whose guest is expected to miss many. It does not wait, and without SweepFiles does nothing.
func (v *Volume) BeginSweep() {
	if sweeper := v.recorder.sweeper.Load(); sweeper != nil {
		sweeper.Begin()
	}
}

// StopSweep ends the sweep in progress, if any. It does not wait.
func (v *Volume) StopSweep() {
	if sweeper := v.recorder.sweeper.Load(); sweeper != nil {
		sweeper.Stop()
	}
}

// NoteRequest says that the guest is given a request. Each request's misses must pay for a sweep by themselves.
func (v *Volume) NoteRequest() {
	if sweeper := v.recorder.sweeper.Load(); sweeper != nil {
		sweeper.NoteRequest()
	}
}

// Swept returns the bytes of pages and of inodes that sweeps have had the kernel cache. It charges them to this process.
// ForgetCached frees the pages, and only Close frees the inodes.
func (v *Volume) Swept() (pages, inodes int64) {
	if sweeper := v.recorder.sweeper.Load(); sweeper != nil {
		return sweeper.Bytes()
	}
	return 0, 0
}

// ReadNeighbours has the volume read folders and small files ahead of a guest that goes through a tree, from now on.
// src has the volume's own image.
func (v *Volume) ReadNeighbours(ctx context.Context, src readahead.Source) {
	v.recorder.neighbours.Store(readahead.NewNeighbours(ctx, v.pageCache(src), v.trimmer.head))
}

// NeighboursCached returns the bytes of the page cache that ReadNeighbours has filled. The kernel charges them to this
// process.
func (v *Volume) NeighboursCached() int64 {
	if neighbours := v.recorder.neighbours.Load(); neighbours != nil {
		return neighbours.Bytes()
	}
	return 0
}

func (v *Volume) pageCache(src readahead.Source) readahead.PageCache {
	return readahead.PageCache{
		Source:     src,
		Size:       v.guard.size,
		Device:     v.loop,
		Folder:     v.Root,
		Neighbours: v.recorder.neighbours.Load(),
	}
}

// ReadInOrder starts to read blocks of the volume. The kernel charges them to this process.
// src has the volume's own image. The volume may be used, or closed, meanwhile.
func (v *Volume) ReadInOrder(ctx context.Context, src readahead.Source, blocks readahead.Order) error {
	return blocks.Read(ctx, v.pageCache(src))
}

// RefillCache is like ReadInOrder, for the blocks that Cached counts and the kernel has evicted.
func (v *Volume) RefillCache(ctx context.Context, src readahead.Source) error {
	return v.pageCache(src).Fill(ctx, v.recorder.ever.sorted(), v.recorder.cached.sorted())
}

// EvictCache has the kernel evict the pages of a read-only volume, except those that are mapped. src is as for ReadInOrder.
func (v *Volume) EvictCache(ctx context.Context, src readahead.Source) error {
	files, err := v.pageCache(src).Files(ctx, v.recorder.ever.sorted())
	if err != nil {
		return err
	}
	// The record is cleared first, so that it misses no block that is read meanwhile.
	v.ForgetCached()
	return files.Evict(func(kept uint32) { v.recorder.cached.set(int64(kept)*blockSize, blockSize, true) })
}
