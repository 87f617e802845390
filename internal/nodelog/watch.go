package nodelog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A writer counts its own ticks and not the time, so that it blames no keeper for a stall of its own process. These are judgements.
const (
	tick = 200 * time.Millisecond
	// idleTick is the tick while nothing has been sent.
	idleTick = time.Second
	// wornTicks is how long a check may go unanswered before the node looks for other keepers. The copy still counts meanwhile.
	wornTicks = 4
	// silentTicks is how long it may before the copy is given up. After a longer cut, TCP is slower to resume than a log is to open.
	silentTicks = 15
	// slowTicks and laggingTicks are the same two limits for an append that another copy has synced.
	slowTicks    = 10
	laggingTicks = 50
)

// A stall counts the ticks for which one copy has owed the same answers.
type stall struct {
	acknowledged    progress
	silent, lagging int
	idle            bool // idle is set if the copy has neither owed nor given an answer since the last tick.
}

// watch fails the copies that have stopped answering, and looks out for better places, until ctx ends.
func (w *Writer) watch(ctx context.Context) {
	stalls := make([]stall, len(w.copies))
	lookAt := time.Now().Add(w.client.RetryPause())
	for pause := tick; wait.Sleep(ctx, pause) == nil; {
		pause = idleTick
		for i, c := range w.copies {
			s := &stalls[i]
			w.examine(c, s)
			switch {
			case s.silent >= silentTicks:
				w.fail(c, errors.New("it does not answer"))
			case s.lagging >= laggingTicks:
				w.fail(c, errors.New("its disk does not keep up"))
			case s.silent >= wornTicks || s.lagging >= slowTicks:
				w.wear()
			}
			if !s.idle {
				pause = tick
			}
		}
		w.sendAll()
		if time.Since(lookAt) >= 0 {
			w.lookForBetter(ctx)
			lookAt = time.Now().Add(w.client.RetryPause())
		}
	}
}

func (w *Writer) lookForBetter(ctx context.Context) {
	select {
	case <-w.worn:
	default:
		if w.client.canImprove(ctx, w.log) {
			w.wear()
		}
	}
}

func (w *Writer) examine(c *remoteCopy, s *stall) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.failed {
		*s = stall{idle: true}
		return
	}
	s.silent++
	if c.sent.check == c.acknowledged.check || c.acknowledged != s.acknowledged {
		s.silent = 0
	}
	stuck := c.sent.length > c.acknowledged.length && c.acknowledged.length == s.acknowledged.length
	if stuck {
		w.checks++ // A check tells a slow disk from a lost connection.
	}
	s.lagging++
	isAhead := func(other *remoteCopy) bool { return other.acknowledged.length >= c.sent.length }
	if !stuck || !slices.ContainsFunc(w.copies, isAhead) {
		s.lagging = 0
	}
	s.idle = c.sent == s.acknowledged
	s.acknowledged = c.acknowledged
}
