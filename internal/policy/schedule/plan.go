package schedule

import (
	"cmp"
	"slices"
	"time"
)

// patience is how long actors that are in RAM may go ahead of one that has no room there.
const patience = 2 * time.Second

// census sorts the actors by what can be asked of them.
type census[K comparable] struct {
	waiting, idle, frozen []*entry[K]
	running               int
	saving                int   // of those
	fetching, slowed      int   // wakes that are using the link without a worker, and with one
	blocked               int   // waiters that have a worker free, and lack only RAM
	used                  int64 // by all, and what those with a worker will grow by
	spare                 int64 // by the idle and the frozen
	lasting               int64 // by those that have long been busy

	rising         []*entry[K] // are being filled, or have a reason to be
	lowered        int         // guests that are below the top rung, or on their way there
	disk           int64       // held by their images
	least          int64       // the RAM that the sleeping guests would hold if all were parked
	compressible   int64       // the RAM that compressing the frozen guests would free
	largestRise    int64       // the most RAM that one wake from the lowest rung would take
	overdue        bool        // there is no time for lowering: a worker has long waited for RAM, or a long queue has
	blockedBySaves int         // those of the blocked that wait for a save
}

func (e *entry[K]) inRAM() bool { return e.Bytes > 0 }

// ready reports whether the actor can run without first taking much more RAM.
func (e *entry[K]) ready() bool { return e.inRAM() && e.Rung == Frozen && !e.Imaged }

// growth is the RAM that an actor is expected to take, beyond what it holds.
func (e *entry[K]) growth() int64 { return max(e.Expect-e.Bytes, 0) }

// Plan decides afresh, and returns the actors that have a new order or a new move.
func (t *Table[K]) Plan(now time.Time) (changed []K) {
	// They stay nearly in order from one plan to the next, so this is cheap however many wait.
	slices.SortStableFunc(t.entries, func(a, b *entry[K]) int { return a.Since.Compare(b.Since) })
	c := t.count(now)
	t.admitBytes(&c, now)
	unserved, wanted := t.admit(&c, now)

	d := demand{wakes: wanted}
	t.admitFills(&c, &d, unserved, now)
	excess, spared := t.makeRoom(&c, d, now)
	if unserved > 0 || excess > 0 {
		t.rank(c.idle, func(e *entry[K]) float64 {
			if e.Computing {
				return 0
			}
			return t.policy.Next(e.key, now).Seconds()
		})
		for _, e := range c.idle {
			if unserved > 0 || excess > 0 {
				e.order = Yield
				unserved--
				excess -= e.Bytes
			}
		}
	}
	t.starved = unserved > 0
	t.pressed = excess > spared
	t.saving = c.saving
	t.diskUsed = c.disk

	for _, e := range t.entries {
		if e.order != e.told || e.move != e.toldMove {
			e.told = e.order
			e.toldMove = e.move
			changed = append(changed, e.key)
		}
	}
	return changed
}

// count also takes back every order but Run and Fetch.
func (t *Table[K]) count(now time.Time) (c census[K]) {
	for _, e := range t.entries {
		c.used += e.Bytes
		c.countLadder(e)
		if e.Cold && e.order == Fetch {
			c.fetching++
			continue
		} else if (e.Cold || e.Fresh) && e.hasWorker() {
			c.slowed++
		}
		if e.hasWorker() {
			c.running, c.used = c.running+1, c.used+e.growth()
			if e.Saving {
				c.saving++
			}
			e.order = Run
			if e.Idle {
				c.idle = append(c.idle, e)
				c.spare += e.Bytes
			} else if now.Sub(e.granted) > patience {
				c.lasting += e.Bytes
			}
		} else if e.order = None; e.Wants {
			c.waiting = append(c.waiting, e)
		} else if e.Bytes > 0 {
			c.frozen = append(c.frozen, e)
			c.spare += e.Bytes
		}
	}
	return c
}

