package placement

import (
	"cmp"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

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

	// A request is refused early once this many nodes have said that it stands no chance.
	enoughSwamped = 4
	// The wait after a failed wake doubles between these.
	minBackoff, maxBackoff = 20 * time.Millisecond, time.Second
)

// Search is one request's search for a node, through all its attempts. It is
// told why each was turned back, and says how long to wait before the next.
// The zero value is ready.
type Search struct {
	asked          int    // nodes that have been asked to wake the actor
	lastNode       string // the actor's, before any of them failed to
	stale, swamped int
	settled        bool          // the budget could not pay for the latest attempt
	backoff        time.Duration // zero until a wake has failed
}

// Pay comes before each attempt. If the budget has nothing to spare, that attempt goes to the first choice, and waits there.
func (s *Search) Pay(b *Budget, now time.Time, nodes int) {
	s.settled = nodes > 1 && !b.Take(now, nodes)
}

// Held returns how long the holder of an actor, one of so many nodes, may keep the request waiting
// for a worker. It then saves and releases the actor, so that it can move.
func (s *Search) Held(holder actor.Node, nodes int) time.Duration {
	switch {
	case nodes <= 1:
		return 0
	case s.settled:
		return settle
	}
	return worthWaiting(holder, nodes, RoundWorkerWait)
}

// Next returns where to ask for an actor that no node holds. See Choose.
func (s *Search) Next(rec actor.Record, nodes []actor.Node, machines []string) Choice {
	// A failed wake makes its node the last one. If that changed the order, some node might never be asked.
	if s.backoff == 0 {
		s.lastNode = rec.LastNode
	}
	rec.LastNode = s.lastNode
	if s.settled && s.backoff == 0 {
		return Choice{Node: rank(rec, nodes, machines, 1)[0], WorkerWait: settle}
	}
	return Choose(rec, nodes, machines, s.asked)
}

// MayFollow reports whether it is still worth following an earlier request into its mailbox.
func (s *Search) MayFollow() bool { return s.stale < 2 }

// Unreachable notes that a node did not answer. only is set if no other could take the attempt.
func (s *Search) Unreachable(only bool) time.Duration {
	if only {
		return PollEvery
	}
	return 0
}

// Stale notes that the actor had moved.
func (s *Search) Stale() time.Duration {
	s.stale++
	return min(time.Duration(s.stale-1)*time.Millisecond, PollEvery)
}

// Busy notes that a node had no worker. only is as for Unreachable.
func (s *Search) Busy(only bool) time.Duration {
	// It may be stopping, and so quick to say no.
	s.asked++
	if s.settled {
		return maxBackoff / 4
	} else if only || s.asked%8 == 0 {
		return minBackoff
	}
	return 0
}

// Swamped notes that one of so many nodes will have no worker in time, and says whether to give up.
// With no budget the request is held instead, since its client would only be back the sooner.
func (s *Search) Swamped(nodes int) (wait time.Duration, giveUp bool) {
	s.asked++
	if s.settled {
		return settle, false
	}
	s.swamped++
	return 0, s.swamped >= min(nodes, enoughSwamped)
}

// Failed notes that a node could not wake the actor.
func (s *Search) Failed() time.Duration {
	s.asked, s.backoff = s.asked+1, cmp.Or(min(2*s.backoff, maxBackoff), minBackoff)
	return s.backoff
}
