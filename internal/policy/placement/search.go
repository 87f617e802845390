package placement

import (
	"cmp"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// The router and the simulator share these values, which are judgements.
const (
	// MinWait gives even a request that will not wait the time to reach a running actor.
	MinWait = 100 * time.Millisecond
	// Lateness is how long after its deadline a request waits to hear what became
	// of it. Promise 5 allows a second, and a busy machine needs the rest.
	Lateness = 450 * time.Millisecond
	// AckTimeout is how long a node may take to queue an attempt, if another could take it instead.
	AckTimeout = 400 * time.Millisecond
	// PollEvery is how often a record is read while its holder cannot be reached.
	PollEvery = 50 * time.Millisecond
	// ReturnGrace is how long a node whose lease has gone gets to take a new one, and so keep its actors.
	ReturnGrace = 250 * time.Millisecond
	// SuspectFor is how long a node that failed to answer is passed over, where there is a choice.
	SuspectFor = 2 * time.Second

	// maxSwamped is how many nodes must say that a request stands no chance, before it is refused early.
	maxSwamped = 4
	// The wait after a failed wake doubles from minBackoff to maxBackoff.
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
)

// Search is one request's search for a node, through all its attempts. It is
// told why each was turned back, and says how long to wait before the next.
// The zero value is ready.
type Search struct {
	// asked counts the nodes that have declined or failed to wake the actor.
	asked int
	// lastNode is the actor's last node, as it was before any wake failed.
	lastNode string
	// strayed is set while a large actor's last node may have declined only for the sake of homes that are still candidates.
	strayed bool
	// stale and swamped count the attempts that were turned back for those reasons.
	stale, swamped int
	// overBudget is set if the budget could not pay for the latest attempt.
	overBudget bool
	// backoff is the latest wait after a failed wake. It is zero until a wake has failed.
	backoff time.Duration
}

// Pay must be called before each attempt. If the budget has nothing to spare, that attempt goes to the first choice, and waits there.
func (s *Search) Pay(b *Budget, now time.Time, nodes int) {
	s.overBudget = nodes > 1 && !b.Take(now, nodes)
}

// Held returns how long an actor's holder may keep the request waiting for a worker, in a cluster of so many nodes.
// After that the holder saves and releases the actor, so that it can move.
func (s *Search) Held(holder actor.Node, nodes int) time.Duration {
	switch {
	case nodes <= 1:
		return 0
	case s.overBudget:
		return overBudgetWait
	}
	return limitWorkerWait(holder, nodes, RoundWorkerWait)
}

// Next returns where to ask for an actor that no node holds. See Choose.
func (s *Search) Next(rec actor.Record, nodes []actor.Node, machines []string) Choice {
	// A failed wake makes its node the last one. If that changed the order, some node might never be asked.
	if s.backoff == 0 {
		s.lastNode = rec.LastNode
	}
	rec.LastNode = s.lastNode
	if s.overBudget && s.backoff == 0 {
		return Choice{Node: rank(rec, nodes, machines, 1)[0], WorkerWait: overBudgetWait}
	}
	if s.strayed && !Choose(rec, nodes, machines, 0).IfWarm {
		// Its homes have stopped answering. The search begins again, since the last node may still have the sandbox.
		s.strayed = false
		s.asked = 0
	}
	choice := Choose(rec, nodes, machines, s.asked)
	s.strayed = s.strayed || choice.IfWarm && IsLarge(rec)
	return choice
}

// MayFollow reports whether it is still worth following an earlier request into its mailbox.
func (s *Search) MayFollow() bool { return s.stale < 2 }

// Unreachable notes that a node did not answer. onlyChoice is set if no other could take the attempt.
func (s *Search) Unreachable(onlyChoice bool) time.Duration {
	if onlyChoice {
		return PollEvery
	}
	return 0
}

// Stale notes that the actor had moved.
func (s *Search) Stale() time.Duration {
	s.stale++
	return min(time.Duration(s.stale-1)*time.Millisecond, PollEvery)
}

// Busy notes that a node had no worker. onlyChoice is as for Unreachable.
func (s *Search) Busy(onlyChoice bool) time.Duration {
	s.asked++
	if s.overBudget {
		return maxBackoff / 4
	}
	// A node that is stopping says no at once, so some tries must wait or the search would spin.
	if onlyChoice || s.asked%8 == 0 {
		return minBackoff
	}
	return 0
}

// Swamped notes that one of so many nodes will have no worker in time, and says whether to give up.
// With no budget the request is held instead, since its client would onlyChoice be back the sooner.
func (s *Search) Swamped(nodes int) (wait time.Duration, giveUp bool) {
	s.asked++
	if s.overBudget {
		return overBudgetWait, false
	}
	s.swamped++
	return 0, s.swamped >= min(nodes, maxSwamped)
}

// Failed notes that a node could not wake the actor.
func (s *Search) Failed() time.Duration {
	s.asked++
	s.backoff = cmp.Or(min(2*s.backoff, maxBackoff), minBackoff)
	return s.backoff
}
