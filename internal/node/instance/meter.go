package instance

import "time"

// Stalled implements node.Meter.
func (g *guest) Stalled() time.Duration { return g.sandbox.Stats().FaultTime }

// CPUTime implements node.Meter.
func (g *guest) CPUTime() time.Duration { return g.sandbox.CPUTime() }
