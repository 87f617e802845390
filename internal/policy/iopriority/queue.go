// Package iopriority says who goes first on a node's link to the store.
//
// A link has no idea of priority: a request waits behind every byte that was
// sent for before it. So we keep the queue here, and send for only as many bytes as
// the link carries in a moment. That needs no configured bandwidth, because it is
// what the link has just carried. Queue only decides; Link adds the clock and the waiting.
package iopriority

import (
	"cmp"
	"slices"
	"time"
)

// Class is a kind of use. Lower ones go first.
type Class uint8

// The classes.
const (
	Fault      Class = iota // a guest is stopped for it. It never waits
	Prefetch                // of a wake. The oldest wake goes first
	Upload                  // goes the other way, so it is held back only while wakes are
	Background              // compaction and repair
	classes
)

// Slow is the Delay beyond which the link, more than anything else, is what wakes wait for.
const Slow = 500 * time.Millisecond

const (
	// delay is how long a fault should wait on the link, beyond a round trip.
	delay = 25 * time.Millisecond
	// usualFloor is the bytes that may be in flight however little the link has just carried.
	// On a link that is too slow for that, the floor sinks towards leastFloor, which faults do not use up.
	usualFloor, leastFloor = 2 << 20, 96 << 10
	// parts is how many requests share a sunken floor: one for each copy of a pack.
	parts = 3
	// uploadFloor is the bytes of uploads that may be in flight while wakes wait.
	uploadFloor = 8 << 20
	// stale is when a request is taken to be stuck at its server, and no longer on the link.
	stale = time.Second
	// recall is how much of the link's latest use, at the least, Delay goes by.
	// What a link showed is forgotten once it has had no use for forget.
	recall, forget = 5 * time.Second, time.Minute
)

// Request is one transfer.
type Request struct {
	Class Class
	Since time.Time // orders those of a class
	Bytes int64
	// Divisible lets the queue lower Bytes as it starts the request. Add the same request again for the rest.
	Divisible bool
	Start     func() // is called when it may go

	added, began time.Time
}

type landing struct {
	bytes int64
	at    time.Time
}

// Queue holds requests back. The zero value is ready. It is not safe for concurrent use.
type Queue struct {
	waiting []*Request // in order
	flying  []*Request // oldest first
	landed  []landing  // the reads of the last moment, oldest first
	fastest time.Duration
	wanted  time.Time // when the latest request that is not background work came
	floor   int64     // zero while it is usualFloor

	// The longest that a prefetch has taken since turned, and in the period before.
	slowest [2]time.Duration
	turned  time.Time
}

// Add queues a request, and starts it if it may go.
func (q *Queue) Add(r *Request, now time.Time) {
	if r.Class != Background {
		q.wanted = now
	}
	if r.added.IsZero() {
		r.added = now
	}
	at, _ := slices.BinarySearchFunc(q.waiting, r, func(a, b *Request) int {
		return cmp.Or(cmp.Compare(a.Class, b.Class), a.Since.Compare(b.Since), a.added.Compare(b.added), -1)
	})
	q.waiting = slices.Insert(q.waiting, at, r)
	q.Step(now)
}

// Hurry makes a waiting request a fault.
func (q *Queue) Hurry(r *Request, now time.Time) {
	if remove(&q.waiting, r) {
		r.Class = Fault
		q.Add(r, now)
	}
}

// Done ends a request, started or not. carried says whether its bytes crossed the link.
func (q *Queue) Done(r *Request, carried bool, now time.Time) {
	if carried && r.Class == Prefetch {
		if now.Sub(q.turned) > recall {
			q.slowest = [2]time.Duration{0, q.slowest[0]}
			q.turned = now
		}
		q.slowest[0] = max(q.slowest[0], now.Sub(r.added))
		q.moveFloor(now.Sub(r.began) - q.fastest)
	}
	if !remove(&q.waiting, r) && remove(&q.flying, r) && carried && r.Class <= Prefetch { // the size of the others may be a guess
		q.landed = append(q.landed, landing{r.Bytes, now})
		if took := now.Sub(r.began); q.fastest == 0 || took < q.fastest {
			q.fastest = took
		}
	}
	q.Step(now)
}

// moveFloor keeps a prefetch's time on the link, beyond a round trip, within the delay, once it has been far longer.
// That is about what a fault waits, whichever nodes' bytes are ahead of it.
func (q *Queue) moveFloor(took time.Duration) {
	if took > 8*delay || q.floor > 0 && took > delay {
		q.floor = max(cmp.Or(q.floor, usualFloor)/4*3, leastFloor)
	} else if took < delay/2 {
		q.floor += q.floor / 8
		if q.floor >= usualFloor {
			q.floor = 0
		}
	}
}

// InUse reports whether wakes or saves have lately needed the link.
func (q *Queue) InUse(now time.Time) bool { return now.Sub(q.wanted) < recall }

// Delay returns about how long a wake has lately had to wait for its working set.
// A wake asks for all of it at once, so that is how long the last of its requests takes.
func (q *Queue) Delay(now time.Time) time.Duration {
	var d time.Duration
	if now.Sub(q.turned) < forget {
		d = max(q.slowest[0], q.slowest[1])
	}
	if i := slices.IndexFunc(q.waiting, func(r *Request) bool { return r.Class == Prefetch }); i >= 0 {
		d = max(d, now.Sub(q.waiting[i].added))
	}
	return d
}

func remove(list *[]*Request, r *Request) bool {
	i := slices.Index(*list, r)
	if i >= 0 {
		*list = slices.Delete(*list, i, i+1)
	}
	return i >= 0
}

// Step starts what may go. While any request waits, it should be called a few times a second.
func (q *Queue) Step(now time.Time) {
	for len(q.flying) > 0 && now.Sub(q.flying[0].began) > stale {
		q.flying[0], q.flying = nil, q.flying[1:]
	}
	for len(q.landed) > 0 && now.Sub(q.landed[0].at) > delay+q.fastest {
		q.landed = q.landed[1:]
	}
	if len(q.waiting) == 0 {
		return
	}
	var flying [classes]int64
	for _, r := range q.flying {
		flying[r.Class] += r.Bytes
	}
	// While reads come back within the delay, each makes room for more than itself.
	var window int64
	for _, l := range q.landed {
		window += l.bytes
	}
	window = max(window, cmp.Or(q.floor, usualFloor))

	wakesWait := false
	q.waiting = slices.DeleteFunc(q.waiting, func(r *Request) bool {
		urgent := flying[Fault] + flying[Prefetch]
		switch {
		case r.Class == Fault, flying[r.Class] == 0: // no class starves
		case r.Class == Upload && (!wakesWait || flying[Upload] < uploadFloor):
		case r.Class == Prefetch && (urgent < window || flying[Prefetch] < leastFloor):
		case r.Class == Background && urgent+flying[Background] < window:
		default:
			wakesWait = wakesWait || r.Class == Prefetch
			return false
		}
		if r.Divisible && r.Class != Fault && q.floor > 0 {
			r.Bytes = min(r.Bytes, window/parts)
		}
		flying[r.Class] += r.Bytes
		r.began = now
		q.flying = append(q.flying, r)
		r.Start()
		return true
	})
}
