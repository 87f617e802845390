package schedule

import (
	"cmp"
	"time"
)

// This file keeps RAM for the wakes that are about to come. An eighth of a small node's RAM holds no guest, so each of its
// wakes would wait while a sleeper is saved and closed. journal/room-for-wakes.md has the measurements.
//
// These values are judgements.
const (
	// A node churns from the second small wake that has waited for RAM, until no wake from packs has come for churnLasts.
	churnLasts = 30 * time.Second
	// It then keeps room for churnWakes wakes, in a third of its RAM at most.
	churnWakes = 2
	// A wake is small up to largestNextWake. The ladder makes room for larger guests in its own way.
	largestNextWake = 128 << 20
)

// nextWakes is what the latest wakes from packs say of the next ones.
type nextWakes struct {
	size   int64     // size is a moving average of the RAM that they were granted. None counts for more than largestNextWake.
	waited int       // waited counts the small ones that have waited for RAM.
	at     time.Time // at is when the last was let in.
}

// note takes account of a wake from packs that is let in with so many bytes.
func (n *nextWakes) note(bytes int64, waited bool, now time.Time) {
	if waited && bytes <= largestNextWake {
		n.waited++
	}
	bytes = min(bytes, largestNextWake)
	n.size = (3*cmp.Or(n.size, bytes) + bytes) / 4
	n.at = now
}

// expire ends the churn if it is over.
func (n *nextWakes) expire(now time.Time) {
	if now.Sub(n.at) > churnLasts {
		n.waited = 0
	}
}

// churnHeadroom returns the RAM that is kept free beyond the headroom. Only sleeping and idle actors give up theirs for it.
func (t *Table[K]) churnHeadroom() int64 {
	if t.nextWakes.waited < 2 {
		return 0
	}
	return max(min(churnWakes*t.nextWakes.size, t.memory/3)-t.headroom(), 0)
}

// RoomToLoadWhole returns the RAM that a wake from packs may take on a guess, beyond its grant, as of the last Plan.
func (t *Table[K]) RoomToLoadWhole() int64 { return t.roomToLoadWhole }

// findRoomToLoadWhole counts only RAM that is free now, and that no wake would lack if every worker got one.
// The wakes that are loading share it.
func (t *Table[K]) findRoomToLoadWhole(c *tally[K]) int64 {
	loading := len(c.loaders)
	for _, e := range c.busy {
		if e.Loading {
			loading++
		}
	}
	toCome := int64(max(t.workers-len(c.busy)-len(c.loaders), c.blocked, c.contenders)) * t.nextWakes.size
	return (t.memory - c.used - max(toCome-c.spare, 0)) / int64(max(loading, 1))
}
