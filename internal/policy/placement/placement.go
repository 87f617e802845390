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
	// groupSize is how many nodes an actor usually wakes on. It equals the number of copies of its packs.
	groupSize = 3
	// outsidersPerRound is how many other nodes are asked in each round, when all of the group are busy.
	outsidersPerRound = 2
	// largeCluster is the number of nodes from which limitWorkerWait applies.
	largeCluster = 16
)

// These say how long a node may keep a request waiting for a worker. Unless a comment says more, they are judgements.
const (
	// lastNodeWorkerWait is for the node that last ran the actor. A wake there is faster by about this much.
	lastNodeWorkerWait = 60 * time.Millisecond
	// ShortWorkerWait takes only a worker that is free or idle, and does not queue for a slow link.
	ShortWorkerWait = 10 * time.Millisecond
	// RoundWorkerWait is for the first choice, after a round in which all nodes were busy.
	// It doubles with each further round, up to maxDoublings times, so that a long queue does not keep asking every node.
	RoundWorkerWait = 150 * time.Millisecond
	maxDoublings    = 3
)

// Choice is a node to ask, and how long it may keep the request waiting for a
// worker. Zero WorkerWait means that there is no other node.
type Choice struct {
	Node       actor.Node
	WorkerWait time.Duration
	// IfWarm is set for a last node that is not beside the actor's packs. Once
	// it has lost its copy of the actor, any node that is beside them is better. home.go says when that is so even before.
	IfWarm bool
	// IfQuick is set in the first round, in which a node may decline because it is slow. See Pace.
	IfQuick bool
}

// Choose returns where to make try number n, counted from 0, for an actor that
// no node holds. machines are those that store its packs.
//
// The tries go in rounds. Each round asks the preferred nodes, which are the actor's last node
// and its group, and then a few outsiders. Each round takes the next outsiders in the ranking.
// The last node of a large stray may decline in order to send it home, and yet have its sandbox. So it is asked again after the homes.
//
// Preconditions: len(nodes) > 0.
func Choose(rec actor.Record, nodes []actor.Node, machines []string, n int) Choice {
	if len(nodes) == 1 {
		return Choice{Node: nodes[0]}
	}
	hasPacks := func(n actor.Node) bool { return slices.Contains(machines, n.Machine) }
	ranked := rank(rec, nodes, machines, groupSize+1)
	strayed := ranked[0].Node == rec.LastNode && !hasPacks(ranked[0]) && hasPacks(ranked[1])
	if strayed && IsLarge(rec) {
		afterHomes := 1
		for afterHomes < len(ranked) && hasPacks(ranked[afterHomes]) {
			afterHomes++
		}
		if n == afterHomes {
			return Choice{Node: ranked[0], WorkerWait: ShortWorkerWait, IfQuick: true}
		}
		if n > afterHomes {
			n--
		}
	}
	preferred := min(len(ranked), groupSize)
	if preferred < len(ranked) && hasPacks(ranked[preferred]) {
		preferred++ // The last node is not one of the group, and has pushed a node of the group down.
	}
	outsiders := len(nodes) - preferred
	perRound := preferred + min(outsiders, outsidersPerRound)
	round := n / perRound
	i := n % perRound
	switch {
	case i >= preferred:
		at := preferred + (round*outsidersPerRound+i-preferred)%outsiders
		return Choice{Node: rank(rec, nodes, machines, at+1)[at], WorkerWait: ShortWorkerWait, IfQuick: round == 0}
	case i > 0:
		return Choice{Node: ranked[i], WorkerWait: ShortWorkerWait, IfQuick: round == 0}
	case round > 0:
		return Choice{Node: ranked[0], WorkerWait: RoundWorkerWait << min(round-1, maxDoublings)}
	case ranked[0].Node == rec.LastNode:
		return Choice{
			Node:       ranked[0],
			WorkerWait: limitWorkerWait(ranked[0], len(nodes), lastNodeWorkerWait),
			IfWarm:     strayed,
			IfQuick:    hasPacks(ranked[1]), // Otherwise this node's cache is the only copy that is near any node.
		}
	}
	return Choice{Node: ranked[0], WorkerWait: ShortWorkerWait, IfQuick: true}
}

// limitWorkerWait shortens the wait at a node that has few workers, if the cluster is large.
// Such a node seldom has a worker free soon, and among many nodes another is nearly sure to have one.
func limitWorkerWait(n actor.Node, nodes int, wait time.Duration) time.Duration {
	if nodes < largeCluster {
		return wait
	}
	return min(wait, time.Duration(n.Workers+1)*ShortWorkerWait)
}

// rank returns the first few nodes: the last node, then those that have the actor's packs,
// and then the rest. Rendezvous hashing breaks the ties. It does not sort all the nodes,
// because to sort a thousand would take longer than the rest of routing.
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
