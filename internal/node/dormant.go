package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

// This file says which actors are dormant. In a storm of those, the others go first: see policy/schedule/storms.go.

const (
	// An actor is dormant once it has slept for dormantAfter. Nine in ten of a person's gaps are under 21 minutes.
	dormantAfter = time.Hour
	// It stays so until its first response begins, but for dormantFor at most after its wake. That is a judgement.
	dormantFor = 30 * time.Second
	// maxWoken bounds Node.woken. It is a judgement.
	maxWoken = 1 << 14
)

// isDormant reports whether an attempt is for an actor that has never run, has slept for long, or has been forgotten by its last node.
// Only that node can tell the last of these, so the router passes its verdict on.
func (n *Node) isDormant(attempt *peer.Attempt) bool {
	rec := attempt.Record
	switch {
	case rec.Held():
		return false
	case attempt.Dormant, time.Since(timeline.LastAwake(rec)) > dormantAfter:
		return true
	}
	return rec.LastNode == n.cfg.Self.Node && !n.woken.Contains(rec.UID) && !n.cfg.Runtime.Cached(rec.Head.Root)
}

// followDormancy keeps a.dormant up to date.
func (a *localActor) followDormancy(v view) {
	if a.instance == nil {
		a.dormant = v.head != nil && v.head.dormant
		return
	}
	a.dormant = a.dormant && a.beforeFirstAnswer(v) && v.Now.Sub(a.lastWake.at) < dormantFor
}

// beforeFirstAnswer reports whether the guest is awake, and may not have begun a response since its wake.
func (a *localActor) beforeFirstAnswer(v view) bool {
	return a.awake() && (a.lastWake.unused || v.owesResponse)
}

// LimitRestores is described at schedule.Table.LimitRestores.
func (n *Node) LimitRestores(most int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.table.LimitRestores(most)
	n.planLocked()
}

// Has reports whether an actor is awake here, has a sandbox here, or is about to.
func (n *Node) Has(uid actor.UID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.actors[uid] != nil
}
