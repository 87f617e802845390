// Package placement chooses the nodes that are asked to wake an actor.
//
// Every router gets the same first choices from the same inputs, so requests
// that arrive at different routers meet in one mailbox. Nothing depends on
// that but speed: the registry lets only one node activate.
package placement

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// group is how many nodes an actor usually wakes on.
	group = 3
	// strangers is how many others are asked in each round, when all of those are busy.
	strangers = 2
	// many is how many nodes make a large cluster.
	many = 16

	// A wake on the last node is faster by about this much, so it is worth waiting for.
	lastPatience = 60 * time.Millisecond
	// ShortWorkerWait takes only a worker that is free, or idle, and no turn on a slow link.
	ShortWorkerWait = 10 * time.Millisecond
	// RoundWorkerWait is spent at the first choice after a round in which all were busy.
	// It doubles, so that a long queue does not keep asking everyone.
	RoundWorkerWait, maxDoublings = 150 * time.Millisecond, 3
)

// Choice is a node to ask, and how long it may keep the request waiting for a
// worker. Zero WorkerWait means that there is no other node.
type Choice struct {
	Node       actor.Node
	WorkerWait time.Duration
	// IfWarm is set for a last node that is not beside the actor's packs. Once
	// it has lost its copy of the actor, any node that is beside them is better.
	IfWarm bool
}

// Choose returns where to make try number n, counted from 0, for an actor that
// no node holds. machines are those that store its packs.
//
// Preconditions: len(nodes) > 0.
func Choose(rec actor.Record, nodes []actor.Node, machines []string, n int) Choice {
	if len(nodes) == 1 {
		return Choice{Node: nodes[0]}
	}
	ranked := rank(rec, nodes, machines, group+1)
	near := min(len(ranked), group)
	if slices.Contains(machines, ranked[min(near, len(ranked)-1)].Machine) && near < len(ranked) {
		near++ // the last node was not one of the group
	}
	far := len(nodes) - near
	perRound := near + min(far, strangers)
	round, i := n/perRound, n%perRound
	switch {
	case i >= near:
		at := near + (round*strangers+i-near)%far
		return Choice{Node: rank(rec, nodes, machines, at+1)[at], WorkerWait: ShortWorkerWait}
	case i > 0:
		return Choice{Node: ranked[i], WorkerWait: ShortWorkerWait}
	case round > 0:
		return Choice{Node: ranked[0], WorkerWait: RoundWorkerWait << min(round-1, maxDoublings)}
	case ranked[0].Node == rec.LastNode:
		stray := !slices.Contains(machines, ranked[0].Machine) && slices.Contains(machines, ranked[1].Machine)
		return Choice{Node: ranked[0], WorkerWait: worthWaiting(ranked[0], len(nodes), lastPatience), IfWarm: stray}
	}
	return Choice{Node: ranked[0], WorkerWait: ShortWorkerWait}
}

// worthWaiting shortens the patience with a node of few workers. Those are seldom
// free soon, and among many nodes another is nearly sure to have one.
func worthWaiting(n actor.Node, nodes int, patience time.Duration) time.Duration {
	if nodes < many {
		return patience
	}
	return min(patience, time.Duration(n.Workers+1)*ShortWorkerWait)
}

// rank returns the first few nodes: the last node, then those that have the actor's packs,
// with ties broken by rendezvous hashing. Sorting a thousand would take longer than the rest of routing.
func rank(rec actor.Record, nodes []actor.Node, machines []string, few int) []actor.Node {
	type scored struct {
		index, class int
		hash         uint64
	}
	order := func(a, b scored) int { return cmp.Or(a.class-b.class, cmp.Compare(a.hash, b.hash)) }
	best := make([]scored, 0, few+1)
	seed := binary.LittleEndian.Uint64(rec.UID[8:]) ^ binary.LittleEndian.Uint64(rec.UID[:8])
	for i := range nodes {
		n := &nodes[i]
		s := scored{index: i, class: 2, hash: mix(seed ^ xxhash.Sum64String(n.Node))}
		if n.Node == rec.LastNode {
			s.class = 0
		} else if slices.Contains(machines, n.Machine) {
			s.class = 1
		}
		if len(best) < few || order(s, best[few-1]) < 0 {
			at, _ := slices.BinarySearchFunc(best, s, order)
			best = slices.Insert(best, at, s)[:min(few, len(best)+1)]
		}
	}
	ranked := make([]actor.Node, len(best))
	for i, s := range best {
		ranked[i] = nodes[s.index]
	}
	return ranked
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
