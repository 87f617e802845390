package schedule

import (
	"cmp"
	"slices"
	"time"
)

// This file frees the RAM of awake actors. Quiet ones are lowered first. If the others leave no room for the head of the queue,
// they take turns: those that have been in RAM for longest step aside, and are lowered although they have work to do.
//
// These times are judgements.
const (
	// A turn lasts for stayPerLowering times as long as the actor's last lowering did, so that most of the time is useful.
	// That is kept between leastStay and mostStay. The first lowering is taken to need firstLoweringPerMiB for each MiB, and none
	// counts for more than mostLoweringPerMiB, since the others' waits are long enough on a slow machine.
	stayPerLowering     = 3
	firstLoweringPerMiB = 3 * time.Millisecond
	mostLoweringPerMiB  = 5 * time.Millisecond
	leastStay, mostStay = 2 * time.Second, 12 * time.Second
	// answerStay is added while a request is in progress. That will most likely end soon, and free the RAM.
	answerStay = 5 * time.Second
	// The first turn of such an actor includes the wake, and is the longest that there is.
	// To step aside costs a save and a lowering, so it is better to wait for a request that is only slow.
	firstAnswerStay = mostStay + answerStay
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
}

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

// makeWay has lasting actors leave RAM, until the head will fit. Quiet ones go first, and then those that have been there longest.
func (t *Table[K]) makeWay(c *tally[K], now time.Time) {
	if c.head == nil || !t.crowdedOut(c, c.head) {
		return
	}
	slices.SortStableFunc(c.lasting, func(a, b *entry[K]) int { return a.roseAt.Compare(b.roseAt) })
	bytes := c.held + c.head.need() - t.fullMark() - t.sendToSleep(c, now)
	var quiet, others []*entry[K]
	lowerings := 0
	for _, e := range c.lasting {
		switch {
		case e.turn.GiveWay || e.Rung == Parked || e == c.head:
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
		t.stepAside(c, e, now)
		if e.Answering && t.queue.holdsWakes() { // Long requests must not shut the node.
			t.queue.giveTurn(false, now)
		}
		lowerings++
		bytes -= e.held() - e.floor()
	}
}

// stepAside has a busy actor stopped and parked. It is never only compressed, since that may free nothing, and takes more RAM at first.
func (t *Table[K]) stepAside(c *tally[K], e *entry[K], now time.Time) {
	e.asideAt = now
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
	excess := c.floor + min(c.head.need(), t.memory/2) - t.memory/4*3
	for _, e := range c.lasting {
		if excess > 0 && e.MaySleep && e != c.head && e.hasStayed(now) {
			e.turn.GiveWay = true
			excess -= e.floor()
			freed += e.held()
		}
	}
	return freed
}

// hasStayed reports whether an actor has had its turn in RAM.
func (e *entry[K]) hasStayed(now time.Time) bool {
	size := time.Duration(e.Bytes >> 20)
	lowering := min(cmp.Or(e.loweringTook, firstLoweringPerMiB*size), mostLoweringPerMiB*size)
	stay := min(max(stayPerLowering*lowering, leastStay), mostStay)
	if e.Answering {
		stay += answerStay
	}
	if e.Answering && !e.returned {
		stay = firstAnswerStay
	}
	if e.Followed { // Work in the background must keep no wake waiting for long.
		stay = leastStay
	}
	return now.Sub(e.roseAt) >= stay
}

// lowerQuiet frees RAM once no sleeping actor can: it has quiet actors saved and lowered, until so many bytes will be free.
// They are never closed, since that would break their connections. Those that have been quiet for longest go first.
func (t *Table[K]) lowerQuiet(c *tally[K], bytes int64) {
	lowerings := 0
	for _, e := range c.quiet {
		if e.Moving.Lowers() {
			lowerings++
			bytes -= e.Bytes + loweringBytes - e.Footprint[e.Moving.Target()]
		} else if e.turn.StepAside {
			lowerings++
			bytes -= e.Bytes - e.floor()
		}
	}
	slices.SortStableFunc(c.quiet, func(a, b *entry[K]) int { return a.QuietSince.Compare(b.QuietSince) })
	for _, e := range c.quiet {
		if bytes <= 0 || lowerings >= t.maxLowerings() {
			return
		}
		switch {
		case e.Moving != NoMove || e.Rung != Frozen || e.turn.StepAside || e.turn.GiveWay:
			continue
		case e.freesEnough(Parked) && c.disk+e.toPark() <= t.disk:
			e.step = Parked
		case e.freesEnough(Compressed):
			e.step = Compressed
		default:
			continue
		}
		c.lower(e)
		lowerings++
		bytes -= e.Bytes - e.Footprint[e.step]
	}
}
