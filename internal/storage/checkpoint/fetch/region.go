package fetch

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A guest's thread has one fault at a time, so the link is idle for most of each round trip. And the frame that it
// wants next often lies near an earlier one in their pack. So a fault that goes to another machine reads a whole
// region of the pack. The extra bytes go to the disk cache, unchecked, since whoever reads from there checks each frame.
const (
	// regionSize takes 0.7 ms on a link of 200 MB/s. journal/remote-wakes.md compares it with other sizes.
	regionSize = 128 << 10
	// maxRegionReads bounds the regions that a node reads at once. Many faults at once keep the link busy by themselves.
	maxRegionReads = 4
	// recentRegions is how many regions stay in RAM, because the next fault often comes before the disk cache has the last.
	recentRegions = 16
)

// A region is an aligned part of a pack, as it is stored.
type region struct {
	pack actor.PackID
	off  int
	data []byte
}

// regionList has the regions that were read last, the newest first. It is safe for concurrent use.
type regionList struct {
	mu      sync.Mutex
	regions []region
}

func (l *regionList) add(r region) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.regions = slices.Insert(l.regions[:min(len(l.regions), recentRegions-1)], 0, r)
}

// frame returns a copy of a frame, unchecked, or nil.
func (l *regionList) frame(w Want) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.regions {
		if r.pack == w.Pack && r.off <= int(w.Offset) && w.End() <= r.off+len(r.data) {
			return bytes.Clone(frameIn(w, r.off, r.data))
		}
	}
	return nil
}

func (l *regionList) drop(owner actor.UID, test func(actor.PackID) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.regions = slices.DeleteFunc(l.regions, func(r region) bool { return r.pack.Owner == owner && test(r.pack) })
}

// fromRecentRegions takes what the recent regions have, and returns the rest.
func (b *fetchBatch) fromRecentRegions(wants []Want) (missing []Want) {
	for _, w := range wants {
		frame := b.recent.frame(w)
		if frame != nil && b.Key.Cipher(w.Pack, w.Salt).Open(w.Ref, frame) {
			b.accept(w, frame)
		} else {
			missing = append(missing, w)
		}
	}
	return missing
}

// regionFor returns the region that a fault should read in place of a span, if there is one.
func (r *Reader) regionFor(span Span) (where store.Range, ok bool) {
	w := span[0]
	off, n := span.Bounds()
	start := off / regionSize * regionSize
	end := min(start+regionSize, w.PackSize)
	// A region holds few pages if they are not compressed, and the pager's own window reaches as far.
	compressed := int(w.Length) < w.Size
	if !compressed || off+n > end || r.Disk.Off() || r.LinkHasRoom == nil {
		return where, false
	}
	return store.Range{Off: start, N: end - start}, !r.local(w.Pack) && r.LinkHasRoom()
}

// fromRegion tries to fetch a span as part of its region. If it reports false, the span must be read by itself,
// and only that read says whether the span is damaged.
func (b *fetchBatch) fromRegion(ctx context.Context, span Span) bool {
	if iopriority.Of(ctx) != iopriority.Fault {
		return false
	}
	where, ok := b.regionFor(span)
	if !ok {
		return false
	}
	select {
	case b.regionTurns <- struct{}{}:
		defer func() { <-b.regionTurns }()
	default:
		return false
	}

	id := span[0].Pack
	file := b.Disk.File(id)
	cipher := b.Key.Cipher(id, span[0].Salt)
	frames := make([][]byte, len(span))
	data, err := b.request(ctx, id, []store.Range{where}, func(data []byte) bool {
		for i, w := range span {
			frames[i] = bytes.Clone(frameIn(w, where.Off, data)) // A frame is decrypted in place.
			if !cipher.Open(w.Ref, frames[i]) {
				return false
			}
		}
		return true
	})
	if err != nil {
		return false
	}
	for i, w := range span {
		b.accept(w, frames[i])
	}
	b.recent.add(region{id, where.Off, data})
	b.cacheWrites = append(b.cacheWrites, cacheWrite{file: file, off: where.Off, data: data})
	return true
}
