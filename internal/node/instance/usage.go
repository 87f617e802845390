package instance

import "github.com/torpor-dev/torpor/internal/actor"

// Used implements node.CountingInstance. Only the actor's goroutine calls it.
func (inst *instance) Used() actor.Usage {
	if inst.sandbox == nil || inst.network == nil { // The instance was halted from the start.
		return actor.Usage{}
	}
	last := inst.used
	now := &inst.used
	now.CPU = max(inst.sandbox.TotalCPUTime().Milliseconds(), inst.cpuAtClose.Load(), last.CPU)
	now.Received, now.Sent = inst.network.Traffic()
	return actor.Usage{CPU: now.CPU - last.CPU, Received: now.Received - last.Received, Sent: now.Sent - last.Sent}
}
