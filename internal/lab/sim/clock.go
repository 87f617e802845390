package sim

import (
	"math"
	"time"
)

const (
	// forever is a time that never comes.
	forever = time.Duration(math.MaxInt64)
	// Only the events of the present page of time are kept in order, so the many deadlines cost little.
	page = 4 * time.Millisecond
)

// epoch is what the product's code is told the time was at the start.
var epoch = time.Unix(1<<30, 0)

// clock runs events one at a time: by their time, and then in the order in which they were planned.
type clock struct {
	now     time.Duration
	turned  int64   // the present page
	events  []event // on it, as a heap
	later   map[int64][]event
	planned uint64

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

func (c *clock) at(t time.Duration, do func()) {
	c.planned++
	if e, p := (event{max(t, c.now), c.planned, do}), int64(t/page); p > c.turned {
		c.later[p] = append(c.later[p], e)
	} else {
		c.push(e)
	}
}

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
		c.turned++
		for _, e := range c.later[c.turned] {
			c.push(e)
		}
		delete(c.later, c.turned)
	}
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
		c.events[i], i = c.events[child], child
	}
	c.events[i] = last
	c.events[n], c.events = event{}, c.events[:n]
	c.now = first.at
	first.do()
	return true
}
