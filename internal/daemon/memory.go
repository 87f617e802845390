package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// This file divides the node's bound on RAM among its parts. journal/memory-bound.md explains the design.

const (
	// measureEvery is how often the node measures what it holds apart from its guests.
	measureEvery = 200 * time.Millisecond
	// minGuestMemory is what the guests get even if the bound is too small for the node itself.
	minGuestMemory = 192 << 20

	// These were measured while three guests were saved at once, on a node of 1 GiB.
	//
	// otherHeap is what is live in the heap beside the engine's memory: the registry, the codecs, the pages' digests, and scratch space.
	otherHeap = 56 << 20
	// kernelMemory is the kernel's records of the node, and its cache of the registry's files.
	kernelMemory = 24 << 20

	// volumeServerMemory is set aside for the volume server, which takes about that much as soon as one guest writes large files.
	volumeServerMemory = 64 << 20
	// minSlack is the least that is left for guests that outgrow their estimates. It is a judgement.
	minSlack = 64 << 20
)

// fitMemory lowers a bound that is above what the machine or the cgroup has. The node's own heap and caches are sized by the bound,
// and to park guests fills them, so the kernel would otherwise kill the node just when RAM is short.
func (d *daemon) fitMemory(context.Context) error {
	own, err := cgroup.Own()
	if err != nil {
		return nil // The pool of sandboxes reports that, with advice.
	}
	if machine := own.Capacity().Bytes; d.Memory > machine {
		d.Log.Warn("--node-memory is more than this machine has, so the node keeps to that", "bytes", machine)
		d.Memory = machine
	}
	return nil
}

// share returns one part in so many of the bound's first GiB, and half as much of the rest, up to 1 GiB in all.
// A large node's caches need not grow as fast as its guests' RAM.
func (d *daemon) share(parts int64) int64 {
	first := min(d.Memory, 1<<30)
	return min((first+(d.Memory-first)/2)/parts, 1<<30)
}

// engineMemory is for cached frames, unsaved pages, and the packs that are being saved. It is part of the heap.
func (d *daemon) engineMemory() int64 { return d.share(8) }

// heapMemory is what the Go heap may fill with garbage before it is collected. It is enough for an engine that is full,
// because saves begin after the guests have been let in, and a heap that grew only then would pass the bound.
func (d *daemon) heapMemory() int64 {
	return max(heapFor(d.engineMemory()+otherHeap), d.engineMemory()+d.share(16))
}

// heapFor returns the least room for a heap in which so many bytes are live. With less, the garbage collector would run without end.
func heapFor(live int64) int64 { return live*5/4 + 32<<20 }

// margin is for what the node cannot measure, or not in time. A pack that is being saved can be in the kernel's cache
// twice before warmMemory counts it: on its way to the disk cache, and on its way to a store in a folder.
func (d *daemon) margin() int64 {
	return max(min(d.Memory/16, 1<<30), kernelMemory+2*checkpoint.PackMemory(d.engineMemory())+minSlack)
}

// warmMemory is for the kernel's cache of the disk cache, of spilled pages, and of what the node reads from a store server's files.
func (d *daemon) warmMemory() int64 { return d.share(16) }

// requestMemory is the most for the requests in progress, and idleConnMemory for the other connections.
// Neither is set aside: they are part of the heap, which is measured, and taken from the guests' part.
func (d *daemon) requestMemory() int64  { return min(d.Memory/8, 1<<30) }
func (d *daemon) idleConnMemory() int64 { return min(max(d.Memory/16, 256<<20), 1<<30) }

// flowMemory is the most for the guests' outbound connections. It is not set aside either.
func (d *daemon) flowMemory() int64 { return d.Memory / 6 }

// registryHeap is the live heap past which a node that runs its own registry lets nothing be added to that. Nothing else
// bounds the registry's index, and this leaves the guests about their minimum on a small node.
func (d *daemon) registryHeap() int64 { return max(d.Memory*2/5, 256<<20) }

// registryIsTooLarge reports whether the heap has passed that. A small registry is not the cause, and goes on growing:
// otherwise whoever fills the router's or the guests' buffers could have everybody's creations refused.
func (d *daemon) registryIsTooLarge(inUse int64) bool {
	return d.liveHeap.Load() > d.registryHeap() && inUse > d.registryHeap()/16
}

