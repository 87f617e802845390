package nodelog

import (
	"context"
	"errors"
	"time"
)

// A writer counts its own ticks and not the time, so that it blames no keeper for a stall of its own process.
const (
	tick = time.Second
	// silentTicks is how long a check may go unanswered. After a longer cut, TCP would be slower to resume than a new log is to open.
	silentTicks = 3
	// laggingTicks is how long a keeper may take over an append that a quorum has synced.
	laggingTicks = 10
)

// A stall counts the ticks for which one copy has owed the same answers.
type stall struct {
	acknowledged    progress
	silent, lagging int
}

// watch fails the copies that have stopped answering, and looks out for better places, until ctx ends.
func (w *Writer) watch(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	stalls := make([]stall, len(w.copies))
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for i, c := range w.copies {
			if err := w.examine(c, &stalls[i]); err != nil {
				w.fail(c, err)
			}
		}
		w.sendAll()
		select {
		case <-w.worn:
		default:
			if w.client.canImprove(ctx, w.log) {
				w.wear()
			}
		}
	}
}

func (w *Writer) examine(c *remoteCopy, s *stall) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.silent++
	if c.sent.check == c.acknowledged.check || c.acknowledged != s.acknowledged {
		s.silent = 0
	}
	stuck := c.sent.length > c.acknowledged.length && c.acknowledged.length == s.acknowledged.length
	if stuck {
		w.checks++ // A check tells a slow disk from a lost connection.
	}
	s.lagging++
	if !stuck || !w.reachedLocked(progress{length: c.sent.length}) {
		s.lagging = 0
	}
	s.acknowledged = c.acknowledged
	switch {
	case s.silent > silentTicks:
		return errors.New("it does not answer")
	case s.lagging > laggingTicks:
		return errors.New("its disk does not keep up")
	}
	return nil
}
