package router

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

// outageGrace is how long the router gives up on no node after its own node has gone from the list. The fault is then more
// likely the registry's than the other nodes'. Config.Recovering takes over once the node has noticed. The value is a judgement.
const outageGrace = 2 * time.Second

// nodeList is what a router knows of the nodes.
//
// A node whose lease has run out stays known for placement.ReturnGrace, so that it can take
// a new lease and keep its actors. After that the router gives up on it, and on every attempt that it has.
type nodeList struct {
	self actor.Holder
	// recovering is Config.Recovering.
	recovering func() bool
	// lease is Config.Lease.
	lease time.Duration

	mu sync.Mutex
	// leased holds the nodes that have a lease, and serving holds those of them that are not draining.
	// Each slice is replaced and never changed, so it may be read after mu is released.
	leased, serving []actor.Node
	// directories holds those of the serving nodes that placement.Directories chooses.
	directories []actor.Node
	// byHolder has the leased nodes, and those that are within their grace.
	byHolder map[actor.Holder]*knownNode
	// leftAt says when each name was last seen to lose its lease. An entry that is older than a lease may have been deleted.
	leftAt map[string]time.Time
	// anySuspectUntil is at least as late as the suspectUntil of every node.
	anySuspectUntil time.Time
}

// knownNode is one run of a node's process.
type knownNode struct {
	actor.Node
	// gone is closed once the router has given up on the node.
	gone chan struct{}
	// draining is what the node last announced. The embedded Node is never updated.
	draining atomic.Bool
	// otherVersion is set once the node has refused a call because it speaks another version of the protocol.
	otherVersion atomic.Bool
	// offset is nil until the node has told its clock.
	offset atomic.Pointer[mailbox.Offset]

	// nodeList.mu guards these fields.
	leaseLostAt  time.Time // leaseLostAt is zero while the node has a lease.
	suspectUntil time.Time // Until this time, other nodes are preferred for wakes.
}

func (n *knownNode) clockOffset() mailbox.Offset {
	if offset := n.offset.Load(); offset != nil {
		return *offset
	}
	return mailbox.Offset{}
}

// noteClock notes what the node's clock read, in its answer to an attempt. Of two calls at once, one may be lost, which does no harm.
func (n *knownNode) noteClock(sent, clock time.Duration) {
	n.offset.Store(new(n.clockOffset().With(sent, clock, peer.Clock(time.Now()))))
}

// set replaces the list of the nodes that have a lease.
func (l *nodeList) set(nodes []actor.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leased = nodes
	l.serving = slices.DeleteFunc(slices.Clone(nodes), func(n actor.Node) bool { return n.Draining })
	l.directories = placement.Directories(l.serving)
	present := make(map[actor.Holder]bool, len(nodes))
	for _, n := range nodes {
		present[n.Holder] = true
		known := l.byHolder[n.Holder]
		if known == nil {
			known = &knownNode{Node: n, gone: make(chan struct{})}
			l.byHolder[n.Holder] = known
		}
		known.leaseLostAt = time.Time{}
		known.draining.Store(n.Draining)
	}
	for holder, known := range l.byHolder {
		if !present[holder] && known.leaseLostAt.IsZero() {
			known.leaseLostAt = time.Now()
			l.leftAt[holder.Node] = known.leaseLostAt
			time.AfterFunc(placement.ReturnGrace, func() { l.expire(known) })
		}
	}
	maps.DeleteFunc(l.leftAt, func(_ string, at time.Time) bool { return time.Since(at) >= l.lease })
}

// mayBeRestarting reports whether a node of that name lost its lease less than a lease's time ago.
// A node that is killed loses its lease at once, and a client that names it should not be told that there is no such node.
func (l *nodeList) mayBeRestarting(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, left := l.leftAt[name]
	return left && time.Since(at) < l.lease
}

// expire gives up on a node that is still without a lease when its grace is over.
func (l *nodeList) expire(n *knownNode) {
	l.mu.Lock()
	defer l.mu.Unlock()
	returned := n.leaseLostAt.IsZero()
	alreadyExpired := l.byHolder[n.Holder] != n
	if returned || alreadyExpired {
		return
	}
	if time.Since(n.leaseLostAt) < placement.ReturnGrace || l.inOutageLocked() {
		time.AfterFunc(pollEvery, func() { l.expire(n) })
		return
	}
	delete(l.byHolder, n.Holder)
	close(n.gone)
}

// inOutageLocked reports whether this node has lately lost its own lease, or nearly so.
//
// Preconditions: l.mu is held.
func (l *nodeList) inOutageLocked() bool {
	self := l.byHolder[l.self]
	unlisted := self != nil && !self.leaseLostAt.IsZero() && time.Since(self.leaseLostAt) < outageGrace
	return unlisted || l.recovering()
}

// mayReturn reports whether a holder that has no lease should be given a little longer.
// The router may have given up on it just before it learned that its own lease had gone too.
func (l *nodeList) mayReturn(h actor.Holder) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	restarted := slices.ContainsFunc(l.leased, func(n actor.Node) bool { return n.Node == h.Node && n.Boot != h.Boot })
	return !restarted && (l.byHolder[h] != nil || l.recovering())
}

// live returns the node of a holder. It returns nil if the router has given up on that node, or has not heard of it yet.
func (l *nodeList) live(h actor.Holder) *knownNode {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byHolder[h]
}

// all returns the nodes that have a lease.
func (l *nodeList) all() []actor.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.leased
}

// candidates returns the nodes that may be asked to wake an actor: those that serve and are not suspect.
// If every serving node is suspect, it returns them all.
func (l *nodeList) candidates() []actor.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if !l.anySuspectUntil.After(now) {
		return l.serving
	}
	isSuspect := func(n actor.Node) bool { return l.byHolder[n.Holder].suspectUntil.After(now) }
	if rest := slices.DeleteFunc(slices.Clone(l.serving), isSuspect); len(rest) > 0 {
		return rest
	}
	return l.serving
}

// directoryOf returns an actor's directory, unless there is none or it is suspect.
func (l *nodeList) directoryOf(id actor.ID) (_ actor.Node, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.directories) == 0 {
		return actor.Node{}, false
	}
	n := placement.DirectoryOf(id, l.directories)
	return n, !l.byHolder[n.Holder].suspectUntil.After(time.Now())
}

// markSuspect leaves a node out of the candidates for a while, because it has failed to take an attempt.
func (l *nodeList) markSuspect(n *knownNode) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n.suspectUntil = time.Now().Add(placement.SuspectFor)
	l.anySuspectUntil = n.suspectUntil
}

// clearSuspect makes a node a candidate again at once.
func (l *nodeList) clearSuspect(n *knownNode) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n.suspectUntil = time.Time{}
}

// isSuspect reports whether markSuspect still applies to a node.
func (l *nodeList) isSuspect(n *knownNode) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return n.suspectUntil.After(time.Now())
}
