package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A client's move leaves the mailbox and its reservations behind, and each router sends its requests again. Two short waits bring
// them all to the new mailbox before any runs. The old node does not wake the actor again, which it could do sooner than the new one.
// The new node then holds back the requests that came before the move ended, until the other routers have had time to follow.

// departure is a release for a move. The zero value is none.
type departure struct {
	released actor.Fence // released is the fence that the release leaves in the record.
	until    time.Time
}

// noteDeparture comes just before the release for a move.
func (a *localActor) noteDeparture() {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	a.departure = departure{a.inc.rec.Fence + 1, time.Now().Add(a.node.reservationWait())}
}

// turnsBack reports whether req would wake the actor in place of the move.
func (d departure) turnsBack(req *queuedRequest) bool {
	return req.Record.Fence == d.released && req.queued.Before(d.until)
}

// yieldsAfterMove reports whether the first request, whose turn has come, waits for others that the actor's old node may have turned back.
func (a *localActor) yieldsAfterMove(v view) bool {
	if v.head.Kind == peer.Resume && v.head.Move {
		a.movedInAt = v.Now
		return false
	}
	return v.head.slot.Arrived.Before(a.movedInAt) && !v.ReachedOrSetAlarm(a.movedInAt.Add(a.node.reservationWait()/2))
}
