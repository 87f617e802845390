package fetch

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/buffer"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// A sweep also reads packs that the store keeps on other machines: from the disk cache, or from their servers while the link is quick.
// Read does better on a slow link, or if a server stalls, since it divides its requests and hedges them.
// journal/far-sweeps.md has the figures.
const (
	// minFarStretch is the least that is worth a request of its own. Read puts several shorter ranges in one.
	minFarStretch = 256 << 10
	// farTimeout is how long a server has for a stretch. All of a node's buffers are filled in that time at 2 Gbit/s.
	farTimeout = 150 * time.Millisecond
	// farPause is how long the servers are left to Read, after one has taken longer. It is a judgement.
	farPause = 2 * time.Second
)

// A sweepSource is where a sweep reads a stretch.
type sweepSource int

const (
	nowhere sweepSource = iota
	localStore
	diskCache
	farStore
)

// sourceOf says where a sweep would read n bytes at off in a pack. It does no I/O.
func (r *Reader) sourceOf(id actor.PackID, off, n int) sweepSource {
	_, direct := r.Store.(store.DirectReader)
	switch {
	case direct && r.local(id):
		return localStore
	case !r.Disk.Lacks(id, off, n):
		return diskCache
	case direct && !id.IsCold() && n >= minFarStretch && !r.farIsPaused():
		return farStore
	}
	return nowhere
}

func (r *Reader) farIsPaused() bool {
	until := r.farPausedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// Sweeps reports whether Sweep is the way to read a stretch.
func (r *Reader) Sweeps(s Stretch) bool {
	if r.sweeps == nil {
		return false
	}
	off, n := s.Bounds()
	source := r.sourceOf(s.Pack, off, n)
	return source != nowhere && (source != farStore || r.LinkHasRoom != nil && r.LinkHasRoom())
}

// HasStretch reports whether a stretch is on this machine's disk. It does no I/O.
func (r *Reader) HasStretch(s Stretch) bool {
	off, n := s.Bounds()
	source := r.sourceOf(s.Pack, off, n)
	return source == localStore || source == diskCache
}

// readInto returns what seem to be n bytes at off in a pack, as a part of buf, or nil. It may outlast ctx if a disk hangs.
func (r *Reader) readInto(ctx context.Context, id actor.PackID, off, n int, buf []byte) (data []byte) {
	fromStore := func() (err error) {
		r.Requests.Add(1)
		span := tracing.StoreCall(ctx, "store read", n)
		data, err = r.Store.(store.DirectReader).ReadInto(ctx, id, off, n, buf)
		span.End(err)
		r.Fetched.Add(int64(len(data)))
		return err
	}
	switch r.sourceOf(id, off, n) {
	case localStore:
		_ = r.sweeps.read(ctx, n, fromStore)
	case diskCache:
		_ = r.sweeps.read(ctx, n, func() (err error) {
			data, err = r.Disk.ReadInto(id, off, n, buf)
			r.CacheRead.Add(int64(len(data)))
			return err
		})
	case farStore:
		var cancel func()
		ctx, cancel = context.WithTimeout(iopriority.With(ctx, max(iopriority.Of(ctx), iopriority.Prefetch)), farTimeout)
		defer cancel()
		file := r.Disk.File(id)
		if fromStore() == nil && !r.Disk.Off() {
			sealed, free := buffer.Get(n)
			copy(sealed, data) // The frames in data are decrypted in place.
			r.mu.Lock()
			defer r.mu.Unlock()
			r.writeCacheLocked([]cacheWrite{{file: file, off: off, data: sealed, free: free}}, 0, func() {})
		} else if ctx.Err() == context.DeadlineExceeded {
			r.farPausedUntil.Store(new(time.Now().Add(farPause)))
		}
	}
	return data
}
