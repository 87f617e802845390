package guest

import "time"

// Stalled implements node.Meter.
func (g *guest) Stalled() time.Duration { return g.sandbox.Stats().FaultTime }
