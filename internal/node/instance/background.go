package instance

import "time"

// These methods implement node.Instance.

func (inst *instance) CanStop() bool     { return inst.sandbox.CanStop() }
func (inst *instance) Connections() int  { return inst.network.Connections() }
func (inst *instance) CountSleep() error { return inst.unlessHalted(inst.sandbox.CountSleep()) }

// catchUp has a guest that has just been restored frozen count the time since its cut. After an error, the instance is closed.
func (inst *instance) catchUp(thaw bool) error {
	err := inst.CountSleep()
	if err == nil && thaw {
		err = inst.Thaw()
	}
	if err != nil {
		inst.Close()
	}
	return err
}

func (inst *instance) NextTimer() (time.Duration, error) {
	next, err := inst.sandbox.NextTimer()
	return next, inst.unlessHalted(err)
}

func (inst *instance) LastTraffic() time.Time    { return inst.network.LastTraffic() }
func (inst *instance) LastWatchEvent() time.Time { return inst.sandbox.LastWatchEvent() }
