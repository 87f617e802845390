package instance

import "time"

// Stalled implements node.Meter.
func (inst *instance) Stalled() time.Duration { return inst.sandbox.Stats().FaultTime }

// CPUTime implements node.Meter.
func (inst *instance) CPUTime() time.Duration { return inst.sandbox.CPUTime() }

// AwaitsStore implements node.StoreWaiter.
func (inst *instance) AwaitsStore() bool { return inst.sandbox.AwaitsStore() }
