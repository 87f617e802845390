package node

import (
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A node learns that an incarnation has been fenced when it confirms, delivers or commits, or when a router brings a later fence.
// None of that comes while the guest is in a long request, or while its saves meet packs that the collector has since deleted.
// A router that remembers the old fence would then have all its requests held there, as would one that had read it just in time.
// So the node asks.

// fenceCheckEvery is how long a request waits before that question, and the least time between two. It is a judgement.
const fenceCheckEvery = time.Second

// checkFenceIfStuck begins that question if it is due. It does not wait for the answer, which failure acts on.
func (a *localActor) checkFenceIfStuck(v view) {
	inc := a.inc
	if inc == nil || !closed(inc.gate.Opened()) {
		return
	}
	mayWaitInVain := v.head != nil && (v.head.Remembered || v.owesResponse)
	holdsRequest := mayWaitInVain && v.ReachedOrSetAlarm(v.head.queued.Add(min(fenceCheckEvery, v.head.Wait/2)))
	stuck := holdsRequest || errors.Is(a.saveErr, actor.ErrDamaged)
	if stuck && v.ReachedOrSetAlarm(inc.fenceCheckedAt.Add(fenceCheckEvery)) && inc.gate.CheckFence(a.notify) {
		inc.fenceCheckedAt = v.Now
	}
}
