package schedule

import (
	"cmp"
	"time"
)

// This file is the queue for RAM. Room is made for one waiter at a time, its head, and no time limit lets a waiter in without room.
//
// Two sides wait in it: work that was delivered and has been lowered, and wakes. They have the head by turns, with two exceptions.
//
//   - A request that was lowered because it outgrew its grant is interrupted, until it has ended or has had a whole turn. Meanwhile wakes
//     get one turn in each turnFor, and no other even if they seem to fit: the sizes have just proved wrong.
//   - Wakes get no turn while the work in progress needs mostWork times the RAM. That bounds the queue, and so each wait in it.
//     If requests of a kind have lately been interrupted, each of that kind counts as what they grew to, once there is one for each worker.
//     One wake that is known to be small, and one whose size is a guess, may be at work past the cap. Otherwise a few builds
//     that have grown would shut out every short request for as long as they last.
//
// A wake that waits is not delivered, so it can try another node, or be refused with its id unspent.
// An actor that has a call open does not count as work in progress, because it may be waiting for that very wake.
//
// These values are judgements. journal/grants.md has the reasons.
const (
	// claimAfter is how long a waiter must have lacked RAM before others step aside for it, unless it has stepped aside itself.
	claimAfter = 500 * time.Millisecond
	// A side that has kept the other waiting for turnFor loses its turn.
	turnFor  = 30 * time.Second
	mostWork = 2
	// A wake that needs at most one part in smallWake of the RAM may pass that bound by two such parts.
	smallWake = 8
	// One that needs at most tinyWake counts as small for passing the cap alone, however little RAM the node has.
	tinyWake = 64 << 20
	// An interrupted request was stopped while it grew, so it may need furtherGrowth times what it held then.
	furtherGrowth = 4
	// What it has reached speaks for the other requests of its kind for reachLasts.
	reachLasts = 2 * time.Minute
)

// queue is what a table remembers of the queue for RAM.
type queue struct {
	workFirst   bool      // workFirst is set if it is the turn of delivered work.
	interrupted bool      // interrupted is set while a request is interrupted, and waits for nothing but RAM.
	since       time.Time // since is when this turn began to keep the other side waiting. It is zero if it does not.
	// A wake may try other nodes, or be refused and sent again. So its claim to wakeBytes lasts for longWait after wakeSeen.
	wakeSeen  time.Time
	wakeBytes int64
	reaches   recent[string, reach]
}

// reach is the most RAM that the interrupted requests of a kind have lately held.
type reach struct {
	bytes int64
	at    time.Time
}

// reachOf returns that for a kind, or zero.
func (q *queue) reachOf(kind string, now time.Time) int64 {
	if r := q.reaches.get(kind); now.Sub(r.at) < reachLasts {
		return r.bytes
	}
	return 0
}

func (q *queue) giveTurn(toWork bool, now time.Time) {
	q.workFirst = toWork
	q.since = now
}

func (q *queue) wakeWaits(now time.Time) bool { return now.Sub(q.wakeSeen) < longWait }

func (q *queue) holdsWakes() bool { return q.interrupted && q.workFirst }

// claim is the part of a tally that describes the queue.
type claim[K comparable] struct {
	head     *entry[K] // head is the waiter that room is being made for. It may be nil.
	reserved int64     // reserved is the RAM that the side whose turn it is has claimed, and has yet to get.
	work     int64     // work is the RAM that the work in progress would take, if none of it had to wait.
	// workAtReach is that if each request grew to the reach of its kind. requests counts those that are not blocked.
	workAtReach int64
	requests    int
	// passes has each pass that an actor at work holds.
	passes capPass
}

// capPass is a set of the two ways past the cap on the work in progress. Each is for one actor at a time.
type capPass uint8

const (
	smallPass capPass = 1 << iota
	guessPass
)

// returns reports whether a waiter comes back to its work, and is no wake for a new request.
func (e *entry[K]) returns() bool { return e.Awake || e.Returning }

// needsOnlyRAM reports whether an awake actor would run now if it had the room. One that is quiet or long blocked waits for more.
func (e *entry[K]) needsOnlyRAM(now time.Time) bool {
	return e.QuietSince.IsZero() && now.Sub(e.activeAt) < longWait
}

