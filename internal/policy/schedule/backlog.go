package schedule

import (
	"cmp"
	"time"
)

// This file has a node finish the requests that it has delivered, before it lets more actors into RAM.
//
// A wake is admitted by what its actor needed last time, and a request may need far more. growth.go then has the actor step aside.
// Such actors are the backlog, until each has ended its response or has had a whole turn. While there is a backlog, no actor is woken
// that is not in RAM already, even if it seems to fit: the sizes have just proved wrong. Its request is not delivered, so it can
// still try another node, or be refused with its id unspent.
//
// Long requests must not shut the node, and the backlog may be waiting for an actor that it has called. So wakes get one turn
// whenever a request outlasts its turn, and whenever they have been held back for turnFor.
//
// A request that fits in a turn therefore waits for the work of those that were let in before the backlog began, for their
// lowerings, and for one turn of wakes in each turnFor. How many wakes are waiting makes no difference.

// An actor of the backlog was stopped while it grew, so it may need furtherGrowth times what it held then. That is a judgement.
const furtherGrowth = 4

// backlog is what a table remembers of holding wakes back.
type backlog struct {
	since time.Time // since is when the backlog began, or wakes last had a turn. It is zero if there is no backlog.
	// wakesTurn is set from when wakes are due a turn until one of them has got room.
	wakesTurn bool
}

// followBacklog decides whether this plan holds wakes back.
func (t *Table[K]) followBacklog(c *tally[K], now time.Time) {
	owed := false
	for _, e := range t.entries {
		e.followBacklog(now)
		// One that is quiet or blocked waits for something other than RAM, and a save that has failed may never succeed.
		needsRAM := e.QuietSince.IsZero() && now.Sub(e.activeAt) < longWait
		owed = owed || !e.outgrewAt.IsZero() && needsRAM && !e.Pinned && !t.awaitsOthersSave(c, e)
	}
	b := &t.backlog
	if !owed {
		*b = backlog{}
		return
	}
	b.since = cmp.Or(b.since, now)
	if now.Sub(b.since) > turnFor {
		t.giveWakesATurn()
	}
	c.holdsWakes = !b.wakesTurn
}

// followBacklog takes an actor out of the backlog if it has answered, has had its turn, or did not step aside after all.
func (e *entry[K]) followBacklog(now time.Time) {
	if e.Wants || e.Moving != NoMove {
		e.activeAt = now
	}
	over := e.ready() && !e.SteppedAside && now.Sub(e.outgrewAt) > stopFor
	if e.cameBack() {
		over = e.hasStayed(now)
	}
	if over || !e.Answering {
		e.outgrewAt = time.Time{}
	}
}

// cameBack reports whether an actor is in the backlog, and is having its turn.
func (e *entry[K]) cameBack() bool { return !e.outgrewAt.IsZero() && e.roseAt.After(e.outgrewAt) }

// wouldOutgrowAgain reports whether an actor of the backlog should wait for others that have come back, since they may not all fit.
func (t *Table[K]) wouldOutgrowAgain(c *tally[K], e *entry[K]) bool {
	if e.outgrewAt.IsZero() {
		return false
	}
	alone := true
	bytes := c.used - c.spare + e.mayReach - e.Bytes
	for _, other := range t.entries {
		if other != e && other.cameBack() && other.QuietSince.IsZero() {
			alone = false
			bytes += max(other.mayReach-other.held(), 0)
		}
	}
	return !alone && bytes > t.memory
}

// giveWakesATurn lets wakes past the backlog, if there is one, until one of them has got room.
func (t *Table[K]) giveWakesATurn() {
	t.backlog.wakesTurn = !t.backlog.since.IsZero()
}

// noteWake ends that turn, unless room is still to be made for another wake.
func (t *Table[K]) noteWake(now time.Time) {
	if t.backlog.wakesTurn && now.Sub(t.claims.wakeSeen) >= longWait {
		t.backlog = backlog{since: now}
	}
}
