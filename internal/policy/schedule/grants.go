package schedule

import (
	"cmp"
	"slices"
	"time"
)

// This file holds awake actors to their grants of RAM. Nobody asks before it takes memory, and far more actors can be awake than
// there are workers. An actor's grant is what it was let in with, and grows with it for as long as the node is within its bound.
// Past the bound, an actor that outgrows its grant is stopped. Unless room is on its way, it steps aside, and asks again in the queue.
//
// The largest of them goes on if the others would fit without it. That lets one actor be larger than the bound, and no more than one.
//
// A guest is measured only now and then, so each passes its grant by a little. If they would not fit even without the largest,
// the other actors therefore pause as well, for a time that doubles with each further one that outgrows its grant.
//
// A node can also be over its bound with nobody to stop, since the actors' part shrinks as the node's own heap grows.
// If it stays over for any reason, all busy actors take turns.
//
// These values are judgements.
const (
	// growthSlack is how much an actor may pass its grant by.
	growthSlack = 8 << 20
	// leastToAwait is how much an actor must be able to give up, for another to be stopped until it has.
	leastToAwait = 32 << 20
	// stopFor is how long a stopped actor waits for cheaper ways to free RAM, before it steps aside.
	stopFor = time.Second
	// It waits for up to awaitSavesFor if sleeping actors will free enough once they are saved. To step aside would write all its memory
	// to the disk that those saves are waiting for.
	awaitSavesFor = 10 * time.Second
	// firstPause is how long the other actors pause at first.
	firstPause = 5 * time.Second
	// overFor is how long the node may stay over its bound before actors step aside that have not grown.
	overFor = 15 * time.Second
)

// over is what a table remembers while its actors hold more than the bound. At other times it is zero.
type over struct {
	since time.Time
	far   bool // far is the result of FarOver.
	// The latest pause began at pausedAt, and lasts for pause. The first ended at resumedAt.
	pausedAt, resumedAt time.Time
	pause               time.Duration
}

// notePause begins a pause, unless one is in progress.
func (o *over) notePause(now time.Time) {
	if now.Sub(o.pausedAt) >= o.pause {
		o.pausedAt = now
		o.pause = cmp.Or(2*o.pause, firstPause)
		o.resumedAt = cmp.Or(o.resumedAt, now.Add(o.pause))
	}
}

// overrun is the part of a tally that says who is kept from running while the node is over its bound.
type overrun[K comparable] struct {
	grown []*entry[K] // These actors are stopped because they have outgrown their grants. The smallest is first.
	// awaitsRoom is the largest that has, if it is stopped until the others have made room. It does not step aside.
	awaitsRoom *entry[K]
	// paused is set if the other stopped actors may not go on either, but for those that have had a worker since steadyFrom.
	paused     bool
	steadyFrom time.Time
}

// grant returns the RAM that an actor may hold while the node is over its bound.
func (e *entry[K]) grant() int64 { return max(e.admitted, e.withinBound) + growthSlack }

// hasGrown reports whether an actor has outgrown its grant. Only one counts that is stopped, or can be.
func (e *entry[K]) hasGrown() bool {
	stoppable := e.Awake && !e.Idle && (!e.Wants || e.MayStepAside || e.MayAwaitSave)
	return stoppable && e.Rung == Frozen && e.Bytes > e.grant()
}

// FarOver reports whether the last Plan found more than one actor past the bound. Guests should then be measured closely.
func (t *Table[K]) FarOver() bool { return t.over.far }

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

