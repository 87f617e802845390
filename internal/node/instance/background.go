package instance

import "time"

// These methods implement node.Instance.

func (inst *instance) CanStop() bool     { return inst.sandbox.CanStop() }
func (inst *instance) Connections() int  { return inst.network.Connections() }
func (inst *instance) CountSleep() error { return inst.unlessHalted(inst.sandbox.CountSleep()) }

func (inst *instance) NextTimer() (time.Duration, error) {
	next, err := inst.sandbox.NextTimer()
	return next, inst.unlessHalted(err)
}

func (inst *instance) LastWatchEvent() time.Time { return inst.sandbox.LastWatchEvent() }
