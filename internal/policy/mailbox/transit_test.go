package mailbox

import (
	"testing"
	"time"
)

func TestTransitFindsAStallAndForgivesAClock(t *testing.T) {
	const s = time.Second
	type message struct{ sent, came, late time.Duration }
	for name, messages := range map[string][]message{
		"the node stalls":            {{0, 0, 0}, {1 * s, 4 * s, 3 * s}, {2 * s, 4 * s, 2 * s}, {5 * s, 5 * s, 0}},
		"the first message was late": {{0, 9 * s, 9 * s}, {10 * s, 10 * s, 0}, {11 * s, 12 * s, s}},
		"the router was suspended":   {{0, 0, 0}, {1 * s, 9 * s, 8 * s}, {3 * s, 11 * s, 0}, {4 * s, 12 * s, 0}},
		"the wall clock is ahead":    {{9 * s, 0, 0}, {10 * s, 1 * s, 0}, {11 * s, 3 * s, s}},
		"the wall clock is behind":   {{0, 9 * s, 9 * s}, {2 * s, 11 * s, 0}, {3 * s, 12 * s, 0}},
		"the router's clock is slow": {{0, 0, 0}, {10000 * s, 10005 * s, 0}},
	} {
		var transit Transit
		for i, m := range messages {
			zero := time.Unix(1e9, 0)
			if got := transit.Delay(time.Hour+m.sent, zero.Add(m.sent), zero.Add(m.came)); (got - m.late).Abs() > promptWithin {
				t.Errorf("%s: message %d is late by %s, want %s", name, i, got, m.late)
			}
		}
	}
}
