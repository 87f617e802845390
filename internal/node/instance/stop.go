package instance

// These methods stop a guest that waits, and let it go on. They are described in node.Instance.

func (inst *instance) Blocked() <-chan struct{}  { return inst.sandbox.Blocked() }
func (inst *instance) Runnable() <-chan struct{} { return inst.sandbox.Runnable() }

func (inst *instance) StopIfBlocked() (bool, error) {
	stopped, err := inst.sandbox.StopIfBlocked()
	return stopped, inst.unlessHalted(err)
}

func (inst *instance) Preempt() error { return inst.unlessHalted(inst.sandbox.Preempt()) }

// Continue is Thaw, since the sandbox knows whether its guest is stopped or frozen.
func (inst *instance) Continue() error { return inst.Thaw() }

// RanSinceCut leaves out what the sentry has done for a stopped guest, such as to acknowledge bytes. A restore
// resets the connections that those came by, so the cut is still a state that the guest can go on from. See also ArrivedSinceCut.
// It is always true of a halted guest, which has lost its memory.
func (inst *instance) RanSinceCut() bool {
	return inst.halted.Load() || inst.sandbox.RanSinceSave()
}

func (haltedInstance) Blocked() <-chan struct{}     { return nil }
func (haltedInstance) Runnable() <-chan struct{}    { return nil }
func (haltedInstance) StopIfBlocked() (bool, error) { return false, nil }
func (haltedInstance) Preempt() error               { return nil }
func (haltedInstance) Continue() error              { return nil }

// RanSinceCut is always true, because a halted guest has lost the memory that its head holds.
func (haltedInstance) RanSinceCut() bool { return true }
