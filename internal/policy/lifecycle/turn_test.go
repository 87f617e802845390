package lifecycle

import (
	"testing"
	"time"
)

// heldFor plays a gap in steps of a second, as a node would, and returns how long it is a hold.
// The functions say what goes on in the guest at each time after the answer.
func heldFor(unfinished, tool func(time.Duration) bool, wait func(time.Duration) time.Duration) time.Duration {
	return heldWith(unfinished, func(after time.Duration) Work { return Work{Process: tool(after), Wait: wait(after)} })
}

func heldWith(unfinished func(time.Duration) bool, work func(time.Duration) Work) time.Duration {
	answered := time.Unix(1e9, 0)
	c := Calls{Limit: answered.Add(time.Hour)}
	c.NoteUse(answered, true)
	for after := time.Duration(0); ; after += time.Second {
		now := answered.Add(after)
		if period, ask := c.ShouldAskForWork(now); ask && period == after {
			c.NoteWork(work(after), now)
		}
		count := 0
		if unfinished(after) {
			count = 1
		}
		c.NoteUnfinished(count, now)
		if !c.InProgress(now) {
			return after
		}
	}
}

func TestAGapLastsWhileTheTurnShowsSignsOfGoingOn(t *testing.T) {
	t.Parallel()
	until := func(end time.Duration) func(time.Duration) bool {
		return func(after time.Duration) bool { return after < end }
	}
	never := until(0)
	noWait := func(time.Duration) time.Duration { return 0 }
	everyMinute := func(after time.Duration) time.Duration { return time.Minute - after%time.Minute }
	polling := func(end time.Duration) func(time.Duration) Work {
		return func(after time.Duration) Work { return Work{Wait: time.Second, CallerSleeps: after < end} }
	}
	for _, c := range []struct {
		name             string
		got, least, most time.Duration
	}{
		{"nothing", heldFor(never, never, noWait), callGap, callGap},
		{"an answer that pauses", heldFor(until(20*time.Minute), never, noWait), 20*time.Minute + callGap, 20*time.Minute + callGap},
		{"an idle connection", heldFor(until(forever), never, noWait), time.Hour, time.Hour},
		{"a tool", heldFor(never, until(5*time.Minute), noWait), 5*time.Minute + callGap, 5*time.Minute + 2*callGap},
		{"a daemon", heldFor(never, until(forever), noWait), time.Hour, time.Hour},
		{"a timer that repeats", heldFor(never, never, everyMinute), time.Minute + callGap, time.Minute + callGap},
		{"a caller that polls", heldWith(never, polling(5*time.Minute)), 5 * time.Minute, 5*time.Minute + callGap},
		{"a caller that polls for ever", heldWith(never, polling(forever)), LongestPause, LongestPause + callGap},
	} {
		if c.got < c.least || c.got > c.most {
			t.Errorf("with %s, the gap lasts %v, want from %v to %v", c.name, c.got, c.least, c.most)
		}
	}
}

const forever = 1000 * time.Hour

func TestAnIdleConnectionBeginsNoGap(t *testing.T) {
	t.Parallel()
	now := time.Unix(1e9, 0)
	c := Calls{Limit: now.Add(time.Hour)}
	c.NoteUse(now, false)
	for _, count := range []int{1, 0} {
		c.NoteUnfinished(count, now)
		if c.InProgress(now) {
			t.Errorf("with %d connections, a call that ended within its request has left a hold", count)
		}
	}
}
