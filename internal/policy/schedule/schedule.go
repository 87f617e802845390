// Package schedule shares one node's workers, RAM, disk and link to the store among its actors.
//
// It only decides. Actors report their State, and Plan gives each an Order and a Move.
// There is no clock, goroutine or I/O here, so a simulator can run the same code.
package schedule

import (
	"math"
	"slices"
	"time"
)

const (
	// quantum is how long an actor with a full mailbox keeps a worker that others wait for.
	quantum = 200 * time.Millisecond
	// sample is how many grants of a worker it takes to measure the queue's pace.
	sample = 16
	// slowLink is the delay beyond which bytes, and not workers, are what a wake lacks. It equals priority.Slow.
	slowLink = 500 * time.Millisecond
	// maxPatience bounds what a slow link adds to the wait before a move, in case it is slow only here.
	maxPatience = 5 * time.Second
)

// State is what an actor reports.
type State struct {
	// Wants is set while it has a worker or waits for one. Waiters are served in order of Since.
	Wants bool
	Since time.Time
	// Idle is set if it has a worker, and could give it up.
	Idle bool
	// Computing is set if it is idle and yet keeps a core busy, as in a garbage collection. Other idle actors yield before it.
	Computing bool
	// Saving is set while it is being cut, its requests wait for a save, or it is off its worker and unsaved.
	Saving bool
	// Pinned is set if it cannot leave RAM, because its last save failed.
	Pinned bool
	// Cold is set while its working set has yet to come over the link.
	Cold bool
	// Fresh is set from then until its first answer, for it will fault over the link for whatever else it touches.
	Fresh bool
	// Passing is set if this node is not its first choice.
	Passing bool

	// Bytes is the RAM that it holds, and Expect what it is likely to hold once it has had a worker for a while.
	Bytes, Expect int64

	Ladder
}

// Order is what an actor should do.
type Order uint8

// The orders.
const (
	None     Order = iota
	Run            // it has a worker
	Yield          // it has a worker, and should give it up
	Evict          // its guest should be closed, saving first if it has to
	Displace       // the same, although it waits for a worker
	Fetch          // it should bring its working set to this node, and will get a worker only then
)

// Table schedules the actors of one node. It is not safe for concurrent use.
type Table[K comparable] struct {
	workers int
	memory  int64
	delay   time.Duration
	policy  Policy[K]

	disk, diskUsed int64 // for the images of parked guests
	mostLowered    int

	entries []*entry[K] // a slice, so that the same events give the same plan
	byKey   map[K]*entry[K]
	starved bool        // a waiter has no worker coming
	pressed bool        // RAM is short, and no idle actor is left to give any up
	saving  int         // see Saving
	grants  []time.Time // the latest, since the queue was last empty
}

type entry[K comparable] struct {
	State
	key         K
	order, told Order
	granted     time.Time
	blockedAt   time.Time // since when it has lacked only RAM
	score       float64

	move, toldMove Move
	step           Rung // where its cheapest step down leads
	kept           bool // it is not to be lowered, because it is being filled or its request is near
}

func (e *entry[K]) hasWorker() bool { return e.order == Run || e.order == Yield }

// New returns an empty table. memory is in bytes.
func New[K comparable](workers int, memory int64, policy Policy[K]) *Table[K] {
	return &Table[K]{workers: workers, memory: memory, policy: policy, byKey: map[K]*entry[K]{},
		disk: math.MaxInt64, mostLowered: math.MaxInt}
}

// Memory returns the RAM that the actors share.
func (t *Table[K]) Memory() int64 { return t.memory }

// SetMemory changes it.
func (t *Table[K]) SetMemory(bytes int64) { t.memory = bytes }

// LimitLowered bounds the bytes that images hold on the node's disk, and the number of guests below the top rung.
// Such guests hold little RAM, but as many threads and descriptors as any other.
func (t *Table[K]) LimitLowered(disk int64, guests int) {
	t.disk = disk
	t.mostLowered = guests
}

// DiskUsed returns the bytes of the images on the node's disk, with those that are being written.
func (t *Table[K]) DiskUsed() int64 { return t.diskUsed }

