package schedule

import (
	"cmp"
	"slices"
	"time"
)

// This file gives each waiter its place in the one line, which then serves for the link, for RAM and for workers.
//
// A line in order of age would not do. Under overload it is as long as the requests' deadlines, and an actor in the middle
// of a request would go through all of it for each slice. Nor may awake actors always go first, since a few long builds would
// then shut out every new request. So only the first wake of each tenant and class competes with them, and it counts as having
// come when the wake before it began. The more awake actors want a worker, the fewer others are woken.
//
// The oldest wake of an overloaded node is about to be refused. If restores are slow, that happens in the middle of each,
// and the node then works at full speed and answers nothing. So a wake that is too late goes behind the other wakes.

// place is the key of the line. The waiter with the least goes first.
type place struct {
	nth       int       // nth is how many workers the waiter's tenant will have before this waiter gets one.
	lastGrant time.Time // lastGrant is when that tenant last got a worker.
	class     class
	at        time.Time // at is when the waiter counts as having come.
}

func (p *place) compare(q *place) int {
	return cmp.Or(cmp.Compare(p.nth, q.nth), p.lastGrant.Compare(q.lastGrant), cmp.Compare(p.class, q.class), p.at.Compare(q.at))
}

// class sets a storm's waiters apart from the others.
type class uint8

const (
	activeClass class = iota
	stormClass
	classes
)

// lineUp puts the waiters in the order of their places. Those of one tenant and class must come in the order of their age.
func (t *Table[K]) lineUp(c *tally[K], now time.Time) {
	t.putLateWakesLast(c, now)
	var alone tenantTally // This stands for the only tenant, if no other waits.
	for _, tenant := range t.tenants {
		tenant.inLine = 0
		tenant.hasWake = [classes]bool{}
	}
	classOf := t.classifier(c)
	for _, e := range c.waiting {
		e.place = place{class: classOf(e), at: e.Since}
		if e.Awake {
			continue
		}
		tenant := &alone
		if t.tenants != nil {
			tenant = e.owner
		}
		earliest := t.lastWake
		if tenant.hasWake[e.place.class] {
			earliest = now
		}
		tenant.hasWake[e.place.class] = true
		if e.Since.Before(earliest) {
			e.place.at = earliest
		}
	}
	byPlace := func(a, b *entry[K]) int { return a.place.compare(&b.place) }
	slices.SortStableFunc(c.waiting, byPlace)
	if t.tenants == nil {
		return
	}
	for _, e := range c.waiting {
		e.place.nth = e.owner.running + e.owner.inLine
		e.place.lastGrant = e.owner.lastGrant
		e.owner.inLine++
	}
	slices.SortStableFunc(c.waiting, byPlace)
}

// putLateWakesLast moves the wakes to the end whose requests would be refused during their restores. The least late is then first.
func (t *Table[K]) putLateWakesLast(c *tally[K], now time.Time) {
	restoredAt := now.Add(restoreMargin * t.restores.likely(now))
	isLate := func(e *entry[K]) bool {
		return !e.Awake && !e.inRAM() && !e.Deadline.IsZero() && e.Deadline.Before(restoredAt)
	}
	if !slices.ContainsFunc(c.waiting, isLate) {
		return
	}
	c.waiting = moveToEnd(c.waiting, isLate)
	late := c.waiting[slices.IndexFunc(c.waiting, isLate):]
	slices.SortStableFunc(late, func(a, b *entry[K]) int { return b.Deadline.Compare(a.Deadline) })
}

// These values are judgements.
const (
	// A wake is late unless it has restoreMargin times what the latest restores took. Under overload each one has just that much.
	restoreMargin = 2
	// A restore says nothing of those that begin restoresLast later.
	restoresLast = 30 * time.Second
)

// restores remembers how long the latest wakes from packs took, from when they were let in until their requests could be delivered.
type restores struct {
	latest [8]time.Duration
	at     time.Time
}

func (r *restores) observe(took time.Duration, now time.Time) {
	if now.Sub(r.at) > restoresLast {
		*r = restores{}
	}
	copy(r.latest[1:], r.latest[:])
	r.latest[0] = took
	r.at = now
}

// likely returns a time that most restores now keep to. It leaves out the longest, which may have met a stall that is over.
func (r *restores) likely(now time.Time) time.Duration {
	if now.Sub(r.at) > restoresLast {
		return 0
	}
	sorted := r.latest
	slices.Sort(sorted[:])
	return sorted[len(sorted)-2]
}

// moveToEnd moves some entries behind the others, and keeps the order of both.
func moveToEnd[K comparable](es []*entry[K], moves func(*entry[K]) bool) []*entry[K] {
	var last []*entry[K]
	first := es[:0]
	for _, e := range es {
		if moves(e) {
			last = append(last, e)
		} else {
			first = append(first, e)
		}
	}
	return append(first, last...)
}
