package schedule

import (
	"slices"
	"time"
)

// This file says whether a waiter has room in RAM, and whether it could ever get that from the actors that are there.

// lacksRAM reports whether the ith waiter has to wait for RAM. behind is set if RAM is being freed for an earlier one.
func (t *Table[K]) lacksRAM(c *tally[K], i int, behind bool) bool {
	e := c.waiting[i]
	switch {
	case e.ready():
		return c.mustNotGrow(e)
	case e.Awake:
		return !t.mayComeBack(c, i)
	}
	return behind && e != c.head || !t.fits(c, i)
}

// fits reports whether there is RAM for the ith waiter. One that is larger than all of it runs alone, or beside lowered actors only.
func (t *Table[K]) fits(c *tally[K], i int) bool {
	e := c.waiting[i]
	if c.used+c.reservedAgainst(e)+max(e.growth(), 1) <= t.ramFor(c, e) {
		return true
	}
	if c.running > 0 || len(c.loaders) > 0 {
		return false
	}
	if e == c.head && !e.Awake && c.used-e.Bytes <= min(c.aside, t.mostAside()) {
		return true
	}
	return c.stopped == 0 && len(c.frozen) == 0 && !slices.ContainsFunc(c.waiting[i+1:], (*entry[K]).inRAM)
}

// mayComeBack reports whether the ith waiter, which is awake and lowered, has the RAM to go on.
func (t *Table[K]) mayComeBack(c *tally[K], i int) bool {
	e := c.waiting[i]
	if t.wouldOutgrowAgain(c, e) {
		return false
	}
	// One that runs only for its timers takes little RAM. But it would keep out a head that has to run alone.
	needsNoRoom := e.growth() == 0 && (e == c.head || !t.headNeedsAll(c))
	return needsNoRoom || t.fits(c, i) || e == c.head && t.othersAreParked(e)
}

// wouldOutgrowAgain reports whether an interrupted request should wait for others that have come back, since they may not all fit.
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

// headNeedsAll reports whether the head would not fit even if all the lasting actors were lowered.
func (t *Table[K]) headNeedsAll(c *tally[K]) bool {
	return c.head != nil && c.floor+c.head.need() > t.memory
}

// othersAreParked reports whether no RAM is left to free for an actor: all the others hold none, or cannot be lowered further.
func (t *Table[K]) othersAreParked(e *entry[K]) bool {
	return !slices.ContainsFunc(t.entries, func(other *entry[K]) bool {
		lowest := other.Rung == Parked || other.Rung == Compressed && !other.lowerable()
		return other != e && (other.mayRun() || other.inRAM() && !(other.Awake && lowest))
	})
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

// displaceForHead closes the instances of sleeping waiters that are lowered or passed over, wherever they are in line, if the head has long
// lacked their RAM. They cannot run before it has, and nothing else would take that RAM from them.
func (t *Table[K]) displaceForHead(c *tally[K], now time.Time) {
	e := c.head
	if e == nil || now.Sub(e.Since) <= longWait {
		return
	}
	lowered := slices.DeleteFunc(slices.Clone(c.waiting), func(other *entry[K]) bool {
		return other == e || other.mayRun() || other.ready() && !other.passedOver
	})
	displace(lowered, c.used-c.spare+e.growth()-t.memory)
}

// displace frees bytes of RAM by closing the instances of the last waiters in line.
func displace[K comparable](waiting []*entry[K], bytes int64) {
	for _, e := range slices.Backward(waiting) {
		if bytes > 0 && e.inRAM() && !e.Pinned && !e.Awake {
			e.order = Displace
			bytes -= e.Bytes
		}
	}
}
