package daemon

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// These values are judgements. See journal/storms.md.
const (
	// The machine is strained while tasks wait for a processor, or for a disk, for more than strainedShare of the time.
	strainedShare = 0.25
	// A storm then gets one restore at a time for so many cores. Each is followed by twice as much work in its guest.
	coresPerRestore = 8
)

// stalls has how long tasks have ever waited for the machine's processors, and for its disks, as of some time.
type stalls struct {
	at               time.Time
	processors, disk time.Duration
}

// readStalls asks the kernel. One that keeps no such counts never seems strained.
func readStalls(proc procfs.FS, now time.Time) stalls {
	waited := func(resource string) time.Duration {
		stats, err := proc.PSIStatsForResource(resource)
		if err != nil || stats.Some == nil {
			return 0
		}
		return time.Duration(stats.Some.Total) * time.Microsecond
	}
	return stalls{at: now, processors: waited("cpu"), disk: waited("io")}
}

// restoresSince returns the argument of node.Node.LimitRestores, for a node that has so many cores.
func (s stalls) restoresSince(before stalls, cores int) int {
	waited := max(s.processors-before.processors, s.disk-before.disk)
	if waited.Seconds() <= strainedShare*s.at.Sub(before.at).Seconds() {
		return 0
	}
	return max(1, cores/coresPerRestore)
}

// watchStrain holds a storm's wakes back while the machine is strained. It runs until ctx ends.
func (d *daemon) watchStrain(ctx context.Context) {
	proc, _ := procfs.NewDefaultFS() // A node does not start without /proc.
	cores := runtime.NumCPU() / max(d.LocalNodes, 1)
	before := readStalls(proc, time.Now())
	limit := 0
	tick := time.Tick(measureEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		now := readStalls(proc, time.Now())
		if most := now.restoresSince(before, cores); most != limit {
			limit = most
			d.node.LimitRestores(limit)
		}
		before = now
	}
}
