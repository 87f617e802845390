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

// This file divides the node's bound on RAM among its parts. journal/memory-bound.md explains the design.

const (
	// measureEvery is how often the node measures what it holds apart from its guests.
	measureEvery = 200 * time.Millisecond
	// minGuestMemory is what the guests get even if the bound is too small for the node itself.
	minGuestMemory = 192 << 20
)

// engineMemory is for cached frames and unsaved pages. It is part of the heap.
func (d *daemon) engineMemory() int64 { return min(d.Memory/8, 1<<30) }

// heapMemory is what the Go heap may fill with garbage before it is collected.
func (d *daemon) heapMemory() int64 { return d.engineMemory() + min(max(d.Memory/16, 96<<20), 1<<30) }

// warmMemory is for the kernel's cache of the disk cache, and of spilled pages.
func (d *daemon) warmMemory() int64 { return d.Memory / 16 }

// requestMemory is the most for the requests in progress, and idleConnMemory for the other connections.
// Neither is set aside: they are part of the heap, which is measured, and taken from the guests' part.
func (d *daemon) requestMemory() int64  { return min(d.Memory/8, 1<<30) }
func (d *daemon) idleConnMemory() int64 { return min(max(d.Memory/16, 256<<20), 1<<30) }

// spares returns how many sandboxes are started ahead of need: one for each worker, as far as the RAM allows, and at most 16.
func (d *daemon) spares() int { return int(min(int64(d.Workers), 16, 1+d.Memory/(256<<20))) }

// startMemoryBound gives the guests what the rest of the node leaves of its bound.
func (d *daemon) startMemoryBound() {
	var own atomic.Int64
	lowered := mostLowered()
	rebalance := func() {
		d.shareCache(lowered)
		d.limitHeap()
		own.Store(d.ownMemory())
		forGuests := max(d.Memory-own.Load(), min(d.Memory, minGuestMemory))

		// The templates' cached files are the guests' too, and may take up to half of their part.
		d.runtime.Templates.Shrink(forGuests / 2)
		d.node.SetMemory(max(forGuests-d.runtime.Templates.Cached(), forGuests/4))
	}
	rebalance()
	d.metrics.Gauge("torpor_own_memory_bytes", "RAM that the node holds or sets aside for its heap, caches and spare sandboxes.", own.Load)
	d.background(func(ctx context.Context) {
		tick := time.Tick(measureEvery)
		for {
			select {
			case <-ctx.Done():
				return
			case <-tick:
				rebalance()
			}
		}
	})
}

// limitHeap sets Go's memory limit. It keeps that well above what is live, or the garbage collector would run without end.
func (d *daemon) limitHeap() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	live := samples[0].Value.Uint64()
	stacks := samples[1].Value.Uint64()
	debug.SetMemoryLimit(max(d.heapMemory(), int64(live*5/4+stacks)+32<<20))
}

// ownMemory returns the RAM that the node holds or sets aside for everything but its guests.
func (d *daemon) ownMemory() int64 {
	process := max(privateMemory(os.Getpid()), d.heapMemory())
	volumeServer := privateMemory(d.runtime.Volumes.Pid())
	// The margin is for the kernel's own records, and for guests that outgrow their estimates.
	margin := d.Memory / 16
	return process + volumeServer + d.runtime.Sandboxes.SpareBytes() + d.warmMemory() + margin
}

// privateMemory returns the RAM of a process, but for its program's text, or zero if it is gone.
func privateMemory(pid int) int64 {
	p, _ := procfs.NewProc(pid)
	status, _ := p.NewStatus()
	return int64(status.RssAnon + status.VmPTE)
}
