package mailbox

import (
	"testing"
	"time"
)

func TestAnOffsetFindsEveryDelayAndForgivesAClock(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	// A message leaves at a true time, and is on its way for took. Its answer takes a millisecond.
	type message struct{ left, took, want time.Duration }
	for name, c := range map[string]struct {
		wallAhead time.Duration                     // wallAhead is the error of the router's wall clock.
		monotonic func(time.Duration) time.Duration // monotonic, if set, gives the router's other clock at a true time.
		messages  []message
	}{
		"the node stalls":            {messages: []message{{0, 0, 0}, {1 * s, 3 * s, 3 * s}, {5 * s, 0, 0}}},
		"the first message was late": {messages: []message{{0, 9 * s, 9 * s}, {10 * s, 0, 0}, {11 * s, s, s}}},
		"equal stalls":               {messages: []message{{0, 0, 0}, {1 * s, s, s}, {3 * s, s, s}, {5 * s, s, s}, {7 * s, s, s}}},
		"a delay after a quiet hour": {messages: []message{{0, 0, 0}, {time.Hour, 160 * ms, 160 * ms}}},
		"the wall clock is ahead":    {wallAhead: 9 * s, messages: []message{{0, 0, 0}, {1 * s, 0, 0}, {2 * s, s, s}, {4 * s, s, s}}},
		"the wall clock is behind":   {wallAhead: -9 * s, messages: []message{{0, 0, 9 * s}, {1 * s, 0, 0}, {2 * s, s, s}, {4 * s, s, s}}},
		"the router's clock is slow": {
			monotonic: func(t time.Duration) time.Duration { return t - t/2000 },
			messages:  []message{{0, 0, 0}, {10000 * s, 0, 0}},
		},
		"the router was suspended": {
			monotonic: func(t time.Duration) time.Duration { return t - min(max(t-s, 0), 8*s) },
			messages:  []message{{0, 0, 0}, {9 * s, 0, 8 * s}, {10 * s, 0, 0}, {11 * s, s, s}},
		},
	} {
		routers := func(t time.Duration) time.Duration {
			if c.monotonic != nil {
				t = c.monotonic(t)
			}
			return time.Hour + t
		}
		var offset Offset
		for i, m := range c.messages {
			came := m.left + m.took
			nodes := time.Minute + came
			if got := offset.Delay(routers(m.left), nodes, m.took-c.wallAhead); (got - m.want).Abs() > 20*ms {
				t.Errorf("%s: message %d is late by %s, want %s", name, i, got, m.want)
			}
			offset = offset.With(routers(m.left), nodes, routers(came+ms))
		}
	}
}