// HasRoomToPark reports whether so many more bytes of images fit on the disk.
func (t *Table[K]) HasRoomToPark(bytes int64) bool { return t.diskUsed+bytes <= t.disk }

// SetDelay says how long a cold wake now waits for its working set.
func (t *Table[K]) SetDelay(d time.Duration) { t.delay = d }

// lacksBytes reports whether e must take its turn on the link before it takes one for a worker.
func (t *Table[K]) lacksBytes(e *entry[K]) bool { return e.Cold && t.delay > slowLink }

// fetchers is how many cold wakes share a slow link. More than one keeps it full between two of them.
func (t *Table[K]) fetchers() int { return max(2, t.workers/4) }

// RefetchDelay returns how long an actor whose bytes came over the link should wait for a worker
// here, at the least. Another node would have to fetch them again, as slowly.
func (t *Table[K]) RefetchDelay() time.Duration {
	if t.delay > slowLink {
		return min(t.delay, maxPatience)
	}
	return 0
}

// Pressed reports whether running actors should give back what RAM they can.
func (t *Table[K]) Pressed() bool { return t.pressed }

// Saving returns how many workers a save keeps from their work: their own actor's, or one that will make room in RAM.
func (t *Table[K]) Saving() int { return t.saving }

// Update records an actor's state. One that no longer Wants a worker has given it up.
func (t *Table[K]) Update(k K, s State) {
	e := t.byKey[k]
	if e == nil {
		e = &entry[K]{key: k}
		t.byKey[k], t.entries = e, append(t.entries, e)
	}
	e.State = s
	if !s.Wants && e.hasWorker() {
		e.order = None
		e.told = None
	}
	if !s.Wants {
		e.blockedAt = time.Time{}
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

// Move returns the move that the last Plan told an actor to begin. One that has begun goes on, whatever later plans say.
func (t *Table[K]) Move(k K) Move {
	if e := t.byKey[k]; e != nil {
		return e.move
	}
	return NoMove
}

// Unstarted returns how many of a node's actors, of which there are so many, have neither a guest nor a worker.
func (t *Table[K]) Unstarted(actors int) int {
	for _, e := range t.entries {
		if e.inRAM() || e.hasWorker() {
			actors--
		}
	}
	return actors
}

// Overdue reports whether an actor should give up its worker between two requests, to be fair to others.
func (t *Table[K]) Overdue(k K, now time.Time) bool {
	e := t.byKey[k]
	return t.starved && e != nil && e.hasWorker() && now.Sub(e.granted) > quantum
}

// Crowded returns until when the queue for workers counts as long and moving. It is zero if the queue was lately empty.
func (t *Table[K]) Crowded() time.Time {
	if len(t.grants) < sample/2 {
		return time.Time{}
	}
	return t.grants[len(t.grants)-1].Add(patience)
}

// Hopeless reports whether a request that has waited since then stands no chance of a worker
// by its deadline. It says so only on good evidence: a long queue, whose pace has been measured.
func (t *Table[K]) Hopeless(since, deadline, now time.Time) bool {
	if len(t.grants) < sample {
		return false
	}
	ahead := 0
	for _, e := range t.entries {
		if e.Wants && !e.hasWorker() && !t.lacksBytes(e) && !(e.Fresh && t.delay > slowLink) && !e.Since.After(since) {
			ahead++
		}
	}
	pace := now.Sub(t.grants[0]) / sample
	return ahead >= 2*t.workers && time.Duration(ahead)*pace > 2*deadline.Sub(now)
}

// Swamped is Hopeless for the link: it reports whether a cold wake stands no chance of its bytes in time.
func (t *Table[K]) Swamped(since, deadline, now time.Time) bool {
	if t.delay <= slowLink {
		return false
	}
	ahead := 0
	for _, e := range t.entries {
		if e.Wants && t.lacksBytes(e) && e.order == None && !e.Since.After(since) {
			ahead++
		}
	}
	return ahead >= t.fetchers() && time.Duration(ahead/t.fetchers())*t.delay > deadline.Sub(now)
}

// Each calls fn with what every actor last reported, and whether it has a worker.
func (t *Table[K]) Each(fn func(k K, s State, hasWorker bool)) {
	for _, e := range t.entries {
		fn(e.key, e.State, e.hasWorker())
	}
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
