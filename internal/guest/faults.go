package guest

import (
	"time"

	"github.com/torpor-dev/torpor/internal/metrics"
	"github.com/torpor-dev/torpor/internal/volume"
)

// timedDisk counts the reads of a guest's file system, those made ahead of it too.
type timedDisk struct {
	volume.Device
	metrics *metrics.Metrics
}

func (d timedDisk) ReadAt(p []byte, off int64) error {
	began := time.Now()
	err := d.Device.ReadAt(p, off)
	d.metrics.Faults.WithLabelValues("disk").Inc()
	d.metrics.FaultSeconds.WithLabelValues("disk").Add(time.Since(began).Seconds())
	d.metrics.LoadedBytes.WithLabelValues("disk").Add(float64(len(p)))
	return err
}

// countFaults adds what the pager has done since the last call.
func (g *guest) countFaults() {
	now, last := g.sandbox.Stats(), g.counted
	g.counted = now
	g.metrics.Faults.WithLabelValues("memory").Add(float64(now.Faults - last.Faults))
	g.metrics.FaultSeconds.WithLabelValues("memory").Add((now.FaultTime - last.FaultTime).Seconds())
	g.metrics.LoadedBytes.WithLabelValues("memory").Add(float64(now.Faulted - last.Faulted))
	g.metrics.LoadedBytes.WithLabelValues("ahead").Add(float64(now.Prefetched - last.Prefetched))
}
