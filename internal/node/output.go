package node

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// Printer is a Guest that keeps its stdout and stderr.
type Printer interface {
	// Output has all that the guest wrote before the call, as far as there is room. It may be called after Close.
	Output() *guestlog.Buffer
}

// Output returns what an incarnation's guest has written from a position on, once that has passed the gate.
// It wakes nothing. There is none if the incarnation has not yet got a guest, or if the registry knows of its end.
func (n *Node) Output(ctx context.Context, uid actor.UID, fence actor.Fence, from guestlog.Position) ([]guestlog.Chunk, error) {
	var inc *incarnation
	n.mu.Lock()
	if r := n.residents[uid]; r != nil {
		inc = r.shown
	}
	n.mu.Unlock()
	if inc == nil || inc.lease.Fence != fence || inc.printer == nil {
		return nil, nil
	}
	chunks := inc.printer.Output().Since(from)
	if len(chunks) == 0 {
		return nil, nil
	}
	if err := inc.confirm(ctx); err != nil {
		return nil, err
	}
	return chunks, nil
}

// show lets other goroutines see the incarnation, which has just got its guest.
func (r *resident) show() {
	r.inc.printer, _ = r.guest.(Printer)
	if r.inc.printer != nil {
		r.inc.printer.Output().SetFence(r.inc.lease.Fence)
	}
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	r.inc.guest = r.guest
	r.shown = r.inc
}

// lastWords go to the registry in the step that ends the incarnation, which is a gate too.
func (inc *incarnation) lastWords() []byte {
	if inc.printer == nil {
		return nil
	}
	return inc.n.cfg.OutputKey.Seal(inc.lease.UID, inc.printer.Output().Since(guestlog.Position{Fence: inc.lease.Fence}))
}
