package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/cache"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// A fetchBatch fetches the frames that one call of claim has given to its caller.
type fetchBatch struct {
	*Reader
	pending     []*inFlight  // pending is indexed by Want.Tag.
	cacheWrites []cacheWrite // cacheWrites has the bytes from the store that the disk cache should get.
	decoded     int          // decoded counts the bytes of the frames that were decoded into buffers of their own.
	err         error        // err is the worst failure so far.
}

// frameIn returns w's frame out of data, which starts at off in its pack.
func frameIn(w Want, off int, data []byte) []byte { return data[int(w.Offset)-off : w.End()-off] }

// accept records a frame that has been decrypted and checked.
func (b *fetchBatch) accept(w Want, frame []byte) {
	if w.Borrow {
		b.pending[w.Tag].body = w.Body(frame)
		return
	}
	data, err := pack.Decode(w.Body(frame), pack.FrameSize)
	if err != nil {
		b.err = worst(b.err, decodeError(w, err))
		return
	}
	if w.Keep && pack.Shares(frame) {
		data = bytes.Clone(data) // A part of the span would keep all of it in RAM.
	}
	if w.Keep || !pack.Shares(frame) {
		b.decoded += cap(data)
	}
	b.pending[w.Tag].data = data
}

// fromDisk takes what the disk cache has, and returns the rest.
func (b *fetchBatch) fromDisk(wants []Want) (missing []Want) {
	var cached []Want
	missing = make([]Want, 0, len(wants))
	for _, w := range wants {
		if b.Disk.Lacks(w.Pack, int(w.Offset), int(w.Length)) {
			missing = append(missing, w)
		} else {
			cached = append(cached, w)
		}
	}
	for _, span := range replan(cached) {
		off, n := span.Bounds()
		data := b.Disk.Read(span[0].Pack, off, n)
		cipher := b.Key.Cipher(span[0].Pack, span[0].Salt)
		for _, w := range span {
			if data == nil || !cipher.Open(w.Ref, frameIn(w, off, data)) {
				missing = append(missing, w)
				continue
			}
			b.CacheRead.Add(int64(w.Length))
			b.accept(w, frameIn(w, off, data))
		}
	}
	slices.SortStableFunc(missing, func(a, b Want) int { return a.span - b.span })
	return missing
}

// fromStore reads spans of one pack with one request. If the bytes are damaged, it tries again with each half.
func (b *fetchBatch) fromStore(ctx context.Context, batch ...Span) {
	id := batch[0][0].Pack
	ranges := make([]store.Range, len(batch))
	for i, span := range batch {
		ranges[i].Off, ranges[i].N = span.Bounds()
	}
	var file *cache.File
	if !b.local(id) && !b.Disk.Off() {
		file = b.Disk.File(id)
	}
	var sealed []byte // The disk cache gets the frames as they are stored, still encrypted.
	cipher := b.Key.Cipher(id, batch[0][0].Salt)
	data, err := b.request(ctx, id, ranges, func(data []byte) bool {
		if file != nil {
			sealed = append(sealed[:0], data...)
		}
		for i, r := range ranges {
			if slices.ContainsFunc(batch[i], func(w Want) bool { return !cipher.Open(w.Ref, frameIn(w, r.Off, data)) }) {
				return false
			}
			data = data[r.N:]
		}
		return true
	})
	// If no copy has all of these frames intact, each frame may still be intact in some copy.
	corrupt := errors.Is(err, actor.ErrDamaged) && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrRuined)
	switch span := batch[0]; {
	case err == nil:
		for i, r := range ranges {
			for _, w := range batch[i] {
				b.accept(w, frameIn(w, r.Off, data))
			}
			if file != nil {
				b.cacheWrites = append(b.cacheWrites, cacheWrite{file: file, off: r.Off, data: sealed[:r.N]})
				sealed = sealed[r.N:]
			}
			data = data[r.N:]
		}
	case corrupt && len(batch) > 1:
		b.fromStore(ctx, batch[:len(batch)/2]...)
		b.fromStore(ctx, batch[len(batch)/2:]...)
	case corrupt && len(span) > 1:
		b.fromStore(ctx, span[:len(span)/2])
		b.fromStore(ctx, span[len(span)/2:])
	default:
		b.err = worst(b.err, err)
	}
}

// request reads ranges of a pack from the store, from a copy that intact accepts. A pack that is missing counts as
// damage.
//
// Preconditions: len(ranges) <= r.rangesPerRequest().
func (r *Reader) request(ctx context.Context, id actor.PackID, ranges []store.Range, intact func([]byte) bool) (data []byte, err error) {
	r.Requests.Add(1)
	off, n := ranges[0].Off, store.Total(ranges)
	check := func(data []byte) error {
		if len(data) != n || !intact(data) {
			return fmt.Errorf("checksum mismatch: it is damaged, forged, or sealed with another secret: %w", actor.ErrDamaged)
		}
		return nil
	}
	span := tracing.StoreCall(ctx, "store read", n)
	if len(ranges) == 1 {
		data, err = r.StoreOf(id).Read(ctx, id, off, n, check)
	} else {
		data, err = r.Store.(store.Gatherer).Gather(ctx, id, ranges, check)
	}
	span.End(err)
	if errors.Is(err, store.ErrNotFound) && r.isCold(id) {
		err = fmt.Errorf("%w: %w", ErrColdTier, actor.ErrColdPackGone)
	} else if err != nil && r.isCold(id) {
		err = fmt.Errorf("%w: %v", ErrColdTier, err)
	}
	if errors.Is(err, store.ErrNotFound) {
		err = fmt.Errorf("%w: %w", actor.ErrDamaged, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read pack %v at %d: %w", id, off, err)
	}
	r.Fetched.Add(int64(n))
	return data, nil
}
