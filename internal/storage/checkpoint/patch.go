package checkpoint

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// A program that counts references or collects garbage changes a few words in each of many pages. For such a page, a save
// leaves the stored page where it is, as a base, and stores a patch: the XOR of the base and the new page.
//
// The patch of page n of index.Memory is page n of index.Patches. So the index, compaction and the checks treat it like
// any page. A patch is always against the base, and replaces the patch before it. A page therefore needs two frames at
// most, and they are read at the same time. journal/edit-bytes.md has the measurements.
const (
	// A page is patched if the words that differ from its base are at most one in patchShare of those that are not zero.
	patchShare = 4
	// basesTimeout bounds the wait for one window of bases, which are on this machine. It is a judgement.
	basesTimeout = 250 * time.Millisecond

	wordSize = 8
)

// writePatches stores patches for those of the sorted pages of memory that have changed little. It returns the others,
// which the caller must store whole.
func (s *save) writePatches(pages []uint32, get func(uint32) ([]byte, error)) (whole []uint32, err error) {
	// A patch frees nothing, and a full store has room only for a save that does.
	_, nearlyFull := s.im.engine.nearlyFull()
	patching := !nearlyFull && s.im.noRoom == nil
	for part := range slices.Chunk(pages, window) {
		var patches map[uint32][]byte
		if patching {
			patches, patching = s.makePatches(part, get)
		}
		patched := slices.Sorted(maps.Keys(patches))
		if err := s.out.write(index.Patches, patched, func(n uint32) ([]byte, error) { return patches[n], nil }); err != nil {
			return nil, err
		}
		whole = append(whole, without(part, patched)...)
	}
	s.out.clear(index.Patches, whole)
	return whole, nil
}

// makePatches returns the patches that are worth storing, by page. It also reports whether it could read every base that it
// wanted. A page whose base it could not read has no patch.
func (s *save) makePatches(pages []uint32, get func(uint32) ([]byte, error)) (patches map[uint32][]byte, readAll bool) {
	pages = s.withNearBases(pages)
	s.prefetch(index.Memory, pages)
	pages = slices.DeleteFunc(pages, func(n uint32) bool {
		data, err := get(n) // The error comes again when the page is stored whole.
		return err != nil || pack.LooksRandom(data)
	})
	ctx, cancel := context.WithTimeout(iopriority.With(s.ctx, iopriority.Upload), basesTimeout)
	defer cancel()
	var mu sync.Mutex
	patches = map[uint32][]byte{}
	err := s.parent.readPages(ctx, index.Memory, pages, forPatch, func(bases []page) error {
		for _, base := range bases {
			if data, err := get(base.n); err == nil && changedLittle(base.data, data) {
				patch := make([]byte, pageSize)
				subtle.XORBytes(patch, base.data, data)
				mu.Lock()
				patches[base.n] = patch
				mu.Unlock()
			}
		}
		return nil
	})
	return patches, err == nil
}

// withNearBases returns those of the pages whose bases can be read without the network.
func (s *save) withNearBases(pages []uint32) (near []uint32) {
	wants, frames, _ := s.parent.locate(index.Memory, pages) // A damaged index gives no bases.
	for i, w := range wants {
		if s.parent.reader.IsNear(w.Ref) {
			near = append(near, frames[i].pages...)
		}
	}
	slices.Sort(near)
	return near
}

// changedLittle reports whether a page is worth storing as a patch of base.
func changedLittle(base, data []byte) bool {
	changed, filled := 0, 0
	for at := 0; at < pageSize && changed*patchShare <= pageSize/wordSize; at += wordSize {
		word := binary.NativeEndian.Uint64(data[at:])
		if word != binary.NativeEndian.Uint64(base[at:]) {
			changed++
		}
		if word != 0 {
			filled++
		}
	}
	return changed*patchShare <= filled
}

