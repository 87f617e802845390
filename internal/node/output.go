package node

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// Output returns what an incarnation's guest has written from a position on, once that has passed the gate. It wakes nothing.
// It returns nothing if the incarnation does not yet have an instance, or if the registry knows of its end.
func (n *Node) Output(ctx context.Context, uid actor.UID, fence actor.Fence, from guestlog.Position) ([]guestlog.Chunk, error) {
	var inc *incarnation
	n.mu.Lock()
	if a := n.actors[uid]; a != nil {
		inc = a.published
	}
	n.mu.Unlock()
	if inc == nil || inc.activated.Fence != fence {
		return nil, nil
	}
	chunks := inc.instance.Output().Since(from)
	if len(chunks) == 0 {
		return nil, nil
	}
	if err := inc.gate.PassLog(ctx); err != nil {
		return nil, err
	}
	return chunks, nil
}

// publish lets other goroutines see the incarnation, which has just got its instance.
func (a *localActor) publish() {
	a.instance.Output().SetFence(a.inc.activated.Fence)
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	a.inc.instance = a.instance
	a.published = a.inc
}

// crashOutput returns the end of the guest's output, encrypted. It needs no confirmation,
// because it goes to the registry in the step that ends the incarnation, which fails if that is fenced.
func (inc *incarnation) crashOutput() []byte {
	if inc.instance == nil {
		return nil
	}
	chunks := inc.instance.Output().Since(guestlog.Position{Fence: inc.activated.Fence})
	return inc.node.cfg.OutputKey.Seal(inc.activated.UID, chunks)
}
