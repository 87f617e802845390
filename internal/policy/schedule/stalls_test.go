package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// Twelve actors have commands running, on a node with room for two. Short requests for other actors keep coming.
func TestWorkInProgressDoesNotStandStillForLong(t *testing.T) {
	const size, limit = crowdMemory / 3, 10 * time.Second
	table := New(4, crowdMemory, new(Predictor[int]))
	models := make([]*model, 13)
	var longest time.Duration
	for now := start; now.Sub(start) < 10*time.Minute; now = now.Add(crowdStep) {
		for k, m := range models {
			if m == nil {
				m = &model{habit: computes, size: size, State: State{Wants: true, Since: now, Expect: size}}
				models[k] = m
			}
			table.Update(k, m.State)
		}
		table.Plan(now)
		for k, m := range models {
			m.step(table, k, now)
			if m.Awake && !m.wantedAt.IsZero() {
				longest = max(longest, now.Sub(m.wantedAt))
			}
		}
		if models[0].Awake {
			table.Remove(0)
			models[0] = nil
		}
	}
	var err error
	if longest > limit {
		err = fmt.Errorf("a command stood still for %v", longest)
	}
	knownbug.Expect(t, "KB-27", err)
}
