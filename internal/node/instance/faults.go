package instance

import (
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// timedDisk counts the reads of a guest's file system, those made ahead of it too.
type timedDisk struct {
	volume.Device
	metrics *metrics.Metrics
	reads   *progress
}

// progress tells a disk that is stalled from one that is kept busy.
type progress struct{ open, done, seen atomic.Int64 }

// stalled reports whether a read is open, and none has ended since the last call.
func (p *progress) stalled() bool {
	done := p.done.Load()
	return p.seen.Swap(done) == done && p.open.Load() > 0
}

func (d timedDisk) ReadAt(p []byte, off int64) error {
	began := time.Now()
	d.reads.open.Add(1)
	err := d.Device.ReadAt(p, off)
	d.reads.done.Add(1)
	d.reads.open.Add(-1)
	d.metrics.Faults.WithLabelValues("disk").Inc()
	d.metrics.FaultSeconds.WithLabelValues("disk").Add(time.Since(began).Seconds())
	d.metrics.LoadedBytes.WithLabelValues("disk").Add(float64(len(p)))
	return err
}

// countFaults adds what the pager has done since the last call.
func (g *guest) countFaults() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, last := g.sandbox.Stats(), g.counted
	g.counted = now
	g.metrics.Faults.WithLabelValues("memory").Add(float64(now.Faults - last.Faults))
	g.metrics.FaultSeconds.WithLabelValues("memory").Add((now.FaultTime - last.FaultTime).Seconds())
	g.metrics.LoadedBytes.WithLabelValues("memory").Add(float64(now.Faulted - last.Faulted))
	g.metrics.LoadedBytes.WithLabelValues("ahead").Add(float64(now.Prefetched - last.Prefetched))
	g.metrics.ImageBytes.WithLabelValues("written").Add(float64(now.ToImage - last.ToImage))
	g.metrics.ImageBytes.WithLabelValues("loaded").Add(float64(now.FromImage - last.FromImage))
	g.metrics.ImageBytes.WithLabelValues("lost").Add(float64(now.ImageLost - last.ImageLost))
}
