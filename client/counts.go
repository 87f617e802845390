package client

import "container/list"

// rememberedActors bounds a client's counts of rollbacks, to about 15 MB.
const rememberedActors = 100_000

// counts has a count for each actor, and forgets those that were used least recently.
// It is no library's cache, because this package promises to need only the standard library.
type counts struct {
	byID  map[string]*list.Element
	order list.List // order has each count, the latest first.
}

type actorCount struct {
	id    string
	value uint64
}

func (c *counts) get(id string) (value uint64, known bool) {
	e, known := c.byID[id]
	if !known {
		return 0, false
	}
	c.order.MoveToFront(e)
	return e.Value.(actorCount).value, true
}

func (c *counts) set(id string, value uint64) {
	c.remove(id)
	if c.byID == nil {
		c.byID = map[string]*list.Element{}
	}
	c.byID[id] = c.order.PushFront(actorCount{id, value})
	if len(c.byID) > rememberedActors {
		c.remove(c.order.Back().Value.(actorCount).id)
	}
}

func (c *counts) remove(id string) {
	if e, known := c.byID[id]; known {
		c.order.Remove(e)
		delete(c.byID, id)
	}
}