// strainedHeap is the live heap past which the router takes no more from tokens that have many requests. All that is
// counted stays below it, so it is a backstop for what is not.
func (d *daemon) strainedHeap() int64 { return max(d.Memory, 1<<30) * 3 / 4 }

func (d *daemon) isStrained() bool { return d.liveHeap.Load() > d.strainedHeap() }

// spares returns how many sandboxes are started ahead of need: one for each worker, as far as the RAM allows, and at most 16.
func (d *daemon) spares() int { return int(min(int64(d.Workers), 16, 1+d.Memory/(256<<20))) }

// startMemoryBound gives the guests what the rest of the node leaves of its bound, or what the machine has room for if that is less.
func (d *daemon) startMemoryBound() {
	network.SetFlowMemory(d.flowMemory())
	var own atomic.Int64
	var need guestsNeed
	lowered := mostLowered()
	rebalance := func() {
		d.shareCache(lowered)
		room := max(d.runtime.Sandboxes.Room(d.node.GuestBytes()), minGuestMemory)
		d.node.SetMachineRoom(room)

		busy := d.node.BusyBytes() + d.runtime.Templates.Cached()
		lack := need.note(busy, time.Now()) - (d.Memory - d.ownMemory(loan{}))
		lent := d.lendable(readMetrics("/gc/heap/live:bytes")).upTo(lack)
		d.warm.SetLimit(d.warmMemory() - lent.warm)
		d.limitHeap(lent.heap)
		own.Store(d.ownMemory(lent))
		forGuests := min(max(d.Memory-own.Load(), min(d.Memory, minGuestMemory)), room)

		// The memory that guests have in common counts once, and may take up to a third of their part.
		if d.ShareTemplates {
			d.runtime.Loans.SetLimit(forGuests / 3)
		}
		forGuests = max(forGuests-d.runtime.Loans.Bytes(), forGuests/3)

		// The templates' cached files are the guests' too, and may take up to half of their part.
		d.runtime.Templates.SetLimit(forGuests / 2)
		forActors := max(forGuests-d.runtime.Templates.Cached(), forGuests/4)
		d.node.SetMemory(forActors)
		d.node.SetLentMemory(lent.total())
		d.runtime.SpareRAM.Store(forActors - d.node.GuestBytes())
	}
	rebalance()
	d.background(d.watchStrain)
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

// limitHeap sets Go's memory limit. That is heapMemory less what is lent to the guests, unless more is live than was foreseen.
//
// The gaps between objects and the runtime's own records count against that limit, and would take most of the room for garbage.
// So they are added, as far as the node can spare the RAM. One of up to 1 GiB cannot. See journal/small-cycles.md.
func (d *daemon) limitHeap(lent int64) {
	live := readMetrics("/gc/heap/live:bytes")
	stacks := readMetrics("/memory/classes/heap/stacks:bytes")
	overhead := readMetrics("/memory/classes/heap/unused:bytes", "/memory/classes/metadata/mspan/inuse:bytes",
		"/memory/classes/metadata/other:bytes", "/memory/classes/profiling/buckets:bytes", "/memory/classes/other:bytes")
	spare := max(d.Memory-1<<30, 0) / 12
	d.liveHeap.Store(live)
	debug.SetMemoryLimit(max(d.heapMemory()-lent, heapFor(live)+stacks+min(overhead, spare)))
}

// readMetrics returns the sum of some of the runtime's metrics.
func readMetrics(names ...string) (sum int64) {
	samples := make([]metrics.Sample, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += int64(sample.Value.Uint64())
	}
	return sum
}

// ownMemory returns the RAM that the node holds or sets aside for everything but its guests.
func (d *daemon) ownMemory(lent loan) int64 {
	process := max(privateMemory(os.Getpid()), d.heapMemory()-lent.heap)
	volumeServer := max(privateMemory(d.runtime.Volumes.Pid()), volumeServerMemory)
	return process + volumeServer + d.runtime.Sandboxes.SpareBytes() + d.warmMemory() - lent.warm + d.margin()
}

// privateMemory returns the RAM of a process, but for its program's text, or zero if it is gone.
func privateMemory(pid int) int64 {
	p, _ := procfs.NewProc(pid)
	status, _ := p.NewStatus()
	return int64(status.RssAnon + status.VmPTE)
}
