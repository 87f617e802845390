package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// This file keeps a large actor beside its packs. policy/placement/home.go has the rules.

// detailGoesHome is the reason for turning back the wake of a stray.
const detailGoesHome = "its last node was far from its packs"

// straying is what a localActor knows of its instance's waits for packs. It is reset with each new instance.
type straying struct {
	measuring bool            // measuring is set from a delivery until the guest has no request left.
	before    placement.Waits // before is the instance's waits when that began.
	measured  bool            // measured is set once that has ended for the first time.
	// placed is set once a client has chosen this node for the actor, which then stays.
	placed bool
	// goesHome is as in lifecycle.Facts.
	goesHome bool
}

// siteOf returns where this node is, in relation to an actor's packs.
func (n *Node) siteOf(rec actor.Record) placement.Site {
	if n.cfg.Site == nil {
		return placement.Site{}
	}
	return n.cfg.Site(rec.Home())
}

// waits returns how long the guest has waited since its instance started.
func (a *localActor) waits() placement.Waits {
	return placement.Waits{Memory: a.instance.Stalled(), Files: a.instance.StalledOnFiles()}
}

// beginMeasuringWaits comes before a delivery. The first request of an instance is also charged with the waits of its start.
func (a *localActor) beginMeasuringWaits(req *queuedRequest) {
	s := &a.straying
	if s.measuring || req.Kind != peer.Call || !placement.IsLarge(a.inc.rec) {
		return
	}
	s.measuring = true
	if !a.wokeFromPacksForThis() {
		s.before = a.waits()
	}
}

// wokeFromPacksForThis reports whether the request that is being measured has started the instance from the actor's own packs.
func (a *localActor) wokeFromPacksForThis() bool {
	return !a.straying.measured && a.memory.ownPacks && a.memory.wokeFrom == schedule.Closed
}

// followHome completes the facts that depend on where the actor's packs are.
func (a *localActor) followHome(v view) {
	s := &a.straying
	if s.measuring && a.inc != nil && a.instance != nil && v.Inc.Working == 0 && !v.owesResponse {
		a.judgeWaits(v.Now)
	}
	if s.goesHome && (v.Resumed || !v.FillReasons.HintedUntil.IsZero()) { // A client has had the actor made ready on this node.
		a.setGoesHome(false)
	}
	v.GoesHome = s.goesHome
	if v.head != nil && !a.awake() {
		v.Refetch = max(v.Refetch, a.homeWait(v.head))
	}
}

// judgeWaits follows the end of a request. It decides whether the actor goes home, and notes what a wake from packs has cost.
func (a *localActor) judgeWaits(now time.Time) {
	n := a.node
	s := &a.straying
	site := n.siteOf(a.inc.rec)
	latest := a.waits().Since(s.before)
	if a.wokeFromPacksForThis() && !a.lastWake.unused {
		n.mu.Lock()
		n.strayCosts.Observe(a.inc.rec, site, a.memory.restore+latest.Memory+latest.Files, now)
		n.mu.Unlock()
	}
	s.measured = s.measured || !a.lastWake.unused
	s.measuring = false
	var lacks float64
	if site.Far && a.memory.partial {
		lacks = 1 - float64(a.instance.Resident())/float64(max(a.instance.Footprint(schedule.Frozen), 1))
	}
	a.setGoesHome(!s.placed && placement.GoesHome(site, latest, lacks))
}

// setGoesHome says whether the actor's next wake is left to its home.
func (a *localActor) setGoesHome(goes bool) {
	a.straying.goesHome = goes
	if goes {
		a.node.homebound.Add(a.uid, struct{}{})
	} else {
		a.node.homebound.Remove(a.uid)
	}
}

// homeWait returns how long a request waits for a worker here, rather than stray. That is decided once, when it is first in line.
func (a *localActor) homeWait(req *queuedRequest) time.Duration {
	rec := req.Record
	if a.inc != nil {
		rec = a.inc.rec // A router may remember only a part of the record.
	}
	if req.homeWaitKnown || !placement.IsLarge(rec) {
		return req.homeWait
	}
	n := a.node
	site := n.siteOf(rec)
	n.mu.Lock()
	defer n.mu.Unlock()
	_, waiting, _ := n.table.Usage()
	req.homeWait = n.strayCosts.WorkerWait(rec, site, waiting, n.cfg.Workers, time.Now())
	req.homeWaitKnown = true
	return req.homeWait
}

// sendsHomeLocked reports whether the node leaves a wake or a hint that has IfWarm set to the actor's home.
// It does not once another request waits here, since an actor's requests must meet in one mailbox.
func (n *Node) sendsHomeLocked(uid actor.UID) bool {
	a := n.actors[uid]
	return n.homebound.Contains(uid) && (a == nil || a.mailbox.Len() == 0)
}