// isAtWork reports whether an actor counts as work in progress. One that no client waits for does so only while it computes.
func (e *entry[K]) isAtWork(now time.Time) bool {
	if !e.Awake {
		return e.mayRun()
	}
	ticks := !e.Answering && (e.Blocked || e.Unblocked)
	return !e.Idle && !e.Calling && !e.MayGiveWay && !ticks && e.needsOnlyRAM(now)
}

// workOf returns what an actor's work needs of the RAM.
func (t *Table[K]) workOf(e *entry[K]) int64 { return min(max(e.Bytes, e.Expect), t.memory) }

// countWork adds an actor to the work in progress.
func (t *Table[K]) countWork(c *tally[K], e *entry[K]) {
	c.work += t.workOf(e)
	c.workAtReach += max(t.workOf(e), e.reach)
	c.passes |= e.pass
	if !e.Blocked && (e.Answering || !e.Awake) {
		c.requests++
	}
	if t.tenants != nil {
		e.owner.atWork = true
	}
}

// isFull reports whether the node has too much work in progress to take on a waiter's. No tenant is kept out by others' work alone.
func (t *Table[K]) isFull(c *tally[K], e *entry[K]) bool {
	if e.returns() || t.tenants != nil && !e.owner.atWork {
		return false
	}
	mayOutgrow := e.reach > 2*t.workOf(e) && c.requests >= t.workers
	return t.exceedsCap(c, e) && t.freePass(c, e) == 0 || mayOutgrow && c.workAtReach+e.reach > mostWork*t.memory
}

// exceedsCap reports whether a wake would take the work in progress past its cap.
func (t *Table[K]) exceedsCap(c *tally[K], e *entry[K]) bool {
	most := mostWork * t.memory
	if small := t.memory / smallWake; t.workOf(e) <= small {
		most += 2 * small
	}
	return !e.ready() && c.work+t.workOf(e) > most
}

// freePass returns the pass with which a wake could exceed the cap now, or zero.
func (t *Table[K]) freePass(c *tally[K], e *entry[K]) capPass {
	switch {
	case e.Guessed || e.Booting: // The size that an actor had before its reboot says little.
		return guessPass &^ c.passes
	case t.workOf(e) <= max(t.memory/smallWake, tinyWake):
		return smallPass &^ c.passes
	}
	return 0
}

// followWork counts the work in progress, and finds out whether a request is interrupted.
func (t *Table[K]) followWork(c *tally[K], now time.Time) {
	interrupted := false
	for _, e := range t.entries {
		if e.Wants || e.Moving != NoMove {
			e.activeAt = now
		}
		e.reach = 0
		if e.Wants && !e.Awake || e.Answering && !e.Blocked {
			e.reach = min(t.queue.reachOf(e.Kind, now), t.memory)
		}
		if !e.outgrewAt.IsZero() && e.Rung == Frozen {
			t.queue.reaches.put(e.Kind, reach{max(e.Bytes, t.queue.reachOf(e.Kind, now)), now})
		}
		if e.isAtWork(now) {
			t.countWork(c, e)
		}
		e.followInterruption(now)
		// A save that has failed may never succeed.
		interrupted = interrupted || !e.outgrewAt.IsZero() && e.needsOnlyRAM(now) && !e.Pinned && !t.awaitsOthersSave(c, e)
	}
	if c.work <= mostWork*t.memory { // The work that once passed the cap is now within it.
		c.passes = 0
		for _, e := range t.entries {
			e.pass = 0
		}
	}
	if q := &t.queue; q.interrupted != interrupted {
		q.interrupted = interrupted
		q.giveTurn(interrupted, now)
	}
}

// followInterruption ends a request's interruption if it has answered, has had its turn, or did not step aside after all.
func (e *entry[K]) followInterruption(now time.Time) {
	if e.outgrewAt.IsZero() {
		return
	}
	over := e.ready() && !e.SteppedAside && now.Sub(e.outgrewAt) > stopFor
	if e.cameBack() {
		over = e.hasStayed(now)
	}
	if over || !e.Answering {
		e.outgrewAt = time.Time{}
	}
}

