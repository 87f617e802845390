package schedule

import (
	"cmp"
	"slices"
	"time"
)

// This file keeps awake actors from holding the RAM for good. If they leave no room for one that waits, they take turns:
// those that have been in RAM for longest step aside, and are lowered although they have work to do.
//
// Room is made for one waiter at a time, the claimant. It is by turns a wake, and an actor that comes back to its work.
// So neither line keeps the other out, and the first wake in line waits for one turn of the other at most.
// No time limit lets a waiter in without room: on a slow disk or processor, any such limit would be reached.
//
// These times are judgements.
const (
	// claimAfter is how long a wake must have waited before others step aside for it.
	claimAfter = 500 * time.Millisecond
	// An actor stays in RAM for leastStay, and for stayPerMiB more for each MiB, since a large one takes long to go and to come back.
	leastStay  = 2 * time.Second
	stayPerMiB = 10 * time.Millisecond
	// answerStay is added while a request is in progress. That will most likely end soon, and free the RAM.
	answerStay = 5 * time.Second
	// The first turn of such an actor includes the wake, and lasts for at least firstAnswerStay.
	// To step aside costs a save and a lowering, so it is better to wait for a request that is only slow.
	firstAnswerStay = 17 * time.Second
	// A line whose claimant has got no room in turnFor loses its turn.
	turnFor = 30 * time.Second
)

// crowd is the part of a tally that counts the actors which have been awake and busy for a while, and will not leave RAM by themselves.
type crowd[K comparable] struct {
	lasting []*entry[K]

	// These fields count bytes of RAM.
	held   int64 // The lasting actors hold this much, or will grow to it.
	floor  int64 // They would hold this much if all were lowered that can be.
	asleep int64 // This part of floor belongs to those that could go to sleep instead.
	aside  int64 // Those that have been lowered as far as they can be hold this much.
	stuck  int64 // Those that cannot be lowered hold this much.
	// pinned is the RAM of all actors whose last save failed, whether or not they are lasting. Those that sleep hold pinnedAsleep.
	pinned, pinnedAsleep int64

	claimant *entry[K] // claimant is the waiter that room is being made for. It may be nil.
	// reserved is the RAM that the line whose turn it is has claimed, and has yet to get.
	reserved int64
	// wakeCrowdedOut is set if a wake waits for the RAM of lasting actors.
	wakeCrowdedOut bool
}

// claims is what a table remembers of whose turn it is to get room.
type claims struct {
	returnersNext bool      // returnersNext is set if the last turn was a wake's.
	contestedAt   time.Time // contestedAt is when this turn began to keep the other line waiting. It is zero if it does not.
	// A wake may try other nodes, or be refused and sent again. So its claim to wakeBytes lasts for longWait after wakeSeen.
	wakeSeen  time.Time
	wakeBytes int64
}

// returns reports whether a waiter comes back to its work, and is no wake for a new request.
func (e *entry[K]) returns() bool { return e.Awake || e.Returning }

func (e *entry[K]) lowerable() bool { return e.MayStepAside || !e.QuietSince.IsZero() }

// held is the RAM that an awake actor holds, or has a claim to.
func (e *entry[K]) held() int64 {
	if e.mayRun() || e.ready() {
		return e.Bytes + e.growth()
	}
	return e.Bytes
}

// floor is the RAM that an awake actor would hold if it were lowered, as far as it can be.
func (e *entry[K]) floor() int64 {
	if e.Rung != Parked && e.lowerable() {
		return min(e.Bytes, e.Floor)
	}
	return e.held()
}

// need is the RAM that a waiter would take, beyond what the lasting actors hold.
func (e *entry[K]) need() int64 {
	if e.Awake {
		return e.growth()
	}
	return max(e.Expect, e.Bytes)
}

func (c *crowd[K]) countLasting(e *entry[K]) {
	c.lasting = append(c.lasting, e)
	c.held += e.held()
	c.floor += e.floor()
	if e.MaySleep {
		c.asleep += e.floor()
	}
	switch {
	case e.Rung == Parked:
		c.aside += e.Bytes
	case !e.lowerable():
		c.stuck += e.Bytes
	}
}

func (c *crowd[K]) countPinned(e *entry[K]) {
	if !e.Pinned || e.Rung != Frozen {
		return
	}
	c.pinned += e.Bytes
	if !e.Awake {
		c.pinnedAsleep += e.Bytes
	}
}

// crowdedOut reports whether the lasting actors leave no room for a waiter.
func (t *Table[K]) crowdedOut(c *tally[K], e *entry[K]) bool {
	return c.held > 0 && c.held+e.need() > t.memory
}

