package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A guest that only its outbound calls keep awake may have to sleep between two of them, if lowering cannot make room for a wake.
// It leaves as it would for a drain, with no call open, and is resumed a little later with no request.
// This node does that. In case it is lost, the actor also gets a timer in the registry, which daemon/timer/wake.go fires.

// giveWay puts such a guest to sleep. It does nothing if a call has begun since the view was gathered.
func (a *localActor) giveWay(v view) bool {
	a.holdCalls(true)
	if inUse, _ := a.instance.Outbound(); inUse > 0 || a.becameRunnable() {
		a.holdCalls(false)
		return false
	}
	a.inc.gaveWay = true
	v.GivingWay = true
	a.freeze(v)
	return true
}

// willComeBack reports whether a release that is made now leaves the actor between two calls that are to go on.
func (a *localActor) willComeBack() bool { return a.inc.gaveWay && a.pause == nil }

// comeBackLocked follows the release of an actor that has given way, and has the actor resumed.
func (n *Node) comeBackLocked(a *localActor) {
	rec := a.inc.rec
	limit := a.inc.calls.Limit
	go func() {
		if err := n.cfg.ComeBack(n.ctx, rec, limit); err != nil {
			a.log.Warn("the actor sleeps between two outbound calls, until its timer or a request wakes it", "error", err)
		}
	}()
}

// limitCalls keeps the calls of an actor that has come back from holding it for longer than they would have, had it stayed.
func (inc *incarnation) limitCalls(hold peer.Hold, now time.Time) {
	hadRequest := inc.rec.Seq > inc.activated.Seq
	if hold.CallsFor > 0 && !hadRequest {
		inc.callsUntil = now.Add(hold.CallsFor)
	}
}
