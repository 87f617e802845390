package schedule

import (
	"cmp"
	"slices"
	"time"
)

// patience is how long actors that are in RAM may keep one that is not from starting.
const patience = 2 * time.Second

// census sorts the actors by what can be asked of them.
type census[K comparable] struct {
	waiting, idle, frozen []*entry[K]
	running               int
	saving                int   // of those
	blocked               int   // waiters that have a worker free, and lack only RAM
	used                  int64 // by all, and what those with a worker will grow by
	lasting               int64 // by those that have long been busy
}

// growth is the RAM that an actor is expected to take, beyond what it holds.
func (e *entry[K]) growth() int64 { return max(e.Expect-e.Bytes, 0) }

// Plan decides afresh, and returns the actors that have a new order.
func (t *Table[K]) Plan(now time.Time) (changed []K) {
	c := t.count(now)
	unserved, wanted := t.admit(&c, now)

	// Eviction starts short of the bound, so that wakes seldom wait for it.
	excess := c.used + wanted - t.memory/8*7
	if excess > 0 {
		// A byte of RAM is worth least where it waits longest to save one wake.
		t.rank(c.frozen, func(e *entry[K]) float64 { return t.policy.Next(e.key, now).Seconds() * float64(e.Bytes) })
		for _, e := range c.frozen {
			if excess > 0 {
				e.order, excess = Evict, excess-e.Bytes
				if e.Saving && c.blocked > 0 {
					c.blocked, c.saving = c.blocked-1, c.saving+1
				}
			}
		}
	}
	if unserved > 0 || excess > 0 {
		t.rank(c.idle, func(e *entry[K]) float64 { return t.policy.Next(e.key, now).Seconds() })
		for _, e := range c.idle {
			if unserved > 0 || excess > 0 {
				e.order, unserved, excess = Yield, unserved-1, excess-e.Bytes
			}
		}
	}
	t.starved, t.pressed, t.saving = unserved > 0, excess > 0, c.saving

	for _, e := range t.entries {
		if e.order != e.told {
			e.told, changed = e.order, append(changed, e.key)
		}
	}
	return changed
}

// count also takes back every order but Run.
func (t *Table[K]) count(now time.Time) (c census[K]) {
	for _, e := range t.entries {
		c.used += e.Bytes
		if e.hasWorker() {
			c.running, c.used = c.running+1, c.used+e.growth()
			if e.Saving {
				c.saving++
			}
			if e.order = Run; e.Idle {
				c.idle = append(c.idle, e)
			} else if now.Sub(e.granted) > patience {
				c.lasting += e.Bytes
			}
		} else if e.order = None; e.Wants {
			c.waiting = append(c.waiting, e)
		} else if e.Bytes > 0 {
			c.frozen = append(c.frozen, e)
		}
	}
	return c
}

// admit gives out workers. It returns how many waiters got none, and the RAM that would let more of them start.
//
// An actor that is not in RAM starts only if all that it will grow to fits. That is
// also what bounds unsaved bytes when the store is slow.
func (t *Table[K]) admit(c *census[K], now time.Time) (unserved int, wanted int64) {
	slices.SortStableFunc(c.waiting, func(a, b *entry[K]) int { return a.Since.Compare(b.Since) })
	for _, e := range c.waiting {
		if c.running >= t.workers {
			unserved++
			continue
		}
		if e.Bytes == 0 {
			if c.lasting > 0 && c.lasting+e.Expect > t.memory {
				unserved++ // it may have long to wait, so smaller ones go past it
				continue
			}
			// When nothing can be evicted, waiting would be for good.
			passedOver := len(c.idle) == 0 && now.Sub(e.Since) > patience && now.Sub(t.loaded) > patience
			stuck := len(c.frozen) == 0 && (c.running == 0 || passedOver)
			if c.blocked > 0 || c.used+max(e.Expect, 1) > t.memory && !stuck {
				if unserved++; c.running+c.blocked < t.workers {
					c.blocked, wanted = c.blocked+1, wanted+e.Expect
				}
				continue
			}
			t.loaded = now
		}
		e.order, e.granted = Run, now
		t.grants = append(t.grants[max(0, len(t.grants)+1-sample):], now)
		c.running, c.used = c.running+1, c.used+e.growth()
	}
	if unserved == 0 {
		t.grants = t.grants[:0]
	}
	return unserved, wanted
}

// rank sorts the highest score first.
func (t *Table[K]) rank(es []*entry[K], score func(*entry[K]) float64) {
	for _, e := range es {
		e.score = score(e)
	}
	slices.SortStableFunc(es, func(a, b *entry[K]) int { return cmp.Compare(b.score, a.score) })
}
