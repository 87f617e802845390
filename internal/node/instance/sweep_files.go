package instance

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// sweptDisk counts the blocks that are swept, since the kernel's reads of them never reach the disk.
type sweptDisk struct {
	*checkpoint.Space
	metrics *metrics.Metrics
}

func (d *sweptDisk) Sweep(ctx context.Context, blocks []uint32, fn func(first uint32, data []byte) error) error {
	loaded := d.metrics.LoadedBytes.WithLabelValues("disk")
	mark := d.SweptMarker()
	return d.Space.Sweep(ctx, blocks, func(first uint32, data []byte) error {
		loaded.Add(float64(len(data)))
		start, _ := slices.BinarySearch(blocks, first)
		mark(blocks[start:][:len(data)/actor.PageSize])
		return fn(first, data)
	})
}

// sweepRoom implements readahead.SweepRoom. A guest's swept files may fill half of the RAM that the node has to spare,
// and no more than the guest could have cached by itself.
type sweepRoom struct {
	*cgroup.BusyMeter
	spare *atomic.Int64 // spare is Runtime.SpareRAM.
	most  int64         // most is the guest's limit on memory, as it was at the wake.
}

func (r sweepRoom) Limit(held int64) int64 { return min(r.most, (held+r.spare.Load())/2) }
func (r sweepRoom) Take(bytes int64)       { r.spare.Add(-bytes) }

var _ node.RequestNoter = (*instance)(nil)

// NoteRequest implements node.RequestNoter.
func (inst *instance) NoteRequest() { inst.volume.NoteRequest() }

// mostGuessed bounds Guessed, since a guest may well have needed what was swept. A node's slack covers two such mistakes.
const mostGuessed = 32 << 20

var _ node.Guesser = (*instance)(nil)

// Guessed implements node.Guesser.
func (inst *instance) Guessed() int64 {
	files, _ := inst.volume.Swept()
	return min(files+inst.sandbox.Stats().OwnSwept, mostGuessed)
}

// sweptInodes returns what the kernel holds for the inodes of the files that have been swept.
func (inst *instance) sweptInodes() int64 {
	_, inodes := inst.volume.Swept()
	return inodes
}