// admitBytes is for when the link is slow. Cold wakes then take turns to fetch, a few at a time,
// and get at most half of the workers. Those that it holds back are as if they did not wait for one at all.
func (t *Table[K]) admitBytes(c *census[K], now time.Time) {
	if t.delay <= slowLink {
		return
	}
	ahead := c.running - len(c.idle) // in the line for workers, counting those that have one
	ready := 0                       // have their working sets, and are held back
	c.waiting = slices.DeleteFunc(c.waiting, func(e *entry[K]) bool {
		switch {
		case e.Fresh && 2*c.slowed >= t.workers:
			ready++
			return true
		case e.Fresh:
			c.slowed++
		case !e.Cold:
		case c.fetching+ready >= t.fetchers() || ahead+c.fetching >= t.workers+t.fetchers():
			return true // its bytes would wait for a worker, having slowed the faults of those that have one
		case e.Passing && (c.fetching+c.slowed > 0 || ahead >= t.workers || now.Sub(e.Since) < t.RefetchDelay()):
			return true // its first choice has its bytes or will fetch them, and a repeat will go there
		case c.fetching+c.slowed > 0 || 2*(ahead+1) > t.workers:
			e.order = Fetch
			c.fetching++
			return true
		default: // alone, and with workers to spare, it may fetch as it runs, which is a little quicker
			c.slowed++
		}
		ahead++
		return false
	})
}

// admit gives out workers. It returns how many waiters got none, and the RAM that would let more of them start.
//
// An actor that is not on the top rung starts only if all that it will grow to fits. That is
// also what bounds unsaved bytes when the store is slow.
func (t *Table[K]) admit(c *census[K], now time.Time) (unserved int, wanted int64) {
	lacking := 0 // waiters that RAM is being freed for
	for i, e := range c.waiting {
		switch {
		case e.order == Displace:
		case !e.ready() && c.lasting > 0 && c.lasting+e.Expect > t.memory:
			// It may have long to wait, so smaller ones go past it.
		case !e.ready() && (lacking > 0 || !t.fits(c, i)):
			if c.running+c.blocked < t.workers {
				c.blocked++
				e.blockedAt = cmp.Or(e.blockedAt, now)
				c.overdue = c.overdue || now.Sub(e.blockedAt) > patience
			}
			overdue := now.Sub(e.Since) > patience
			if lacking < c.blocked || overdue && 2*lacking < t.workers {
				lacking, wanted = lacking+1, wanted+e.growth()
				if overdue {
					c.overdue = c.overdue || len(c.waiting) > 2*t.workers
					displace(c.waiting[i+1:], c.used-c.spare+wanted-t.memory)
				}
			}
		case c.running < t.workers:
			e.order = Run
			e.granted = now
			e.blockedAt = time.Time{}
			t.grants = append(t.grants[max(0, len(t.grants)+1-sample):], now)
			c.running, c.used = c.running+1, c.used+e.growth()
			continue
		}
		unserved++
	}
	if unserved == 0 {
		t.grants = t.grants[:0]
	}
	return unserved, wanted
}

// fits reports whether there is RAM for the ith waiter. One that is larger than all of it runs alone.
func (t *Table[K]) fits(c *census[K], i int) bool {
	return c.used+max(c.waiting[i].growth(), 1) <= t.memory ||
		c.running == 0 && len(c.frozen) == 0 && !slices.ContainsFunc(c.waiting[i+1:], (*entry[K]).inRAM)
}

// displace frees bytes of RAM by turning out the last in line.
func displace[K comparable](waiting []*entry[K], bytes int64) {
	for _, e := range slices.Backward(waiting) {
		if bytes > 0 && e.inRAM() && !e.Pinned {
			e.order = Displace
			bytes -= e.Bytes
		}
	}
}

// rank sorts the highest score first.
func (t *Table[K]) rank(es []*entry[K], score func(*entry[K]) float64) {
	for _, e := range es {
		e.score = score(e)
	}
	slices.SortStableFunc(es, func(a, b *entry[K]) int { return cmp.Compare(b.score, a.score) })
}