// mostAside is the most RAM that lowered actors may hold, for a wake that does not fit beside them to count as alone.
func (t *Table[K]) mostAside() int64 { return t.memory / 4 }

// cannotFit reports whether a wake would lack room even if all the lasting actors had made way.
func (t *Table[K]) cannotFit(c *tally[K], e *entry[K]) bool {
	floor := c.floor - c.asleep
	couldRunAlone := c.stuck == 0 && floor <= t.mostAside()
	return floor+e.need() > t.memory && !couldRunAlone
}

// awaitsOthersSave reports whether a lowered actor has no room to come back until a save succeeds that has failed.
// That may take for ever, so no room is kept or made for it meanwhile.
func (t *Table[K]) awaitsOthersSave(c *tally[K], e *entry[K]) bool {
	if c.pinned == 0 || !e.Awake || e.ready() || e.growth() == 0 {
		return false
	}
	return c.floor-c.asleep+c.pinnedAsleep+e.growth() > t.memory
}

// chooseClaimant decides whom room is made for.
func (t *Table[K]) chooseClaimant(c *tally[K], now time.Time) {
	wake, returner := t.firstInEachLine(c, now)
	claims := &t.claims
	if wake != nil {
		claims.wakeSeen = now
		claims.wakeBytes = max(wake.growth(), 1)
		c.wakeCrowdedOut = t.crowdedOut(c, wake)
	}
	wakeWaits := now.Sub(claims.wakeSeen) < longWait
	wakesTurn := wakeWaits
	if contested := wakesTurn && returner != nil; contested {
		claims.contestedAt = cmp.Or(claims.contestedAt, now)
		if now.Sub(claims.contestedAt) > turnFor {
			claims.returnersNext = !claims.returnersNext
			claims.contestedAt = now
		}
		wakesTurn = !claims.returnersNext
	} else {
		claims.contestedAt = time.Time{}
	}

	if t.backlog.wakesTurn || c.holdsWakes {
		wakesTurn = wakeWaits && !c.holdsWakes
	}

	switch {
	case wakesTurn:
		c.claimant = wake
		c.reserved = claims.wakeBytes
	case returner != nil:
		c.claimant = returner
		c.reserved = returner.growth()
	}
}

// firstInEachLine returns the wake and the returning actor that are next to get room. Either may be nil.
func (t *Table[K]) firstInEachLine(c *tally[K], now time.Time) (wake, returner *entry[K]) {
	for _, e := range c.waiting {
		if e.Guessed && !e.Awake && t.cannotFit(c, e) { // A guess alone keeps no actor out. Its wake will correct that guess.
			e.Expect = min(e.Expect, max(t.memory-c.floor, firstGuess))
		}
		switch {
		case e.ready() || e.Since.After(now):
		case e.Awake && !e.SteppedAside && !e.deferred: // It was lowered while it was quiet, and may yet find room without a turn.
		case !e.Awake && t.cannotFit(c, e) || t.awaitsOthersSave(c, e):
		case !e.Awake && e.Returning && c.holdsWakes:
		case e.returns():
			if returner == nil || e.Since.Before(returner.Since) {
				returner = e
			}
		case wake == nil && now.Sub(e.Since) >= claimAfter:
			wake = e
		}
	}
	return wake, returner
}

// reservedAgainst returns the RAM that a waiter must leave to the claimant. Wakes keep their order among themselves without that.
func (c *crowd[K]) reservedAgainst(e *entry[K]) int64 {
	betweenWakes := !e.returns() && (c.claimant == nil || !c.claimant.returns())
	if e == c.claimant || betweenWakes {
		return 0
	}
	return c.reserved
}

// mayComeBack reports whether the ith waiter, which is awake and lowered, has the RAM to go on.
// If it has not, it joins the line for a turn.
func (t *Table[K]) mayComeBack(c *tally[K], i int, now time.Time) bool {
	e := c.waiting[i]
	if t.wouldOutgrowAgain(c, e) {
		return false
	}
	// One that runs only for its timers takes little RAM. But it would keep out a claimant that has to run alone.
	needsNoRoom := e.growth() == 0 && (e == c.claimant || !t.claimantNeedsAll(c))
	if needsNoRoom || t.fits(c, i) || e == c.claimant && t.othersAreParked(e) {
		return true
	}
	e.lackedAt = cmp.Or(e.lackedAt, now)
	e.deferred = e.deferred || c.wakeCrowdedOut || now.Sub(e.lackedAt) >= longWait
	return false
}

