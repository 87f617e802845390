// Package schedule shares one node's workers and RAM among its actors.
//
// It only decides. Actors report their State, and Plan gives each an Order.
// There is no clock, goroutine or I/O here, so a simulator can run the same code.
package schedule

import (
	"cmp"
	"slices"
	"time"
)

const (
	// quantum is how long an actor with a full mailbox keeps a worker that others wait for.
	quantum = 200 * time.Millisecond
	// sample is how many grants of a worker it takes to measure the queue's pace.
	sample = 16
)

// State is what an actor reports.
type State struct {
	// Wants is set while it has a worker or waits for one. Waiters are served in order of Since.
	Wants bool
	Since time.Time
	// Idle is set if it has a worker, and could give it up.
	Idle bool

	Bytes int64 // of RAM
}

// Order is what an actor should do.
type Order uint8

// The orders.
const (
	None  Order = iota
	Run         // it has a worker
	Yield       // it has a worker, and should give it up
	Evict       // it should leave RAM, saving first if it has to
)

// Table schedules the actors of one node. It is not safe for concurrent use.
type Table[K comparable] struct {
	workers int
	memory  int64
	policy  Policy[K]

	entries []*entry[K] // a slice, so that the same events give the same plan
	byKey   map[K]*entry[K]
	starved bool        // a waiter has no worker coming
	grants  []time.Time // the latest, since the queue was last empty
}

type entry[K comparable] struct {
	State
	key         K
	order, told Order
	granted     time.Time
	score       float64
}

func (e *entry[K]) hasWorker() bool { return e.order == Run || e.order == Yield }

// New returns an empty table. memory is in bytes.
func New[K comparable](workers int, memory int64, policy Policy[K]) *Table[K] {
	return &Table[K]{workers: workers, memory: memory, policy: policy, byKey: map[K]*entry[K]{}}
}

// Update records an actor's state. One that no longer Wants a worker has given it up.
func (t *Table[K]) Update(k K, s State) {
	e := t.byKey[k]
	if e == nil {
		e = &entry[K]{key: k}
		t.byKey[k], t.entries = e, append(t.entries, e)
	}
	if e.State = s; !s.Wants && e.hasWorker() {
		e.order, e.told = None, None
	}
}

// Remove forgets an actor that holds nothing.
func (t *Table[K]) Remove(k K) {
	delete(t.byKey, k)
	t.entries = slices.DeleteFunc(t.entries, func(e *entry[K]) bool { return e.key == k })
}

// Order returns what the last Plan told an actor.
func (t *Table[K]) Order(k K) Order {
	if e := t.byKey[k]; e != nil {
		return e.order
	}
	return None
}

// Overdue reports whether an actor should give up its worker between two requests, to be fair to others.
func (t *Table[K]) Overdue(k K, now time.Time) bool {
	e := t.byKey[k]
	return t.starved && e != nil && e.hasWorker() && now.Sub(e.granted) > quantum
}

// Hopeless reports whether a request that has waited since then stands no chance of a worker
// by its deadline. It says so only on good evidence: a long queue, whose pace has been measured.
func (t *Table[K]) Hopeless(since, deadline, now time.Time) bool {
	if len(t.grants) < sample {
		return false
	}
	ahead := 0
	for _, e := range t.entries {
		if e.Wants && !e.hasWorker() && !e.Since.After(since) {
			ahead++
		}
	}
	pace := now.Sub(t.grants[0]) / sample
	return ahead >= 2*t.workers && time.Duration(ahead)*pace > 2*deadline.Sub(now)
}

// Usage returns the actors that have a worker, how many wait for one, and the bytes that all hold.
func (t *Table[K]) Usage() (running []K, waiting int, bytes int64) {
	for _, e := range t.entries {
		if e.hasWorker() {
			running = append(running, e.key)
		} else if e.Wants {
			waiting++
		}
		bytes += e.Bytes
	}
	return running, waiting, bytes
}

// Plan decides afresh, and returns the actors that have a new order.
func (t *Table[K]) Plan(now time.Time) (changed []K) {
	var waiting, idle, frozen []*entry[K]
	var running int
	var used int64
	for _, e := range t.entries {
		used += e.Bytes
		if e.hasWorker() {
			running++
			if e.order = Run; e.Idle {
				idle = append(idle, e)
			}
		} else if e.order = None; e.Wants {
			waiting = append(waiting, e)
		} else if e.Bytes > 0 {
			frozen = append(frozen, e)
		}
	}

	// Past the bound, only those that are in RAM already may start, unless nothing
	// runs at all. That is also what bounds unsaved bytes when the store is slow.
	slices.SortStableFunc(waiting, func(a, b *entry[K]) int { return a.Since.Compare(b.Since) })
	unserved := 0
	for _, e := range waiting {
		fits := used < t.memory || e.Bytes > 0 || running == 0 && len(frozen) == 0
		if running < t.workers && fits {
			e.order, e.granted = Run, now
			t.grants = append(t.grants[max(0, len(t.grants)+1-sample):], now)
			running++
		} else {
			unserved++
		}
	}
	if unserved == 0 {
		t.grants = t.grants[:0]
	}

	// Eviction starts short of the bound, so that wakes seldom wait for it.
	excess := used - t.memory/8*7
	if excess > 0 {
		// A byte of RAM is worth least where it waits longest to save one wake.
		t.rank(frozen, func(e *entry[K]) float64 { return t.policy.Next(e.key, now).Seconds() * float64(e.Bytes) })
		for _, e := range frozen {
			if excess > 0 {
				e.order, excess = Evict, excess-e.Bytes
			}
		}
	}
	if unserved > 0 || excess > 0 {
		t.rank(idle, func(e *entry[K]) float64 { return t.policy.Next(e.key, now).Seconds() })
		for _, e := range idle {
			if unserved > 0 || excess > 0 {
				e.order, unserved, excess = Yield, unserved-1, excess-e.Bytes
			}
		}
	}
	t.starved = unserved > 0

	for _, e := range t.entries {
		if e.order != e.told {
			e.told, changed = e.order, append(changed, e.key)
		}
	}
	return changed
}

// rank sorts the highest score first.
func (t *Table[K]) rank(es []*entry[K], score func(*entry[K]) float64) {
	for _, e := range es {
		e.score = score(e)
	}
	slices.SortStableFunc(es, func(a, b *entry[K]) int { return cmp.Compare(b.score, a.score) })
}