// encodePatches is encodePages for patches. They all go in one frame.
func encodePatches(pages []uint32, get func(uint32) ([]byte, error), buf []byte) (pieces []piece, zeros []uint32, err error) {
	for _, n := range pages {
		patch, err := get(n)
		if err != nil {
			return nil, nil, err
		}
		if isZero(patch) {
			zeros = append(zeros, n)
		} else {
			buf = append(buf, patch...)
		}
	}
	if len(buf) > 0 {
		pieces = []piece{{pack.Sparse(buf), without(pages, zeros)}}
	}
	return pieces, zeros, nil
}

// A flip is one word of a patch that is not zero.
type flip struct {
	at   int
	bits uint64
}

// readFlips reads the patches of some sorted pages. After a failure it still returns as many as it can.
func (s *storedCheckpoint) readFlips(ctx context.Context, pages []uint32) (map[uint32][]flip, error) {
	var mu sync.Mutex
	byPage := make(map[uint32][]flip, len(pages))
	err := s.readPages(ctx, index.Patches, pages, forGuest, func(patches []page) error {
		flips := make([]flip, 0, pageSize/wordSize)
		for _, patch := range patches {
			flips = flips[:0]
			for at := 0; at < pageSize; at += wordSize {
				if bits := binary.NativeEndian.Uint64(patch.data[at:]); bits != 0 {
					flips = append(flips, flip{at, bits})
				}
			}
			mu.Lock()
			byPage[patch.n] = slices.Clone(flips)
			mu.Unlock()
		}
		return nil
	})
	return byPage, err
}

// readForGuest is readPages for a guest, or a sweep. Memory has its patches applied.
func (s *storedCheckpoint) readForGuest(ctx context.Context, space index.Space, pages []uint32, sweep bool,
	fn func([]page) error) error {
	read := s.readFew
	if sweep {
		read = s.sweep
	}
	var patched []uint32
	if space == index.Memory {
		patched = s.index.Among(index.Patches, pages)
	}
	if len(patched) == 0 {
		return read(ctx, space, pages, fn)
	}
	var flipsCame atomic.Bool
	awaitFlips := sync.OnceValues(func() (map[uint32][]flip, error) {
		defer flipsCame.Store(true)
		return s.readFlips(ctx, patched)
	})
	go awaitFlips()
	isPatched := func(p page) bool {
		_, found := slices.BinarySearch(patched, p.n)
		return found
	}
	pass := func(batch []page) error {
		var bases []*page
		for i, p := range batch {
			if isPatched(p) {
				bases = append(bases, &batch[i])
			}
		}
		if len(bases) == 0 {
			return fn(batch)
		}
		flips, _ := awaitFlips()
		buf, free := buffer.Get(len(bases) * pageSize)
		defer free()
		for i, base := range bases {
			base.data = applyFlips(buf[i*pageSize:][:pageSize], base.data, flips[base.n])
		}
		return fn(slices.DeleteFunc(batch, func(p page) bool { return p.data == nil }))
	}
	// A sweep must not wait for the patches while it holds the node's buffers. It keeps copies of the bases that come
	// before them, or waits for them first if those could be too many.
	if sweep && int64(len(patched))*pageSize > s.reader.RAM.Limit()/2 {
		_, _ = awaitFlips()
	}
	var mu sync.Mutex
	var early []page
	err := read(ctx, space, pages, func(batch []page) error {
		if sweep && !flipsCame.Load() {
			batch = slices.DeleteFunc(batch, func(p page) bool {
				if !isPatched(p) {
					return false
				}
				mu.Lock()
				defer mu.Unlock()
				early = append(early, page{p.n, bytes.Clone(p.data)})
				return true
			})
		}
		return pass(batch)
	})
	_, patchErr := awaitFlips()
	for batch := range slices.Chunk(early, runPages) {
		if err == nil {
			err = pass(batch)
		}
	}
	return errors.Join(err, patchErr)
}

// applyFlips fills into with a base and its patch, and returns it. If there are no flips, the patch could not be read, and it
// returns nil.
func applyFlips(into, base []byte, flips []flip) []byte {
	if flips == nil {
		return nil
	}
	copy(into, base)
	for _, f := range flips {
		binary.NativeEndian.PutUint64(into[f.at:], binary.NativeEndian.Uint64(into[f.at:])^f.bits)
	}
	return into
}
