package instance

import "time"

// Stalled implements node.Instance.
func (inst *instance) Stalled() time.Duration { return inst.sandbox.Stats().FaultTime }

// StalledOnFiles implements node.Instance.
func (inst *instance) StalledOnFiles() time.Duration { return inst.reads.busyTime() }

// CPUTime implements node.Instance.
func (inst *instance) CPUTime() time.Duration { return inst.sandbox.CPUTime() }

// AwaitsStore implements node.Instance.
func (inst *instance) AwaitsStore() bool { return inst.sandbox.AwaitsStore() }

// Misses implements node.Instance.
func (inst *instance) Misses() int64 { return inst.sandbox.Stats().Faults + inst.reads.done.Load() }