// cameBack reports whether an interrupted request is having its turn.
func (e *entry[K]) cameBack() bool { return !e.outgrewAt.IsZero() && e.roseAt.After(e.outgrewAt) }

// chooseHead decides whom room is made for.
func (t *Table[K]) chooseHead(c *tally[K], now time.Time) {
	q := &t.queue
	wake, work := t.firstOfEachSide(c, now)
	if wake != nil {
		q.wakeSeen = now
		q.wakeBytes = max(wake.growth(), 1)
	}
	wakeWaits := q.wakeWaits(now)
	switch contested := q.holdsWakes() || wakeWaits && (work != nil || q.interrupted); {
	case !contested:
		q.since = time.Time{}
	case q.since.IsZero():
		q.since = now
	case now.Sub(q.since) > turnFor:
		q.giveTurn(!q.workFirst, now)
	}
	switch {
	case wakeWaits && !q.holdsWakes() && (work == nil || !q.workFirst):
		c.head = wake
		c.reserved = q.wakeBytes
	case work != nil:
		c.head = work
		c.reserved = work.growth()
	}
}

// firstOfEachSide returns the wake and the delivered work that are next to get room. Either may be nil.
func (t *Table[K]) firstOfEachSide(c *tally[K], now time.Time) (wake, work *entry[K]) {
	for _, e := range c.waiting {
		if e.Guessed && !e.Awake && t.cannotFit(c, e) { // A guess alone keeps no actor out. Its wake will correct that guess.
			e.Expect = min(e.Expect, max(t.memory-c.floor, firstGuess))
		}
		switch {
		case e.ready() || e.Since.After(now):
		case !e.SteppedAside && !e.Returning && now.Sub(e.Since) < claimAfter:
		case !e.Awake && t.cannotFit(c, e) || t.awaitsOthersSave(c, e) || t.isFull(c, e):
		case !e.Awake && e.Returning && t.queue.holdsWakes():
		case !e.returns():
			wake = cmp.Or(wake, e)
		case work == nil || e.Since.Before(work.Since):
			work = e
		}
	}
	return wake, work
}

// isPassedOver reports whether a wake may have long to wait for room, so that others go past it.
func (t *Table[K]) isPassedOver(c *tally[K], e *entry[K]) bool {
	switch {
	case e.Awake || e == c.head:
		return false
	case e.ready(): // A large sleeper with a steady flow of requests would otherwise never give up its RAM.
		inTheWay := t.queue.holdsWakes() && c.head != nil && e.Bytes > t.memory/smallWake
		return inTheWay || t.isFull(c, e)
	}
	return t.queue.holdsWakes() || t.isFull(c, e) || c.longBusy > 0 && c.longBusy+e.Expect > t.memory || t.cannotFit(c, e)
}

// reservedAgainst returns the RAM that a waiter must leave to the head. Wakes keep their order among themselves without that.
func (c *claim[K]) reservedAgainst(e *entry[K]) int64 {
	betweenWakes := !e.returns() && (c.head == nil || !c.head.returns())
	if e == c.head || betweenWakes {
		return 0
	}
	return c.reserved
}

// leaveQueue notes that a waiter has got its RAM. The turn passes to the other side if it was the head, or had a turn that none claimed.
func (t *Table[K]) leaveQueue(c *tally[K], e *entry[K], now time.Time) {
	q := &t.queue
	switch {
	case e == c.head && e.returns():
		if !q.interrupted {
			q.giveTurn(false, now)
		}
	case e == c.head:
		q.wakeSeen = time.Time{}
		q.giveTurn(true, now)
	case !e.Awake && q.interrupted && !q.workFirst && !q.wakeWaits(now):
		q.giveTurn(true, now)
	}
	if e == c.head {
		c.head = nil
		c.reserved = 0
	}
	if !e.Awake {
		e.pass = 0
		if t.exceedsCap(c, e) {
			e.pass = t.freePass(c, e)
		}
		t.countWork(c, e)
	}
}

// TurnsAway reports whether the last Plan made no room for a wake, because of the actors that are awake.
func (t *Table[K]) TurnsAway(k K) bool {
	e := t.byKey[k]
	return e != nil && e.passedOver
}
