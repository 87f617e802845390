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
// These values are judgements.
const (
	// growthSlack is how much an actor may grow by without counting as having grown.
	growthSlack = 8 << 20
	// stopFor is how long a stopped actor waits for cheaper ways to free RAM, before it steps aside.
	stopFor = time.Second
)

// overrun is the part of a tally that says who is kept from running while the node is over its bound.
type overrun[K comparable] struct {
	grown []*entry[K] // These actors are stopped because they have grown. The smallest is first.
	// allWait is set if no stopped actor may go on until they have been lowered, since any other might grow as well.
	allWait bool
}

// hasGrown reports whether an actor holds more than it was let in with, and more than when the node was last within its bound.
// Only one that is busy counts, since only that can be stopped.
func (e *entry[K]) hasGrown() bool {
	stoppable := e.Awake && !e.Idle && (e.MayStepAside || e.Pinned)
	return stoppable && e.Rung == Frozen && e.Bytes > max(e.admitted, e.withinBound)+growthSlack
}

// findGrown decides which actors must stop growing.
func (t *Table[K]) findGrown(c *tally[K], now time.Time) {
	var bytes int64
	for _, e := range t.entries {
		bytes += e.Bytes
	}
	for _, e := range t.entries {
		if bytes <= t.memory {
			e.withinBound = e.Bytes
			e.stoppedAt = time.Time{}
		} else if e.hasGrown() {
			c.grown = append(c.grown, e)
		}
	}
	if len(c.grown) == 0 {
		return
	}
	slices.SortStableFunc(c.grown, func(a, b *entry[K]) int { return cmp.Compare(a.Bytes, b.Bytes) })
	largest := c.grown[len(c.grown)-1]
	if bytes-c.aside-largest.Bytes <= t.memory {
		c.grown = c.grown[:len(c.grown)-1]
	} else {
		c.allWait = slices.ContainsFunc(c.grown, func(e *entry[K]) bool { return e.MayStepAside })
	}
	for _, e := range c.grown {
		e.stoppedAt = cmp.Or(e.stoppedAt, now)
	}
}

// mustNotGrow reports whether an actor that is in RAM gets no worker, because the node is over its bound.
func (c *overrun[K]) mustNotGrow(e *entry[K]) bool {
	return e.Awake && c.allWait || slices.Contains(c.grown, e)
}

// stopGrown stops the actors that have grown, and has them step aside until the node will be within its bound.
func (t *Table[K]) stopGrown(c *tally[K], now time.Time) {
	if len(c.grown) == 0 {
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
	for _, e := range c.grown {
		e.turn.Withheld = true
		goesDown := e.Moving != NoMove || e.move != NoMove || e.turn.GiveWay
		if bytes > 0 && e.MayStepAside && !goesDown && now.Sub(e.stoppedAt) >= stopFor {
			t.stepAside(c, e)
			bytes -= e.Bytes - e.floor()
		}
	}
}
