package instance

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// timedDisk counts and times the reads of a guest's file system, including those that are made ahead of the guest.
type timedDisk struct {
	volume.Device
	metrics *metrics.Metrics
	reads   *progress
}

// progress tells a disk that is stalled from one that is kept busy.
type progress struct {
	open atomic.Int64 // open counts the reads in progress.
	done atomic.Int64 // done counts the reads that have ended.
	seen atomic.Int64 // seen is done as of the last call of stalled.

	mu        sync.Mutex    // mu guards the fields below, and the changes of open.
	busy      time.Duration // busy is for how long any read was open, until busySince.
	busySince time.Time
}

// addOpen changes the count of reads in progress.
func (p *progress) addOpen(n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.open.Add(n) > n {
		p.busy += now.Sub(p.busySince)
	}
	p.busySince = now
}

// busyTime returns for how long any read has been open. Reads that overlap count once.
func (p *progress) busyTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.busy
}

// stalled reports whether a read is open, and none has ended since the last call.
func (p *progress) stalled() bool {
	done := p.done.Load()
	return p.seen.Swap(done) == done && p.open.Load() > 0
}

func (d timedDisk) ReadAt(p []byte, off int64) error {
	began := time.Now()
	d.reads.addOpen(1)
	err := d.Device.ReadAt(p, off)
	d.reads.done.Add(1)
	d.reads.addOpen(-1)
	d.metrics.Faults.WithLabelValues("disk").Inc()
	d.metrics.FaultSeconds.WithLabelValues("disk").Add(time.Since(began).Seconds())
	d.metrics.LoadedBytes.WithLabelValues("disk").Add(float64(len(p)))
	return err
}

// countFaults adds to the metrics what the pager has done since the last call.
func (inst *instance) countFaults() {
	inst.mu.Lock()
	defer inst.mu.Unlock()
	now := inst.sandbox.Stats()
	last := inst.counted
	inst.counted = now
	inst.metrics.Faults.WithLabelValues("memory").Add(float64(now.Faults - last.Faults))
	inst.metrics.FaultSeconds.WithLabelValues("memory").Add((now.FaultTime - last.FaultTime).Seconds())
	inst.metrics.LoadedBytes.WithLabelValues("memory").Add(float64(now.Faulted - last.Faulted))
	inst.metrics.LoadedBytes.WithLabelValues("ahead").Add(float64(now.Prefetched - last.Prefetched))
	inst.metrics.Sweeps.Add(float64(now.Sweeps - last.Sweeps))
	inst.metrics.ImageBytes.WithLabelValues("written").Add(float64(now.ToImage - last.ToImage))
	inst.metrics.ImageBytes.WithLabelValues("loaded").Add(float64(now.FromImage - last.FromImage))
	inst.metrics.ImageBytes.WithLabelValues("lost").Add(float64(now.ImageLost - last.ImageLost))
}
