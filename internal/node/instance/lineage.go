package instance

import (
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A lineage names one unbroken history of a guest. Sleeps, wakes and moves keep it. A fork or a clone of a template has another
// uid than its checkpoint was saved under, and a rollback another count. The sandbox then sees to it that the guest
// repeats no random numbers. journal/random-generators.md has the reasons.
type lineage struct {
	uid       actor.UID
	rollbacks uint64
}

// name returns the value of gvisor.Options.Lineage. Checkpoints hold it, so its form must not change.
func (l lineage) name(spec actor.Spec) string {
	// A user's program may have read the boot clock in its template, so for that program the clock must go on.
	if l == (lineage{}) && onlyAgent(spec) {
		return ""
	}
	return fmt.Sprintf("%x/%d", l.uid[:], l.rollbacks)
}

// Rollbacks implements node.Instance.
func (inst *instance) Rollbacks() uint64 { return inst.lineage.rollbacks }
