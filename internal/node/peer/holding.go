package peer

import "github.com/torpor-dev/torpor/internal/actor"

var (
	// HoldingQuestion asks an actor's directory where that actor was last held. The answer is zero if it does not know.
	HoldingQuestion = Question[actor.ID, Holding]{"holding"}
	// HoldingNotice tells an actor's directory where that actor is held. The answer means nothing.
	HoldingNotice = Question[Holding, bool]{"note_holding"}
)

// Holding is the part of a held actor's record that a call needs. None of it changes during an incarnation.
type Holding struct {
	ID        actor.ID
	UID       actor.UID
	Created   int64
	Fence     actor.Fence
	Holder    actor.Holder
	Rollbacks uint64
}

// HoldingAt returns the Holding that an attempt shows by being delivered at a node.
func (a *Attempt) HoldingAt(node actor.Holder) Holding {
	rec := a.Record
	return Holding{ID: rec.ID, UID: rec.UID, Created: rec.Created, Fence: a.Fence(), Holder: node, Rollbacks: rec.Rollbacks}
}

// Record returns the record for an attempt that is Remembered. Its other fields are zero.
func (h Holding) Record() actor.Record {
	return actor.Record{ID: h.ID, UID: h.UID, Created: h.Created, Fence: h.Fence, Holder: h.Holder, Rollbacks: h.Rollbacks}
}
