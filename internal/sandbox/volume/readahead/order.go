package readahead

import (
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// An Order is read in batches of 2 MiB, three at a time, so that the store is read while the kernel reads.
	orderBatch = 2 << 20 / blockSize
	orderDepth = 3
)

// An Order is blocks of an image, in the order in which they are likely to be wanted.
type Order []uint32

// Encode writes each run of blocks as two varints: how far it begins from the end of the last, and its length.
func (o Order) Encode() (data []byte) {
	for end := int64(0); len(o) > 0; {
		n := 1
		for n < len(o) && o[n] == o[0]+uint32(n) {
			n++
		}
		data = binary.AppendVarint(data, int64(o[0])-end)
		data = binary.AppendVarint(data, int64(n))
		end = int64(o[0]) + int64(n)
		o = o[n:]
	}
	return data
}

// DecodeOrder returns up to limit blocks. An order is only a hint, so it stops at whatever it cannot read.
func DecodeOrder(data []byte, limit int) (o Order) {
	for next := int64(0); ; {
		gap, gapSize := binary.Varint(data)
		if gapSize <= 0 {
			return o
		}
		count, countSize := binary.Varint(data[gapSize:])
		if countSize <= 0 {
			return o
		}
		data = data[gapSize+countSize:]
		next += gap
		for range min(count, int64(limit-len(o))) {
			o = append(o, uint32(next))
			next++
		}
	}
}

// Read starts the kernel reading most of the blocks. Like NewPlan it leaves some out, so that a block which nobody
// wants any more is forgotten.
func (o Order) Read(ctx context.Context, c PageCache) error {
	layout, err := NewLayout(ctx, c.Source, c.Size, sortedSet(o))
	if err != nil {
		return err
	}
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(orderDepth)
	for batch := range slices.Chunk(sample(o), orderBatch) {
		batches.Go(func() error {
			plan, err := layout.Plan(ctx, sortedSet(batch))
			if err != nil {
				return err
			}
			return c.Read(plan)
		})
	}
	return batches.Wait()
}

func sortedSet(blocks []uint32) []uint32 { return slices.Compact(slices.Sorted(slices.Values(blocks))) }
