package schedule

import (
	"slices"
	"time"
)

// This file makes loading a stage before the worker.
//
// A wake from packs spends its first tenth of a second on its restore and its faults, and a worker that it holds meanwhile
// is mostly idle. So if no worker is free or idle, a few such wakes begin without one. Each keeps its place in the line, and is stopped
// if it has loaded before its turn has come. One that loads on a worker hands that to a waiter that can use it now.
//
// The stage is small, because a request in it is delivered, and can no longer be refused or try another node.
// It is only for wakes that have their RAM, and a quota counts a wake from its start. journal/overload.md has what it gains.

// usualLoad is about how long a small actor takes from the start of its wake until it has loaded.
const usualLoad = 150 * time.Millisecond

// stage is the part of a tally that counts the wakes which have begun, and have no worker yet.
type stage[K comparable] struct {
	loaders []*entry[K] // These are still loading.
	// staged counts them and those that have loaded. stagedDormant counts the dormant ones among both.
	staged, stagedDormant int
}

// stageSize returns how many wakes the stage holds. That keeps the workers busy unless loading is over a third of a request.
func (t *Table[K]) stageSize() int { return (t.workers + 1) / 2 }

// mayLoad reports whether an actor can do without a worker for now.
func (e *entry[K]) mayLoad() bool { return e.Loading && !e.Idle && e.Quota == 0 }

// stageRoom returns how many more actors like e the stage has room for. An active actor need not count a storm's.
func (t *Table[K]) stageRoom(c *tally[K], e *entry[K]) int {
	switch {
	case !e.mayLoad():
		return 0
	case c.storming && !e.Dormant:
		return t.stageSize() - (c.staged - c.stagedDormant)
	}
	return t.stageSize() - c.staged
}

// hasIdleWorker reports whether an idle actor is left to give its worker to the next waiter. That takes only a moment.
func (c *tally[K]) hasIdleWorker() bool { return len(c.idle) > c.contenders+len(c.loaders) }

// mayEnterStage reports whether a waiter that has RAM and no worker should begin to load.
// It does not if boots have every worker, or will have first. They can take seconds, so its request must be able to expire or move.
// One that may soon try another node does so only if a worker here is likely to be free once it has loaded.
func (t *Table[K]) mayEnterStage(c *tally[K], e *entry[K], now time.Time) bool {
	if t.stageRoom(c, e) <= 0 || c.hasIdleWorker() || c.booting >= t.workers {
		return false
	}
	return !e.MayMove || c.endingSoon(now) > max(c.staged, c.insisting+len(c.loaders))
}

// endingSoon counts the requests on workers that are known to be long, and to end within usualLoad.
func (c *tally[K]) endingSoon(now time.Time) (n int) {
	for _, e := range c.busy {
		left := e.Length - now.Sub(e.granted)
		if e.Length > usualLoad && -usualLoad < left && left < usualLoad {
			n++
		}
	}
	return n
}

// countStaged adds an actor to the stage's counts, or takes it out of them if by is -1.
func (s *stage[K]) countStaged(e *entry[K], by int) {
	s.staged += by
	if e.Dormant {
		s.stagedDormant += by
	}
}

// addLoader puts an actor in the stage.
func (s *stage[K]) addLoader(e *entry[K]) {
	e.order = Load
	s.loaders = append(s.loaders, e)
	s.countStaged(e, 1)
}

// countLoader adds an actor that loads without a worker to the tally.
func (c *tally[K]) countLoader(e *entry[K]) {
	c.addLoader(e)
	c.used += e.growth()
	if e.Cold || e.Fresh {
		c.slowed++
	}
	c.countAwake(e, false)
}

// takeFromLoader frees the worker of the latest actor that is loading on one, and reports whether it did.
// The waiter must have a guest that can compute at once, and no other node to try.
// That needs room in the stage, unless the waiter leaves it. A storm takes no worker from an active actor.
func (t *Table[K]) takeFromLoader(c *tally[K], waiter *entry[K]) bool {
	if waiter.Loading || waiter.Booting || waiter.MayMove || c.hasIdleWorker() {
		return false
	}
	var latest *entry[K]
	for _, e := range c.busy {
		mayGive := e.mayLoad() && (waiter.loaded || t.stageRoom(c, e) > 0) && (e.Dormant || !c.inStorm(waiter))
		if mayGive && (latest == nil || e.woken.After(latest.woken)) {
			latest = e
		}
	}
	if latest == nil {
		return false
	}
	c.busy = slices.DeleteFunc(c.busy, func(e *entry[K]) bool { return e == latest })
	c.running--
	if c.inStorm(latest) {
		c.dormantRunning--
	}
	c.addLoader(latest)
	return true
}

// seatLoaders gives the workers that no waiter wants to the actors that are loading.
func (t *Table[K]) seatLoaders(c *tally[K], now time.Time) {
	for len(c.loaders) > 0 && c.running < t.workers {
		e := c.loaders[0]
		c.loaders = c.loaders[1:]
		c.countStaged(e, -1)
		c.seat(e, now)
	}
}

// followLoading keeps an actor's place in the stage, given its new state.
func (e *entry[K]) followLoading() {
	if e.order == Load && !(e.Wants && e.Loading) {
		e.order = None
		e.loaded = true
	}
	e.loaded = e.loaded && e.Wants && e.Awake
	if e.loaded {
		e.Since = e.wakeSince
	}
}

// EndLoading notes that an actor's guest may no longer run without a worker. The caller must plan, and stop the guest unless it has one.
// It need not be the actor's own goroutine, which may still be waiting for the registry.
func (t *Table[K]) EndLoading(k K) {
	e := t.byKey[k]
	if e == nil {
		return
	}
	e.Loading = false
	if e.order == Load {
		e.Awake = true
		e.Bytes = max(e.Bytes, 1)
		e.followLoading()
	}
}

// HasWorker reports whether the last Plan left an actor with a worker.
func (t *Table[K]) HasWorker(k K) bool {
	e := t.byKey[k]
	return e != nil && e.hasWorker()
}
