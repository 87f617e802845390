package schedule

import (
	"cmp"
	"slices"
	"time"
)

// This file keeps awake actors from growing the node to its death. Nobody asks before it takes memory, and far more actors
// can be awake than there are workers. So once they hold more than the bound, those that have grown are stopped.
// If that lasts, they step aside, and then take turns in RAM as crowding.go describes.
//
// The largest of them goes on if the others would fit without it. That lets one actor be larger than the bound, and no more than one.
//
// A node can also be over its bound with nobody to stop, since the actors' part shrinks as the node's own heap grows.
// If it stays over for any reason, all busy actors take turns.
//
// These values are judgements.
const (
	// growthSlack is how much an actor may grow by without counting as having grown.
	growthSlack = 8 << 20
	// leastToAwait is how much an actor must be able to give up, for another to be stopped until it has.
	leastToAwait = 32 << 20
	// stopFor is how long a stopped actor waits for cheaper ways to free RAM, before it steps aside.
	stopFor = time.Second
	// overFor is how long the node may stay over its bound before actors step aside that have not grown.
	overFor = 15 * time.Second
)

// overrun is the part of a tally that says who is kept from running while the node is over its bound.
type overrun[K comparable] struct {
	grown []*entry[K] // These actors are stopped because they have grown. The smallest is first.
	// awaitsRoom is the largest that has grown, if it is stopped until the others have made room. It does not step aside.
	awaitsRoom *entry[K]
	// allWait is set if no stopped actor may go on until they have been lowered, since any other might grow as well.
	allWait bool
	// holdsWakes is set if wakes wait for the backlog.
	holdsWakes bool
}

// hasGrown reports whether an actor holds more than it was let in with, and more than when the node was last within its bound.
// Only one that can be stopped counts.
func (e *entry[K]) hasGrown() bool {
	stoppable := e.Awake && !e.Idle && (e.MayStepAside || e.MayAwaitSave)
	return stoppable && e.Rung == Frozen && e.Bytes > max(e.admitted, e.withinBound)+growthSlack
}

// Held returns the RAM of all the actors.
func (t *Table[K]) Held() (bytes int64) {
	for _, e := range t.entries {
		bytes += e.Bytes
	}
	return bytes
}

// SetMachineRoom says how much RAM the machine has for actors. The bound may be passed, but far past this a guest loses a process.
func (t *Table[K]) SetMachineRoom(bytes int64) { t.machineRoom = bytes }

// othersCanMakeRoom reports whether any other actor has RAM that it can be made to give up.
func (t *Table[K]) othersCanMakeRoom(e *entry[K]) bool {
	return slices.ContainsFunc(t.entries, func(other *entry[K]) bool {
		movable := !other.Awake || other.Idle || other.lowerable() || other.MayAwaitSave || other.Moving.Lowers()
		return other != e && other.Rung == Frozen && movable && !other.Pinned && other.Bytes > other.Floor+leastToAwait
	})
}

// findGrown decides which actors must stop growing.
func (t *Table[K]) findGrown(c *tally[K], now time.Time) {
	bytes := t.Held()
	if bytes <= t.memory {
		t.overSince = time.Time{}
		for _, e := range t.entries {
			e.withinBound = e.Bytes
			e.stoppedAt = time.Time{}
		}
		return
	}
	t.overSince = cmp.Or(t.overSince, now)
	for _, e := range t.entries {
		if e.hasGrown() {
			c.grown = append(c.grown, e)
		}
	}
	if len(c.grown) == 0 {
		return
	}
	slices.SortStableFunc(c.grown, func(a, b *entry[K]) int { return cmp.Compare(a.Bytes, b.Bytes) })
	largest := c.grown[len(c.grown)-1]
	switch {
	case bytes-c.aside-largest.Bytes > t.memory:
		c.allWait = slices.ContainsFunc(c.grown, func(e *entry[K]) bool { return e.MayStepAside })
	case !largest.Pinned: // What a pinned actor writes to its files may stay in RAM too, and its own limit does not bound that.
		c.grown = c.grown[:len(c.grown)-1]
		if t.machineRoom > 0 && bytes > t.machineRoom && t.othersCanMakeRoom(largest) {
			c.awaitsRoom = largest
		}
	}
	for _, e := range c.grown {
		e.stoppedAt = cmp.Or(e.stoppedAt, now)
	}
}

// mustNotGrow reports whether an actor that is in RAM gets no worker, because the node is over its bound.
func (c *overrun[K]) mustNotGrow(e *entry[K]) bool {
	return e.Awake && c.allWait || e == c.awaitsRoom || slices.Contains(c.grown, e)
}

// stopGrown stops the actors that have grown, and has them step aside until the node will be within its bound.
func (t *Table[K]) stopGrown(c *tally[K], now time.Time) {
	if t.overSince.IsZero() {
		return
	}
	bytes := -t.fullMark()
	for _, e := range t.entries {
		if e.Awake && (e.Moving.Lowers() || e.move.Lowers()) {
			bytes += e.floor()
		} else {
			bytes += e.Bytes
		}
	}
	if c.awaitsRoom != nil {
		c.awaitsRoom.turn.Withheld = true
	}
	for _, e := range c.grown {
		e.turn.Withheld = true
		if bytes > 0 && e.mayBeToldToStepAside() && now.Sub(e.stoppedAt) >= stopFor {
			t.stepAside(c, e)
			e.outgrewAt = now
			e.mayReach = furtherGrowth * e.Bytes
			bytes -= e.Bytes - e.floor()
		}
	}
	if now.Sub(t.overSince) >= overFor {
		t.relieve(c, bytes-c.spare, now)
	}
}

// relieve has busy actors step aside until so many bytes will be free, the longest in RAM first. It leaves one to run.
func (t *Table[K]) relieve(c *tally[K], bytes int64, now time.Time) {
	inRAM := slices.DeleteFunc(slices.Clone(c.lasting), func(e *entry[K]) bool { return !e.mayBeToldToStepAside() })
	slices.SortStableFunc(inRAM, func(a, b *entry[K]) int { return a.roseAt.Compare(b.roseAt) })
	for _, e := range inRAM[:max(len(inRAM)-1, 0)] {
		if bytes > 0 && e.hasStayed(now) {
			t.stepAside(c, e)
			bytes -= e.Bytes - e.floor()
		}
	}
}

// mayBeToldToStepAside reports whether a busy actor has all its memory in RAM, and is not yet on its way to give that up.
func (e *entry[K]) mayBeToldToStepAside() bool {
	return e.MayStepAside && e.Rung == Frozen && e.Moving == NoMove && e.move == NoMove && !e.turn.GiveWay
}
