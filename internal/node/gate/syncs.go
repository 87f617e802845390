package gate

import (
	"cmp"
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are how long a serial request may hold up the checkpoint for some output, before a cut splits it. Both are judgements.
const (
	// Few requests wait for a stream, so most end by themselves.
	StreamPatience = 5 * time.Second
	// The caller may be the request itself, which then loses this time. But a call from elsewhere in the guest outwaits most requests.
	callPatience = 250 * time.Millisecond
)

// HeldOutput is some bytes that wait for a checkpoint.
type HeldOutput struct {
	Needs actor.Epoch // Needs is that checkpoint. The actor's goroutine sets it before it calls Answer.
	// Patience is how long a serial request may hold up that checkpoint.
	Patience time.Duration

	known chan struct{}
}

// Answer says that Needs has been set.
func (h *HeldOutput) Answer() { close(h.known) }

// AwaitSyncs returns nil once a complete checkpoint has all that the guest synced before the call.
// A serial request that has held up the cut for as long as patience is split.
func (g *Gate) AwaitSyncs(ctx context.Context, patience time.Duration) error {
	if !g.cfg.Guest.HasUnsavedSync() {
		return nil
	}
	ctx, cancel := wait.Within(ctx, g.cfg.Life)
	defer cancel()
	held := &HeldOutput{Patience: patience, known: make(chan struct{})}
	select {
	case g.Questions.Syncs <- held:
	case <-ctx.Done():
		return cmp.Or(context.Cause(g.cfg.Life), context.Cause(ctx))
	}
	<-held.known
	err := g.cfg.Guest.AwaitCheckpointOf(ctx, held)
	return cmp.Or(context.Cause(g.cfg.Life), err)
}
