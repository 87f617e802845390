// Package iopriority says who goes first on a node's link to the store.
//
// A link has no idea of priority: a request waits behind every byte that was
// sent for before it. So we keep the queue here, and send for only as many bytes as
// the link carries in a moment. That needs no configured bandwidth, because it is
// what the link has just carried. Queue (queue.go) makes every decision, and measures
// whether the link is slow. Link (link.go) only adds the clock and the waiting.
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
	Fault      Class = iota // Fault is a read that a guest is stopped for. It never waits.
	Prefetch                // Prefetch reads a wake's working set. The oldest wake goes first.
	Upload                  // Upload uses the other direction of the link, so it is held back only while wakes are.
	Repair                  // Repair makes copies that the store lacks. It must not queue behind a backup, which may take hours.
	Background              // Background is for the rest, such as compaction, scrubbing and backups. The oldest job goes first.
	classes
)

// Slow is the Delay beyond which the link, more than anything else, is what wakes wait for.
// Package schedule has its own copy, slowLink.
const Slow = 500 * time.Millisecond

// The window is how many bytes of reads may be in flight. It is what the link
// has just carried, but never less than a floor. These values are judgements.
const (
	// targetDelay is how long a fault should wait on the link, beyond a round trip.
	targetDelay = 25 * time.Millisecond
	// normalFloor is the floor on a link that can carry that much within targetDelay.
	normalFloor = 2 << 20
	// minFloor is how low the floor sinks on a slower link. Prefetches get this much however many faults there are.
	minFloor = 96 << 10
	// parts is how many requests share a window whose floor has sunk: one for each copy of a pack.
	parts = 3
	// roomyRate is the least bytes a second at which a link has room. A fault's region then takes about as long as a round trip.
	roomyRate = 50e6
	// The link's rate and a fault's time are averages over about so many reads.
	averaged = 16
	// uploadFloor is the bytes of uploads that may be in flight while wakes wait.
	uploadFloor = 8 << 20
	// stuckAfter is when a request is taken to be stuck at its server, and no longer on the link.
	stuckAfter = time.Second
	// recentPeriod is the least of the link's latest use that Delay and InUse consider.
	recentPeriod = 5 * time.Second
	// forgetAfter is how long the link must be unused before Delay forgets how slow it was.
	forgetAfter = time.Minute
)

// Request is one transfer.
type Request struct {
	Class Class
	Since time.Time // Since orders the requests of one class.
	Bytes int64
	// Divisible lets the queue lower Bytes as it starts the request. Add the same request again for the rest.
	Divisible bool
	Start     func() // Start is called when the transfer may begin.

	// added is when the request was first queued, and began is when it last started.
	added, began time.Time
	// load is the bytes of faults and prefetches that were in flight then, with its own. It is zero unless they filled half the window.
	load int64
}

// completion is a read that has ended.
type completion struct {
	bytes int64
	at    time.Time
}

// Queue holds requests back. The zero value is ready. It is not safe for concurrent use.
type Queue struct {
	waiting   []*Request    // waiting is sorted, with the request that goes first at the front.
	inFlight  []*Request    // inFlight has the oldest request first.
	completed []completion  // completed has the reads of the last round trip and targetDelay, oldest first.
	fastest   time.Duration // fastest is the shortest time that a read has taken, and stands for the round trip.
	lastUsed  time.Time     // lastUsed is when the latest request came that was not background work.
	floor     int64         // floor is zero while the floor is normalFloor.

	// loadBytes and loadSeconds are decaying sums over the prefetches that had a load. Their ratio is the link's rate.
	loadBytes, loadSeconds float64
	// faultTime is a moving average of the time that faults take.
	faultTime time.Duration

	// slowest has the longest time that a prefetch has taken since periodStart, and the same for the period before.
	slowest     [2]time.Duration
	periodStart time.Time
}

