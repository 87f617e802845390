package sim

import (
	"math"
	"time"
)

const (
	// forever is a time that never comes.
	forever = time.Duration(math.MaxInt64)
	// bucketWidth divides time into buckets. Only the current bucket's events are kept in order, so the many deadlines cost little.
	bucketWidth = 4 * time.Millisecond
)

// epoch is what the product's code is told the time was at the start.
var epoch = time.Unix(1<<30, 0)

// clock runs events one at a time: by their time, and then in the order in which they were planned.
type clock struct {
	now     time.Duration
	bucket  int64             // bucket is the number of the current bucket.
	events  []event           // events is a heap of the current bucket's events.
	later   map[int64][]event // later has the events of the buckets to come, in no order.
	planned uint64            // planned counts the events so far, and so gives each its order.

	// threads has every coroutine that has been made, and idle has those that have no task.
	threads, idle []*thread
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.order < f.order }

func (c *clock) time() time.Time { return epoch.Add(c.now) }

func (c *clock) after(d time.Duration, do func()) { c.at(c.now+d, do) }

// at plans an event for time t, or for now if that is past.
func (c *clock) at(t time.Duration, do func()) {
	c.planned++
	e := event{at: max(t, c.now), order: c.planned, do: do}
	if bucket := int64(t / bucketWidth); bucket > c.bucket {
		c.later[bucket] = append(c.later[bucket], e)
	} else {
		c.push(e)
	}
}

// push adds an event to the heap.
func (c *clock) push(e event) {
	i := len(c.events)
	c.events = append(c.events, e)
	for ; i > 0 && e.before(&c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i] = c.events[(i-1)/2]
	}
	c.events[i] = e
}

// step runs the next event, and reports whether there was one.
func (c *clock) step() bool {
	for len(c.events) == 0 {
		if len(c.later) == 0 {
			return false
		}
		c.bucket++
		for _, e := range c.later[c.bucket] {
			c.push(e)
		}
		delete(c.later, c.bucket)
	}
	first := c.pop()
	c.now = first.at
	first.do()
	return true
}

// pop removes the earliest event from the heap.
func (c *clock) pop() event {
	n := len(c.events) - 1
	first := c.events[0]
	last := c.events[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && c.events[child+1].before(&c.events[child]) {
			child++
		}
		if !c.events[child].before(&last) {
			break
		}
		c.events[i] = c.events[child]
		i = child
	}
	c.events[i] = last
	c.events[n] = event{}
	c.events = c.events[:n]
	return first
}
