package instance

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// Nothing shows which swept blocks the guest goes on to use. If all counted as used, they would drown the real ones in the history,
// and a guest that always reads the same few hundred files would be swept at every wake. So they count only if the actor has
// at most maxRemembered blocks of its own, which a fill can afford to bring whole. journal/file-sweeps.md has the figures.
// A small disk's do not count either: it is swept again instead, which is quicker than to prefetch them.
const maxRemembered = 64 << 20 / actor.PageSize

// sweptDisk counts the blocks that are swept, since the kernel's reads of them never reach the disk.
type sweptDisk struct {
	*checkpoint.Space
	metrics    *metrics.Metrics
	remembered atomic.Bool // remembered is set if swept blocks count as used.
}

// OwnCounts comes before each burst of sweeps.
func (d *sweptDisk) OwnCounts(groupSize uint32) map[uint32]int {
	counts := d.Space.OwnCounts(groupSize)
	own := 0
	for _, count := range counts {
		own += count
	}
	d.remembered.Store(own <= maxRemembered && !d.IsSmall())
	return counts
}

func (d *sweptDisk) Sweep(ctx context.Context, blocks []uint32, fn func(first uint32, data []byte) error) error {
	loaded := d.metrics.LoadedBytes.WithLabelValues("disk")
	return d.Space.Sweep(ctx, blocks, func(first uint32, data []byte) error {
		loaded.Add(float64(len(data)))
		if d.remembered.Load() {
			start, _ := slices.BinarySearch(blocks, first)
			d.MarkUsed(blocks[start:][:len(data)/actor.PageSize])
		}
		return fn(first, data)
	})
}

// sweepRoom implements readahead.SweepRoom. A guest's swept files may fill half of the RAM that the node has to spare,
// and no more than the guest could have cached by itself.
type sweepRoom struct {
	spare *atomic.Int64 // spare is Runtime.SpareRAM.
	most  int64         // most is the guest's limit on memory, as it was at the wake.
}

func (r sweepRoom) Limit(held int64) int64 { return min(r.most, (held+r.spare.Load())/2) }
func (r sweepRoom) Take(bytes int64)       { r.spare.Add(-bytes) }

// sweptInodes returns what the kernel holds for the inodes of the files that have been swept.
func (inst *instance) sweptInodes() int64 {
	_, inodes := inst.volume.Swept()
	return inodes
}
