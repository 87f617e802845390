package gate

import "context"

// SetLossCounts says whether a crash would now surely count as a rollback.
func (g *Gate) SetLossCounts(counts bool) { g.lossCounts.Store(counts) }

// awaitMark returns nil once the guest's work so far is saved, or its loss would be counted as a rollback.
// Outbound traffic waits for that, because the actor's goroutine may learn of a call only after the server has.
func (g *Gate) awaitMark(ctx context.Context) error {
	if g.lossCounts.Load() {
		return nil
	}
	return g.ask(ctx, g.Questions.Traffic)
}

// awaitWorkMarked returns nil once the output that the guest has written so far is saved, or its loss would count as a rollback.
func (g *Gate) awaitWorkMarked(ctx context.Context) error {
	inCut := g.cfg.Guest.ChangesAreCut()
	if inCut || g.lossCounts.Load() {
		return nil
	}
	return g.ask(ctx, g.Questions.Log)
}

// ask sends the actor's goroutine a channel on requests, and waits until that has been closed.
func (g *Gate) ask(ctx context.Context, requests chan<- chan struct{}) error {
	done := make(chan struct{})
	select {
	case requests <- done:
		<-done
		return nil
	case <-g.cfg.Life.Done():
		return context.Cause(g.cfg.Life)
	case <-ctx.Done():
		return ctx.Err()
	}
}