// checkGrants extends the grants if there is room, and otherwise decides which actors must stop.
func (t *Table[K]) checkGrants(c *tally[K], now time.Time) {
	o := &t.over
	bytes := t.Held()
	if bytes <= t.memory {
		*o = over{}
		for _, e := range t.entries {
			e.withinBound = e.Bytes
			e.stoppedAt = time.Time{}
		}
		return
	}
	o.since = cmp.Or(o.since, now)
	o.far = false
	for _, e := range t.entries {
		if e.hasGrown() {
			c.grown = append(c.grown, e)
		}
	}
	if len(c.grown) == 0 {
		return
	}
	// Of two that are as large, the same must count as the larger in each plan.
	slices.SortStableFunc(c.grown, func(a, b *entry[K]) int {
		return cmp.Or(cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(b.serial, a.serial))
	})
	largest := c.grown[len(c.grown)-1]
	machineIsFull := t.machineRoom > 0 && bytes > t.machineRoom
	switch {
	case bytes-c.aside-largest.Bytes > t.memory:
		o.far = slices.ContainsFunc(c.grown, func(e *entry[K]) bool { return e.MayStepAside })
	case !largest.MayAwaitSave: // What an unsaved actor writes to its files may stay in RAM too, and its own limit does not bound that.
		c.grown = c.grown[:len(c.grown)-1]
		if machineIsFull && t.othersCanMakeRoom(largest) {
			c.awaitsRoom = largest
		}
	}
	for _, e := range c.grown {
		if o.far && (e.stoppedAt.IsZero() || o.pause == 0) {
			o.notePause(now)
		}
		e.stoppedAt = cmp.Or(e.stoppedAt, now)
	}
	c.paused = o.far && (machineIsFull || now.Sub(o.pausedAt) < o.pause)
	if !machineIsFull {
		c.steadyFrom = o.resumedAt
	}
}

// mustNotGrow reports whether an actor that is in RAM gets no worker, because the node is over its bound.
func (c *overrun[K]) mustNotGrow(e *entry[K]) bool {
	steady := !c.steadyFrom.IsZero() && !e.granted.Before(c.steadyFrom)
	return e.Awake && c.paused && !steady || e == c.awaitsRoom || slices.Contains(c.grown, e)
}

// enforceGrants stops the actors that have outgrown their grants, and has them step aside until the node will be within its bound.
func (t *Table[K]) enforceGrants(c *tally[K], now time.Time) {
	if t.over.since.IsZero() {
		return
	}
	bytes := -t.fullMark()
	var leaving int64 // The sleeping actors that have been told to leave will free this part of bytes.
	for _, e := range t.entries {
		switch {
		case e.Awake && (e.Moving.Lowers() || e.move.Lowers()):
			bytes += e.floor()
			continue
		case e.Awake || e.Pinned:
		case e.order == Evict || e.order == Displace:
			leaving += e.Bytes
		case e.move.Lowers() || e.Moving.Lowers():
			leaving += max(e.Bytes-e.Footprint[cmp.Or(e.Moving, e.move).Target()], 0)
		}
		bytes += e.Bytes
	}
	if c.awaitsRoom != nil {
		c.awaitsRoom.turn.Withheld = true
	}
	for _, e := range c.grown {
		e.turn.Withheld = true
		patience := stopFor
		if bytes <= leaving {
			patience = awaitSavesFor
		}
		if bytes > 0 && e.mayBeToldToStepAside() && now.Sub(e.stoppedAt) >= patience {
			t.stepAside(c, e, now)
			e.outgrewAt = now
			e.mayReach = furtherGrowth * e.Bytes
			bytes -= e.Bytes - e.floor()
		}
	}
	if now.Sub(t.over.since) >= overFor {
		t.relieve(c, bytes-c.spare, now)
	}
}

// relieve has busy actors step aside until so many bytes will be free, the longest in RAM first. It leaves one to run.
func (t *Table[K]) relieve(c *tally[K], bytes int64, now time.Time) {
	inRAM := slices.DeleteFunc(slices.Clone(c.lasting), func(e *entry[K]) bool { return !e.mayBeToldToStepAside() })
	slices.SortStableFunc(inRAM, func(a, b *entry[K]) int { return a.roseAt.Compare(b.roseAt) })
	for _, e := range inRAM[:max(len(inRAM)-1, 0)] {
		if bytes > 0 && e.hasStayed(now) {
			t.stepAside(c, e, now)
			bytes -= e.Bytes - e.floor()
		}
	}
}

// mayBeToldToStepAside reports whether a busy actor has all its memory in RAM, and is not yet on its way to give that up.
func (e *entry[K]) mayBeToldToStepAside() bool {
	return e.MayStepAside && e.Rung == Frozen && e.Moving == NoMove && e.move == NoMove && !e.turn.GiveWay
}
