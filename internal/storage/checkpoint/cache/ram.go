// Package cache keeps a node's copies of stored bytes, in RAM and on disk. Both
// are bounded, and forget what was used least recently.
package cache

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

const (
	// entryCost is an estimate of the bytes of bookkeeping for one frame.
	entryCost = 256
	// minLendable is what even a tiny cache lends. It is enough for the largest request to the store, once that is decoded.
	minLendable = 8 << 20
)

// RAM holds frames that have been checked and decoded. Nobody may change them.
type RAM struct {
	limit int64

	mu     sync.Mutex
	frames *simplelru.LRU[pack.Ref, []byte]
	owners map[actor.UID]map[pack.Ref]struct{}
	bytes  int64
	lent   int64 // lent is the part of limit that Lend has given out.
}

// Limit returns the most bytes that the cache holds.
func (c *RAM) Limit() int64 { return c.limit }

// NewRAM returns a cache of at most limit bytes.
func NewRAM(limit int64) *RAM {
	c := &RAM{limit: limit, owners: map[actor.UID]map[pack.Ref]struct{}{}}
	c.frames = newLRU(func(ref pack.Ref, data []byte) {
		c.bytes -= int64(cap(data)) + entryCost
		owned := c.owners[ref.Pack.Owner]
		delete(owned, ref)
		if len(owned) == 0 {
			delete(c.owners, ref.Pack.Owner)
		}
	})
	return c
}

// newLRU returns a list with no bound of its own: its users count bytes, not entries.
func newLRU[K comparable, V any](removed func(K, V)) *simplelru.LRU[K, V] {
	l, _ := simplelru.NewLRU(math.MaxInt, removed) // The only error is for a size below 1.
	return l
}

// Get returns a frame's data, or nil.
func (c *RAM) Get(ref pack.Ref) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	data, _ := c.frames.Get(ref)
	return data
}

// Put adds a frame's data to the cache, without copying it.
func (c *RAM) Put(ref pack.Ref, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.frames.Contains(ref) {
		return
	}
	c.frames.Add(ref, data)
	c.bytes += int64(cap(data)) + entryCost
	if c.owners[ref.Pack.Owner] == nil {
		c.owners[ref.Pack.Owner] = map[pack.Ref]struct{}{}
	}
	c.owners[ref.Pack.Owner][ref] = struct{}{}
	c.shrinkLocked()
}

func (c *RAM) shrinkLocked() {
	for c.bytes+c.lent > c.limit && c.frames.Len() > 0 {
		c.frames.RemoveOldest()
	}
}

// Lend makes room within the cache's bound for n bytes that the caller holds, until it calls TakeBack.
// It reports false if more than half of the bound would then be lent, and more than minLendable.
func (c *RAM) Lend(n int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lent+n > max(c.limit/2, minLendable) {
		return false
	}
	c.lent += n
	c.shrinkLocked()
	return true
}

// TakeBack ends a loan of n bytes.
func (c *RAM) TakeBack(n int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lent -= n
}

// Drop forgets the frames of those of owner's packs that pass a test.
func (c *RAM) Drop(owner actor.UID, test func(actor.PackID) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ref := range c.owners[owner] {
		if test(ref.Pack) {
			c.frames.Remove(ref)
		}
	}
}

// Bytes returns how much the cache holds.
func (c *RAM) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
