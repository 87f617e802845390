package schedule

import (
	"slices"
	"time"
)

// This file keeps a storm from delaying the actors that were active before it.
//
// A storm is many dormant actors that want workers at once. Until there is one, a dormant actor is like any other. In a storm,
// the active actors go first in each line, and take workers from the dormant ones. The dormant ones use all that is left,
// so no worker is kept idle, and they get every fourth turn however many others wait.
//
// These values are judgements. journal/storms.md has what each rule gains.
const (
	// mostPasses is how many turns in a row active actors may take while a dormant one waits.
	mostPasses = 3
	// A restore that has lasted for stuckRestore waits for the store, and no longer counts as a strain on the machine.
	stuckRestore = time.Second
)

// storm is the part of a tally that counts the dormant actors.
type storm struct {
	// storming is set if there is a storm. Otherwise the other fields are zero.
	storming bool

	dormantRunning    int // They have a worker.
	restoring         int // Their wakes have begun, and their guests have yet to run.
	dormantContenders int // They lack nothing but a worker.
	dormantInsisting  int // They are contenders, and will not try another node.
	active            int // These are the other actors that are busy on a worker, or want one.
}

// passes counts the turns that active actors have taken since a storm last had one.
// Wakes are also counted alone, or the storm's awake actors could use all its turns, and keep its wakes out of RAM for good.
type passes struct{ all, wakes int }

// LimitRestores bounds how many of a storm's actors are restored at once, while active actors have work too.
// It is for when the machine's processors or disks are strained. Zero is no bound.
func (t *Table[K]) LimitRestores(n int) { t.mostRestores = n }

// Strained reports whether the last Plan found a storm under that bound. Work that nobody waits for should then be put off.
func (t *Table[K]) Strained() bool { return t.strained }

// inStorm reports whether an actor is one of a storm's. One that was blocked is not, since it needs only a moment.
func (c *tally[K]) inStorm(e *entry[K]) bool { return c.storming && e.Dormant && !e.Unblocked }

// countStorm sets c.storm.
func (t *Table[K]) countStorm(c *tally[K], now time.Time) {
	var s storm
	dormant := 0
	for _, line := range [...][]*entry[K]{c.busy, c.loaders, c.waiting} {
		for _, e := range line {
			if !e.Dormant {
				s.active++
				continue
			}
			dormant++
			if e.hasWorker() {
				s.dormantRunning++
			}
			if e.mayRun() && !e.Awake && now.Sub(e.woken) < stuckRestore {
				s.restoring++
			}
		}
	}
	s.storming = dormant+c.fetching > max(2, t.workers/4)
	t.strained = s.storming && s.active > 0 && t.mostRestores > 0
	if s.storming {
		c.storm = s
	} else {
		t.passes = passes{}
	}
}

// classifier returns a function that gives each waiter its class, and must be asked about them in the order of their age.
// The first of a storm's waiters counts as active if it has been passed too often.
func (t *Table[K]) classifier(c *tally[K]) func(*entry[K]) class {
	owed, owedWake := t.passes.all >= mostPasses, t.passes.wakes >= mostPasses
	// While actors take turns in RAM, others have many turns on a worker for each wake. Those take nothing from a wake that lacks room.
	turnsInRAM := c.storming && slices.ContainsFunc(t.entries, func(e *entry[K]) bool { return e.SteppedAside })
	return func(e *entry[K]) class {
		if !c.inStorm(e) {
			return activeClass
		}
		needsOnlyAWorker := e.Awake || e.ready() || !turnsInRAM
		if owed && needsOnlyAWorker || owedWake && !e.Awake {
			owed = false
			owedWake = owedWake && e.Awake
			return activeClass
		}
		return stormClass
	}
}

// admitRestores takes the wakes out of the line that would pass the bound of LimitRestores.
func (t *Table[K]) admitRestores(c *tally[K]) {
	if !t.strained {
		return
	}
	restores := c.restoring
	c.waiting = slices.DeleteFunc(c.waiting, func(e *entry[K]) (heldBack bool) {
		if !c.inStorm(e) || e.Awake {
			return false
		}
		restores++
		return restores > t.mostRestores
	})
}

// ramFor returns the most RAM that may be in use once a waiter has its own. A storm that is being served leaves some for others' wakes.
// It does not beside actors that have been busy for long, since those make way only for a wake that lacks room in all of the RAM.
func (t *Table[K]) ramFor(c *tally[K], e *entry[K]) int64 {
	if c.inStorm(e) && !e.Awake && c.dormantRunning > 0 && c.longBusy == 0 {
		return t.fullMark()
	}
	return t.memory
}

// countTurn notes that an actor has had its turn in the line.
func (t *Table[K]) countTurn(c *tally[K], e *entry[K]) {
	if c.inStorm(e) {
		t.passes.all = 0
		if !e.Awake {
			t.passes.wakes = 0
		}
	} else if c.storming {
		t.passes.all++
		if !e.Awake {
			t.passes.wakes++
		}
	}
}

// endTurnsInStorm is endTurns for a storm, and needs c.busy in the order of its grants.
// The turns of dormant actors end first. The storm ends an active actor's turn only if it has no worker at all.
func (t *Table[K]) endTurnsInStorm(c *tally[K], coming int) {
	c.busy = moveToEnd(c.busy, func(e *entry[K]) bool { return !e.Dormant })
	activeContenders := c.contenders - c.dormantContenders
	againstActive := c.insisting - c.dormantInsisting
	if c.dormantRunning == 0 {
		againstActive += min(c.dormantInsisting, 1)
	}
	for i, e := range c.busy {
		e.turn = Turn{Wanted: true, Urgent: i < c.unblocked-coming, Shortest: c.shortest}
		if e.Dormant {
			e.turn.Outranked = i < activeContenders-coming
			e.turn.Ending = e.turn.Outranked || i < c.insisting-coming
			e.turn.Overloaded = c.contenders > longLine*t.workers
		} else {
			e.turn.Ending = i < againstActive-coming
			e.turn.Overloaded = activeContenders > longLine*t.workers
		}
	}
}
