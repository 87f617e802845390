package router

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

const (
	returnGrace, suspectFor = placement.ReturnGrace, placement.SuspectFor
	// If this node's lease went too, the registry is the likelier culprit, and all get longer.
	outageGrace = 2 * time.Second
)

// members is what a router knows of the nodes.
type members struct {
	self   actor.Holder
	lapsed func() time.Time

	mu       sync.Mutex
	nodes    []actor.Node // replaced, never changed
	serving  []actor.Node // those of them that are not draining
	byHolder map[actor.Holder]*member
	suspect  time.Time // until then, some node may be
}

type member struct {
	actor.Node
	gone chan struct{} // closed once the router has given up on it
	// leaving is its Draining, as last announced.
	leaving atomic.Bool
	// otherVersion is set once the node has refused a call because it speaks another version of the protocol.
	otherVersion atomic.Bool

	// Guarded by members.mu.
	missed  time.Time // when its lease went; zero while it has one
	suspect time.Time // until then
}

func (m *members) set(nodes []actor.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nodes, m.serving = nodes, slices.DeleteFunc(slices.Clone(nodes), func(n actor.Node) bool { return n.Draining })
	present := make(map[actor.Holder]bool, len(nodes))
	for _, n := range nodes {
		present[n.Holder] = true
		if old := m.byHolder[n.Holder]; old != nil {
			old.missed = time.Time{}
		} else {
			m.byHolder[n.Holder] = &member{Node: n, gone: make(chan struct{})}
		}
		m.byHolder[n.Holder].leaving.Store(n.Draining)
	}
	for h, old := range m.byHolder {
		if !present[h] && old.missed.IsZero() {
			old.missed = time.Now()
			time.AfterFunc(returnGrace, func() { m.giveUp(old) })
		}
	}
}

func (m *members) giveUp(old *member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case old.missed.IsZero() || m.byHolder[old.Holder] != old:
	case time.Since(old.missed) < returnGrace || m.inOutageLocked():
		time.AfterFunc(pollEvery, func() { m.giveUp(old) })
	default:
		delete(m.byHolder, old.Holder)
		close(old.gone)
	}
}

func (m *members) inOutageLocked() bool {
	self := m.byHolder[m.self]
	return self != nil && !self.missed.IsZero() && time.Since(self.missed) < outageGrace || time.Since(m.lapsed()) < outageGrace
}

// mayReturn reports whether a holder that has no lease should be given a little longer.
func (m *members) mayReturn(h actor.Holder) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	restarted := slices.ContainsFunc(m.nodes, func(n actor.Node) bool { return n.Node == h.Node && n.Boot != h.Boot })
	return !restarted && m.byHolder[h] != nil
}

// live returns nil for a holder that the router has given up on, or has not heard of yet.
func (m *members) live(h actor.Holder) *member {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byHolder[h]
}

func (m *members) all() []actor.Node {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.nodes
}

// trusted returns the serving nodes that are not suspect, or all of them if there are none.
func (m *members) trusted() []actor.Node {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	suspect := func(n actor.Node) bool { return m.byHolder[n.Holder].suspect.After(now) }
	if !m.suspect.After(now) {
		return m.serving
	}
	if rest := slices.DeleteFunc(slices.Clone(m.serving), suspect); len(rest) > 0 {
		return rest
	}
	return m.serving
}

func (m *members) doubt(n *member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n.suspect = time.Now().Add(suspectFor)
	m.suspect = n.suspect
}

// isSuspect reports whether a node has lately failed to take an attempt.
func (m *members) isSuspect(n *member) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return n.suspect.After(time.Now())
}