// Add queues a request, and starts it if it may go.
func (q *Queue) Add(r *Request, now time.Time) {
	if r.Class != Background {
		q.lastUsed = now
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

// Done ends a request, started or not. transferred says whether its bytes crossed the link.
func (q *Queue) Done(r *Request, transferred bool, now time.Time) {
	if transferred && r.Class == Prefetch {
		if now.Sub(q.periodStart) >= forgetAfter {
			q.slowest = [2]time.Duration{}
		}
		if now.Sub(q.periodStart) > recentPeriod {
			q.slowest = [2]time.Duration{0, q.slowest[0]}
			q.periodStart = now
		}
		q.slowest[0] = max(q.slowest[0], now.Sub(r.added))
		q.moveFloor(now.Sub(r.began) - q.fastest)
	}
	wasInFlight := !remove(&q.waiting, r) && remove(&q.inFlight, r)
	// Only faults and prefetches measure the link, because the size of other transfers may be a guess.
	if wasInFlight && transferred && r.Class <= Prefetch {
		q.completed = append(q.completed, completion{r.Bytes, now})
		if took := now.Sub(r.began); q.fastest == 0 || took < q.fastest {
			q.fastest = took
		}
		q.measure(r, now.Sub(r.began))
	}
	q.Step(now)
}

// measure adds a read that has ended to the averages.
func (q *Queue) measure(r *Request, took time.Duration) {
	if r.Class == Fault {
		took = min(took, targetDelay) // A longer one was held up at its server.
		before := cmp.Or(q.faultTime, took)
		q.faultTime = before + (took-before)/averaged
	} else if r.load > 0 {
		q.loadBytes += float64(r.load) - q.loadBytes/averaged
		q.loadSeconds += took.Seconds() - q.loadSeconds/averaged
	}
}

// moveFloor adjusts the floor to a prefetch's time on the link, beyond a round trip. A fault waits about as long, whichever
// nodes' bytes are ahead of it. The floor starts to sink once that time is far above targetDelay, and rises while it is well below.
func (q *Queue) moveFloor(took time.Duration) {
	if took > 8*targetDelay || q.floor > 0 && took > targetDelay {
		q.floor = max(cmp.Or(q.floor, normalFloor)/4*3, minFloor)
	} else if took < targetDelay/2 {
		q.floor += q.floor / 8
		if q.floor >= normalFloor {
			q.floor = 0
		}
	}
}

// InUse reports whether wakes or saves have lately needed the link.
func (q *Queue) InUse(now time.Time) bool { return now.Sub(q.lastUsed) < recentPeriod }

// HasRoom reports whether no wake waits for its turn, and the link has not been found to be slow.
//
// Background work waits on any link, since it asks for all its bytes at once. A sunk floor does not show a slow link by itself:
// one late read sinks it, and it stays sunk on any link that needs half of targetDelay for normalFloor.
func (q *Queue) HasRoom() bool {
	wakeWaits := len(q.waiting) > 0 && q.waiting[0].Class == Prefetch
	return !wakeWaits && (q.floor == 0 || q.loadBytes > roomyRate*q.loadSeconds)
}

// BytesPerFault returns how many bytes the link carries in the time that one fault takes, or zero if that is not known yet.
func (q *Queue) BytesPerFault() int64 {
	if q.loadSeconds == 0 {
		return 0
	}
	return int64(q.loadBytes / q.loadSeconds * q.faultTime.Seconds())
}

// Delay returns about how long a wake has lately had to wait for its working set.
// A wake asks for all of it at once, so that is how long the last of its requests takes.
func (q *Queue) Delay(now time.Time) time.Duration {
	var d time.Duration
	if now.Sub(q.periodStart) < forgetAfter {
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

// expire forgets the requests that are stuck, and the completions that are too old to count towards the window.
func (q *Queue) expire(now time.Time) {
	for len(q.inFlight) > 0 && now.Sub(q.inFlight[0].began) > stuckAfter {
		q.inFlight[0] = nil
		q.inFlight = q.inFlight[1:]
	}
	for len(q.completed) > 0 && now.Sub(q.completed[0].at) > targetDelay+q.fastest {
		q.completed = q.completed[1:]
	}
}

// window returns how many bytes of reads may be in flight.
// It grows while reads come back within targetDelay, because each then makes room for more than itself.
func (q *Queue) window() int64 {
	var carried int64
	for _, c := range q.completed {
		carried += c.bytes
	}
	return max(carried, cmp.Or(q.floor, normalFloor))
}

// mayStart reports whether a request of a class may start, given the bytes of each class that are in flight.
func mayStart(class Class, inFlight [classes]int64, window int64, wakesWait bool) bool {
	urgent := inFlight[Fault] + inFlight[Prefetch]
	switch {
	case class == Fault:
		return true
	case inFlight[class] == 0: // Each class may always have one request in flight, so that none starves.
		return true
	case class == Prefetch:
		return urgent < window || inFlight[Prefetch] < minFloor
	case class == Upload:
		return !wakesWait || inFlight[Upload] < uploadFloor
	case class == Repair:
		return urgent+inFlight[Repair] < window
	}
	return urgent+inFlight[Repair]+inFlight[Background] < window
}

// Step starts the requests that may go. While any request waits, it should be called a few times a second.
func (q *Queue) Step(now time.Time) {
	q.expire(now)
	if len(q.waiting) == 0 {
		return
	}
	var inFlight [classes]int64
	for _, r := range q.inFlight {
		inFlight[r.Class] += r.Bytes
	}
	window := q.window()

	wakesWait := false
	q.waiting = slices.DeleteFunc(q.waiting, func(r *Request) (started bool) {
		if !mayStart(r.Class, inFlight, window, wakesWait) {
			wakesWait = wakesWait || r.Class == Prefetch
			return false
		}
		if r.Divisible && r.Class != Fault && q.floor > 0 {
			r.Bytes = min(r.Bytes, window/parts)
		}
		inFlight[r.Class] += r.Bytes
		r.began = now
		r.load = 0
		if urgent := inFlight[Fault] + inFlight[Prefetch]; r.Class == Prefetch && 2*urgent >= window {
			r.load = urgent
		}
		q.inFlight = append(q.inFlight, r)
		r.Start()
		return true
	})
}
