package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// An actor's timers are under one key of the registry, so writes that are made at once undo each other's conditions, and win in
// any order. An incarnation therefore has one writer of its guest's timers, which takes all that waits in one round.
//
// Of two responses that name a timer, the one that the guest began later decides. Their goroutines may come here in the other
// order, so the writer remembers when each name was last decided, and leaves it out of any earlier response.

// maxDecided is how many names the writer remembers. Beyond that it forgets the older half. It is a judgement:
// a name is needed only until the headers that the guest had begun before have been read.
const maxDecided = 4096

// timerWriter is that writer. The zero value is ready.
type timerWriter struct {
	mu      sync.Mutex
	next    *timerRound // next has what waits, or is nil.
	writing bool        // writing is set while the writer's goroutine runs.

	// decided has, for each name, when the latest response began that set or cancelled it. It belongs to the writer's goroutine.
	decided map[string]time.Time
}

// timerRound is what the writer takes at once.
type timerRound struct {
	responses []*responseTimers
	retries   []string // retries has the request ids of timers' calls that got no answer.
	// The timers of the names in drops go, if they had been replaced by the end of the epoch saved.
	drops map[string]bool
	saved actor.Epoch

	done chan struct{}
	err  error // err is complete once done is closed.
}

// responseTimers is what one response does to the timers.
type responseTimers struct {
	actor.TimerChange
	began   time.Time
	refusal error // refusal is complete once the round is done.
}

// writeTimers has join add to the next round, and waits for that. The round goes on if ctx ends.
// If the round fails, it ends the incarnation, so that no checkpoint holds a request without its timers.
func (inc *incarnation) writeTimers(ctx context.Context, join func(*timerRound)) error {
	w := &inc.timers
	w.mu.Lock()
	if w.next == nil {
		w.next = &timerRound{drops: map[string]bool{}, done: make(chan struct{})}
	}
	round := w.next
	join(round)
	if !w.writing {
		w.writing = true
		go w.run(inc)
	}
	w.mu.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// run writes rounds until none waits.
func (w *timerWriter) run(inc *incarnation) {
	for round := w.take(); round != nil; round = w.take() {
		round.err = w.write(inc, round)
		if round.err != nil {
			inc.end(round.err)
		}
		close(round.done)
	}
}

func (w *timerWriter) take() *timerRound {
	w.mu.Lock()
	defer w.mu.Unlock()
	round := w.next
	w.next = nil
	w.writing = round != nil
	return round
}

func (w *timerWriter) write(inc *incarnation, round *timerRound) error {
	registry := inc.node.cfg.Registry
	if len(round.drops) > 0 {
		if err := registry.DropReplacedTimers(inc.ctx, inc.activated, slices.Collect(maps.Keys(round.drops)), round.saved); err != nil {
			return err
		}
	}
	if len(round.retries) > 0 {
		if err := registry.RetryGuestTimers(inc.ctx, inc.activated, round.retries); err != nil {
			return err
		}
	}
	if len(round.responses) > 0 {
		return w.add(inc, round.responses)
	}
	return nil
}

// add makes the changes of some responses, in the order in which the guest began them.
func (w *timerWriter) add(inc *incarnation, responses []*responseTimers) error {
	slices.SortStableFunc(responses, func(a, b *responseTimers) int { return a.began.Compare(b.began) })
	changes := make([]actor.TimerChange, len(responses))
	for i, r := range responses {
		overtaken := func(name string) bool { return w.decided[name].After(r.began) }
		r.Names = slices.DeleteFunc(slices.Clone(r.Names), overtaken)
		r.Set = slices.DeleteFunc(r.Set, func(t actor.Timer) bool { return overtaken(t.Name) })
		changes[i] = r.TimerChange
	}
	err := inc.node.cfg.Registry.AddGuestTimers(inc.ctx, inc.activated, changes...)
	refusals, someRefused := errors.AsType[actor.TimerRefusals](err)
	if err != nil && !someRefused {
		return err
	}
	for i, r := range responses {
		r.refusal = refusals[i]
		if r.refusal == nil {
			w.noteDecided(r)
		}
	}
	return nil
}

func (w *timerWriter) noteDecided(r *responseTimers) {
	if w.decided == nil {
		w.decided = map[string]time.Time{}
	}
	for _, name := range r.Names {
		w.decided[strings.Clone(name)] = r.began // The name is a part of a header, which may be large.
	}
	if len(w.decided) > maxDecided {
		times := slices.SortedFunc(maps.Values(w.decided), time.Time.Compare)
		maps.DeleteFunc(w.decided, func(_ string, at time.Time) bool { return at.Before(times[len(times)/2]) })
	}
}
