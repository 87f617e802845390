package schedule

import (
	"slices"
	"time"
)

// This file ends the turns of busy actors on workers that others wait for.

// longLine is how many waiters for each worker show that the node is overloaded. A node whose workers are
// busy for a quarter of the time seldom has more, and one that is offered more than it can serve soon does.
const longLine = 2

// Turn tells an actor that has a worker, and is not idle, whether others need it.
type Turn struct {
	// Wanted is set if another actor lacks nothing but a worker. The actor should give its own up as soon as it is blocked.
	Wanted bool
	// Ending is set if it should also give the worker up at the end of its time slice.
	Ending bool
	// Urgent is set if the turn is ending for an actor that was blocked, and has just got data or a timer.
	Urgent bool
	// Outranked is set if the actor is one of a storm's, and its turn is ending for an active actor.
	Outranked bool
	// Overloaded is set if more than longLine actors wait for each worker.
	Overloaded bool
	// Shortest is the least State.Length among the actors that want the worker.
	Shortest time.Duration
	// GiveWay is set if the actor should go to sleep. Only one that has State.MayGiveWay or State.MaySleep set is told that.
	GiveWay bool
	// StepAside is set if the actor should stop, and make its Move although it has work to do. It need not have a worker to be told that.
	StepAside bool
	// Withheld is set if the actor is awake, and may not run until there is RAM for it. One that has a worker should give it up at once.
	Withheld bool
}

// Turn returns what the last Plan told an actor about its worker.
func (t *Table[K]) Turn(k K) Turn {
	if e := t.byKey[k]; e != nil {
		return e.turn
	}
	return Turn{}
}

// WorkerFree reports whether the last Plan left a worker that nobody wants.
func (t *Table[K]) WorkerFree() bool { return t.workerFree }

// Oversubscribed reports whether the last Plan found more actors in the middle of their work than there are workers.
func (t *Table[K]) Oversubscribed() bool { return t.oversubscribed }

// Stopped returns the actors that are in the middle of their work, and have no worker.
func (t *Table[K]) Stopped() (stopped []K) {
	for _, e := range t.entries {
		if e.Awake && !e.Settling && !e.hasWorker() {
			stopped = append(stopped, e.key)
		}
	}
	return stopped
}

// endTurns tells the busy actors that others want their workers. coming is how many workers idle actors are about to give up.
// It ends one turn for each waiter that has no other node to try, and begins with the turn that has lasted longest.
// A guest that is booting comes last, since it would not give its worker up.
func (t *Table[K]) endTurns(c *tally[K], coming int) {
	if c.contenders <= coming {
		return
	}
	slices.SortStableFunc(c.busy, func(a, b *entry[K]) int { return a.granted.Compare(b.granted) })
	c.busy = moveToEnd(c.busy, func(e *entry[K]) bool { return e.Booting })
	if c.storming {
		t.endTurnsInStorm(c, coming)
		return
	}
	overloaded := c.contenders > longLine*t.workers
	for i, e := range c.busy {
		e.turn = Turn{Wanted: true, Ending: i < c.insisting-coming, Urgent: i < c.unblocked-coming, Overloaded: overloaded}
		e.turn.Shortest = c.shortest
	}
}
