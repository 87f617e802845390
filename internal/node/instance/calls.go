package instance

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// These methods tell of the guest's outbound calls. They are described in node.Instance.

func (inst *instance) Outbound() (int, <-chan struct{}) { return inst.network.Outbound() }
func (inst *instance) LastAnswered() time.Time          { return inst.network.LastAnswered() }
func (inst *instance) ArrivedSinceCut() bool            { return inst.network.ArrivedSinceCut() }
func (inst *instance) HoldCalls(hold bool)              { inst.network.HoldCalls(hold) }
func (inst *instance) HeldCalls() int                   { return inst.network.HeldCalls() }

// Awaited, Unread, Unfinished and StartedWithin implement node.Instance.
func (inst *instance) Awaited() int    { return inst.network.Awaited() }
func (inst *instance) Unread() int     { return inst.network.Unread() }
func (inst *instance) Unfinished() int { return inst.network.Unfinished() }

func (inst *instance) StartedWithin(period, longest time.Duration) lifecycle.Work {
	return lifecycle.Work(inst.sandbox.StartedWithin(period, longest))
}

// Input implements node.Instance.
func (inst *instance) Input() (time.Time, <-chan struct{}) { return inst.network.Input() }
