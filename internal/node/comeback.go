package node

// A guest that only its outbound calls keep awake may have to sleep between two of them, if lowering cannot make room for a wake.
// It leaves as it would for a drain, with no call open, and is resumed a little later with no request.
// hold.go sees to that.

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
	limit := rec.Hold.End()
	go func() {
		if err := n.cfg.ComeBack(n.ctx, rec, limit); err != nil {
			a.log.Warn("the actor sleeps between two outbound calls, until its timer or a request wakes it", "error", err)
		}
	}()
}