// claimantNeedsAll reports whether the claimant would not fit even if all the lasting actors were lowered.
func (t *Table[K]) claimantNeedsAll(c *tally[K]) bool {
	return c.claimant != nil && c.floor+c.claimant.need() > t.memory
}

// othersAreParked reports whether no RAM is left to free for an actor: all the others hold none, or cannot be lowered further.
func (t *Table[K]) othersAreParked(e *entry[K]) bool {
	return !slices.ContainsFunc(t.entries, func(other *entry[K]) bool {
		lowest := other.Rung == Parked || other.Rung == Compressed && !other.lowerable()
		return other != e && (other.mayRun() || other.inRAM() && !(other.Awake && lowest))
	})
}

// displaceForClaimant closes the lowered instances of sleeping waiters, wherever they are in line, if the claimant has long
// lacked their RAM. They cannot run before it has, and nothing else would take that RAM from them.
func (t *Table[K]) displaceForClaimant(c *tally[K], now time.Time) {
	e := c.claimant
	if e == nil || now.Sub(e.Since) <= longWait {
		return
	}
	lowered := slices.DeleteFunc(slices.Clone(c.waiting), func(other *entry[K]) bool {
		return other == e || other.mayRun() || other.ready()
	})
	displace(lowered, c.used-c.spare+e.growth()-t.memory)
}

// endClaim notes that the claimant has got its room.
func (t *Table[K]) endClaim(c *tally[K]) {
	t.claims.returnersNext = !c.claimant.returns()
	t.claims.contestedAt = time.Time{}
	if t.claims.returnersNext {
		t.claims.wakeSeen = time.Time{}
	}
	c.claimant = nil
	c.reserved = 0
}

// makeWay has lasting actors leave RAM, until the claimant will fit. Quiet ones go first, and then those that have been there longest.
func (t *Table[K]) makeWay(c *tally[K], now time.Time) {
	if c.claimant == nil || !t.crowdedOut(c, c.claimant) {
		return
	}
	slices.SortStableFunc(c.lasting, func(a, b *entry[K]) int { return a.roseAt.Compare(b.roseAt) })
	bytes := c.held + c.claimant.need() - t.fullMark() - t.sendToSleep(c, now)
	var quiet, others []*entry[K]
	lowerings := 0
	for _, e := range c.lasting {
		switch {
		case e.turn.GiveWay || e.Rung == Parked || e == c.claimant:
		case e.Moving.Lowers() || e.turn.StepAside:
			lowerings++
			bytes -= e.held() - e.floor()
		case !e.MayStepAside || e.Moving != NoMove || !e.hasStayed(now):
		case e.QuietSince.IsZero():
			others = append(others, e)
		default:
			quiet = append(quiet, e)
		}
	}
	for _, e := range append(quiet, others...) {
		if bytes <= 0 || lowerings >= t.maxLowerings() {
			return
		}
		t.stepAside(c, e)
		if e.Answering {
			t.giveWakesATurn()
		}
		lowerings++
		bytes -= e.held() - e.floor()
	}
}

// stepAside has a busy actor stopped and parked. It is never only compressed, since that may free nothing, and takes more RAM at first.
func (t *Table[K]) stepAside(c *tally[K], e *entry[K]) {
	e.step = Parked
	c.lower(e)
	e.turn.StepAside = true
	// The size of an image is not known for an actor that runs, so this assumes the worst.
	c.disk += max(e.Bytes-e.toPark(), 0)
	if c.disk > t.disk {
		e.move = Unload
		c.disk -= max(e.Bytes, e.toPark())
	}
}

// sendToSleep is for when lowering is not enough, since a lowered actor still holds its sandbox. It has actors sleep
// that are only between two calls, until a quarter of the RAM would be left for turns. It returns the bytes that they free.
func (t *Table[K]) sendToSleep(c *tally[K], now time.Time) (freed int64) {
	excess := c.floor + min(c.claimant.need(), t.memory/2) - t.memory/4*3
	for _, e := range c.lasting {
		if excess > 0 && e.MaySleep && e != c.claimant && e.hasStayed(now) {
			e.turn.GiveWay = true
			excess -= e.floor()
			freed += e.held()
		}
	}
	return freed
}

// hasStayed reports whether an actor has had its turn in RAM.
func (e *entry[K]) hasStayed(now time.Time) bool {
	stay := leastStay + stayPerMiB*time.Duration(e.Bytes>>20)
	if e.Answering {
		stay += answerStay
	}
	if e.Answering && !e.returned {
		stay = max(stay, firstAnswerStay)
	}
	if e.Followed { // Work in the background must keep no wake waiting for long.
		stay = leastStay
	}
	return now.Sub(e.roseAt) >= stay
}
