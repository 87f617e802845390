package node

import "github.com/torpor-dev/torpor/internal/node/peer"

// CutOff says what a node cannot reach, though it may still have its lease. The zero value means that nothing is cut.
// Registry and Store must be set only if the fault is known to be this node's. Otherwise no node would take a wake.
type CutOff struct {
	// Registry has the node wake no actor, not even a resting one. Its lease is about to end, and the new work would be rolled back.
	Registry bool
	// Store has it also give up its resting actors, and the wakes that it has begun. An actor with unsaved work stays.
	Store bool
	// Nodes has it keep no resting actors, since no other router could reach them.
	Nodes bool
}

// Declines reports whether the node takes no new actors.
func (c CutOff) Declines() bool { return c.Registry || c.Store }

func (c CutOff) keepsSleepers() bool { return !c.Store && !c.Nodes }

// Detail says why the node declines.
func (c CutOff) Detail() string {
	if c.Registry {
		return "the node was out of touch with the registry"
	}
	return "the node could not reach enough store servers"
}

// SetCutOff tells the node what it cannot reach.
func (n *Node) SetCutOff(c CutOff) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if c == n.cutOff && !c.Store {
		return
	}
	n.cutOff = c
	for _, a := range n.actors {
		if c.Store && a.starting.cancel != nil {
			a.starting.cancel() // This does nothing to a start that has ended.
		}
		a.notify()
	}
}

// CutOff returns what SetCutOff was last told.
func (n *Node) CutOff() CutOff {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cutOff
}

// sendOnIfCutOffLocked returns an actor's requests to their routers, if another node can wake it and this one should not.
func (a *localActor) sendOnIfCutOffLocked() {
	c := a.node.cutOff
	if c.Declines() && (a.inc == nil || a.state == resting) {
		a.sendOnLocked(peer.Busy, c.Detail())
	}
}
