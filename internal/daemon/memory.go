package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// weighEvery is how often the node measures what it holds apart from its guests.
	weighEvery = 200 * time.Millisecond
	// leastForGuests is theirs even if the bound is too small for the node itself.
	leastForGuests = 192 << 20
)

// engineMemory is for cached frames and unsaved pages. It is part of the heap.
func (d *daemon) engineMemory() int64 { return min(d.Memory/8, 1<<30) }

// heapMemory is what the Go heap may fill with garbage before it is collected.
func (d *daemon) heapMemory() int64 { return d.engineMemory() + min(max(d.Memory/16, 96<<20), 1<<30) }

// warmMemory is for the kernel's cache of the disk cache, and of spilled pages.
func (d *daemon) warmMemory() int64 { return d.Memory / 16 }

// requestMemory is the most for the requests in progress, and crowdMemory for the other connections.
// Neither is set aside: they are part of the heap, which is weighed, and taken from the guests' part.
func (d *daemon) requestMemory() int64 { return min(d.Memory/8, 1<<30) }
func (d *daemon) crowdMemory() int64   { return min(max(d.Memory/16, 256<<20), 1<<30) }

func (d *daemon) spares() int { return int(min(int64(d.Workers), 16, 1+d.Memory/(256<<20))) }

// keepMemory gives the guests what the rest of the node leaves of its bound.
func (d *daemon) keepMemory() {
	var own atomic.Int64
	lowered := mostLowered()
	weigh := func() {
		d.shareCache(lowered)

		// The limit stays well above what is live, or the collector would run without end.
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(live)
		debug.SetMemoryLimit(max(d.heapMemory(), int64(live[0].Value.Uint64()*5/4+live[1].Value.Uint64())+32<<20))

		// The margin is for the kernel's own records, and for guests that outgrow their estimates.
		margin := d.Memory / 16
		own.Store(max(private(os.Getpid()), d.heapMemory()) + private(d.runtime.Volumes.Pid()) +
			d.runtime.Sandboxes.SpareBytes() + d.warmMemory() + margin)
		forGuests := max(d.Memory-own.Load(), min(d.Memory, leastForGuests))

		// The templates' cached files are the guests' too, and may take up to half of their part.
		d.runtime.Templates.Shrink(forGuests / 2)
		d.node.SetMemory(max(forGuests-d.runtime.Templates.Cached(), forGuests/4))
	}
	weigh()
	d.metrics.Gauge("torpor_own_memory_bytes", "RAM that the node holds or sets aside for its heap, caches and spare sandboxes.", own.Load)
	d.background(func(ctx context.Context) {
		for tick := time.Tick(weighEvery); ; weigh() {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
		}
	})
}

// private returns the RAM of a process, but for its program's text, or zero if it is gone.
func private(pid int) int64 {
	p, _ := procfs.NewProc(pid)
	status, _ := p.NewStatus()
	return int64(status.RssAnon + status.VmPTE)
}
