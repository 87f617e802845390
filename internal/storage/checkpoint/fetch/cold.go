package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A request to a bucket takes some 30 ms, however little it asks for. So a cold pack is read in large blocks, each once,
// into the disk cache. The blocks are not checked, since whoever reads from there checks each frame.
const (
	// blockSize is what one connection to a hosted bucket carries in about half of that time.
	blockSize = 1 << 20
	// A node reads urgentBlocks at once for wakes and faults, and backgroundBlocks ahead of need. Both are judgements.
	urgentBlocks     = 32
	backgroundBlocks = 16
)

// ErrColdTier is wrapped by each failure to read a cold pack. A bucket has the only copy, and one that is confused cannot be
// told from one that has lost it. So no such failure counts as damage: the reader tries again, and the actor waits.
var ErrColdTier = errors.New("a cold pack cannot be read for now")

// A Block is an aligned part of a cold pack.
type Block struct {
	Pack actor.PackID
	store.Range
}

// Blocks returns the blocks of a pack of some size that hold the bytes from from up to to.
func Blocks(id actor.PackID, size, from, to int) (blocks []Block) {
	for off := from / blockSize * blockSize; off < min(to, size); off += blockSize {
		blocks = append(blocks, Block{id, store.Range{Off: off, N: min(blockSize, size-off)}})
	}
	return blocks
}

// blockReads has the reads of blocks that are in progress.
type blockReads struct {
	flights            singleflight.Group
	urgent, background chan struct{} // These are semaphores.
}

// StoreOf returns the store that has a pack.
func (r *Reader) StoreOf(id actor.PackID) store.Store {
	if r.isCold(id) {
		return r.Cold
	}
	return r.Store
}

func (r *Reader) isCold(id actor.PackID) bool { return r.Cold != nil && id.IsCold() }

// CacheBlocks brings the blocks that the disk cache lacks into it. It begins them in order, and stops at the first failure.
func (r *Reader) CacheBlocks(ctx context.Context, blocks []Block) error {
	turns := r.blocks.urgent
	if iopriority.Of(ctx) == iopriority.Background {
		turns = r.blocks.background
	}
	reads, reading := errgroup.WithContext(ctx)
	for _, b := range blocks {
		if r.Disk.Off() || reading.Err() != nil || r.Disk.Holds(b.Pack, b.Off, b.N) {
			continue
		}
		// The turn comes before the flight, so a fault never waits for a read that is still in a queue.
		select {
		case turns <- struct{}{}:
			reads.Go(func() error {
				defer func() { <-turns }()
				return r.cacheBlock(ctx, b)
			})
		case <-reading.Done():
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (r *Reader) cacheBlock(ctx context.Context, b Block) error {
	file := r.Disk.File(b.Pack)
	done := r.blocks.flights.DoChan(fmt.Sprint(b.Pack, b.Off), func() (any, error) {
		if r.Disk.Holds(b.Pack, b.Off, b.N) {
			return nil, nil
		}
		data, err := r.request(ctx, b.Pack, []store.Range{b.Range}, func([]byte) bool { return true })
		if err == nil {
			file.Write(b.Off, data)
		}
		return nil, err
	})
	select {
	case result := <-done:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// fromBlocks takes the frames of cold packs from their blocks, and returns the rest. A frame that it could not get
// must be read by itself, and only that read says why.
func (b *fetchBatch) fromBlocks(ctx context.Context, wants []Want) (missing []Want) {
	var blocks []Block
	for _, w := range wants {
		if b.isCold(w.Pack) {
			blocks = append(blocks, Blocks(w.Pack, w.PackSize, int(w.Offset), w.End())...)
		}
	}
	if len(blocks) == 0 {
		return wants
	}
	_ = b.CacheBlocks(ctx, slices.Compact(blocks))
	return b.fromDisk(wants)
}

// OpenFrames returns a whole cold pack of some size, in which the given frames have been checked and decrypted.
//
// Preconditions: there is a frame, and all are different ones of that pack.
func (r *Reader) OpenFrames(ctx context.Context, size int, frames []pack.Ref) ([]byte, error) {
	id := frames[0].Pack
	cipher := r.Key.Cipher(id, frames[0].Salt)
	open := func(data []byte) bool {
		return !slices.ContainsFunc(frames, func(f pack.Ref) bool { return f.End() > len(data) || !cipher.Open(f, data[f.Offset:f.End()]) })
	}
	if err := r.CacheBlocks(ctx, Blocks(id, size, 0, size)); err != nil {
		return nil, err
	}
	if data := r.Disk.Read(id, 0, size); open(data) {
		r.CacheRead.Add(int64(size))
		return data, nil
	}
	return r.request(ctx, id, []store.Range{{N: size}}, open)
}
