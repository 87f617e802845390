package placement

import (
	"maps"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// An actor's homes are the nodes beside its packs. On any other node it is a stray, and each page or block that it lacks
// crosses the network. A router asks the last node first, so two rules keep a large actor from being a stray for good:
//
//  1. A stray whose request has waited long for its packs is released once it sleeps, and its node declines the next wake.
//  2. An actor's only home keeps a request waiting for a worker, if wakes on other nodes have been seen to cost far more.
//
// Both go by measured waits, so they do nothing where the network is quick or the actor touches little.
// journal/going-home.md has the runs that chose these values, and the designs that lost.
const (
	// An actor with fewer bytes than leastBytes is soon all in RAM, wherever it runs.
	leastBytes = 32 << 20
	// A stray goes home once a request has waited for goHomeAfter. That is about what the restore there costs.
	goHomeAfter = 100 * time.Millisecond
	// To wait at home is to share a worker, which delays two requests. That pays only if straying costs more than leastStrayCost.
	leastStrayCost = 500 * time.Millisecond
	// One wake has a weight of a quarter, and counts as mostStrayCost at most. So one alone never makes a request wait.
	mostStrayCost = 4 * leastStrayCost
	// A node that keeps its actors from straying learns nothing new. So it forgets the cost after strayCostLasts. That is a judgement.
	strayCostLasts = 10 * time.Minute
)

// Site says where one node is, in relation to one actor's packs.
type Site struct {
	Far   bool // Far is set if the packs are all on other machines.
	Homes int  // Homes counts the nodes that are beside them.
}

// bytesAtHome returns how many more of an actor's bytes are at its home than are elsewhere.
// What a fork has inherited lies beside its source's packs.
func bytesAtHome(rec actor.Record) int64 {
	return rec.Usage.Stored - rec.Usage.Cold - rec.Usage.Inherited
}

// IsLarge reports whether the rules of this file apply to an actor.
func IsLarge(rec actor.Record) bool { return bytesAtHome(rec) >= leastBytes }

// Waits is how long a guest has waited for what was not in RAM.
type Waits struct{ Memory, Files time.Duration }

// Since returns the waits that have been added to earlier ones.
func (w Waits) Since(earlier Waits) Waits {
	return Waits{Memory: w.Memory - earlier.Memory, Files: w.Files - earlier.Files}
}

// GoesHome reports whether a large actor should next wake at home, given the waits of its latest request.
// lacks is the share of its memory that only its packs have. Once little is left there, later requests will not wait for memory.
func GoesHome(site Site, latest Waits, lacks float64) bool {
	waited := latest.Files
	if lacks > 0.25 {
		waited += latest.Memory
	}
	return site.Far && site.Homes > 0 && waited > goHomeAfter
}

// StrayCosts learns how much longer a large actor's wake from packs takes on one node if it is a stray there, for each kind of actor.
// The node takes that for what its own actors would lose on another. The zero value is ready. It is not safe for concurrent use.
type StrayCosts struct{ kinds map[string]strayCost }

// strayCost has moving averages for one kind of actor.
type strayCost struct {
	near, extra time.Duration // near is the cost of a wake at home, and extra is what a stray adds to that.
	bytes       int64         // bytes is the size of the strays.
	// seenAt is the time of the latest wake, and strayedAt that of the latest stray's.
	seenAt, strayedAt time.Time
}

// Observe notes what a large actor's wake from packs has cost: its restore, and the waits of its first request.
func (s *StrayCosts) Observe(rec actor.Record, site Site, cost time.Duration, now time.Time) {
	c, known := s.kinds[rec.Template]
	switch {
	case !known && site.Far: // There is nothing to compare it with.
		return
	case !known:
		if s.kinds == nil {
			s.kinds = map[string]strayCost{}
		}
		maps.DeleteFunc(s.kinds, func(_ string, c strayCost) bool { return now.Sub(c.seenAt) > strayCostLasts })
		c.near = cost
	case !site.Far:
		c.near += (cost - c.near) / 4
	default:
		if now.Sub(c.strayedAt) > strayCostLasts {
			c.extra = 0
			c.bytes = bytesAtHome(rec)
		}
		c.extra += (min(cost-c.near, mostStrayCost) - c.extra) / 4
		c.bytes += (bytesAtHome(rec) - c.bytes) / 4
		c.strayedAt = now
	}
	c.seenAt = now
	s.kinds[rec.Template] = c
}

// WorkerWait returns how long a request for a large actor should wait for a worker on this node, rather than stray.
// That is zero if as many others wait as the node has workers, since the actors of a crowded home must spread.
func (s *StrayCosts) WorkerWait(rec actor.Record, site Site, waiting, workers int, now time.Time) time.Duration {
	c := s.kinds[rec.Template]
	onlyHome := !site.Far && site.Homes == 1
	if !onlyHome || waiting >= workers || now.Sub(c.strayedAt) > strayCostLasts {
		return 0
	}
	smaller := min(1, float64(bytesAtHome(rec))/float64(c.bytes))
	if cost := time.Duration(smaller * float64(c.extra)); cost > leastStrayCost {
		return cost
	}
	return 0
}
