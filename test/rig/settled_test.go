package rig

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
)

func TestAnActorSettlesOnlyOnceItsLastSaveIsOver(t *testing.T) {
	held := func(state string, epoch, checkpoint uint64) client.Actor {
		return client.Actor{State: state, Node: "node-1", Epoch: epoch, Checkpoint: checkpoint}
	}
	stale := held("asleep", 2, 2)
	stale.Stale = true
	// The statuses come half of longestPauseBeforeSave apart, and only the last of each story is settled.
	for name, story := range map[string][]client.Actor{
		"saved again":     {held("running", 1, 1), held("asleep", 1, 1), held("asleep", 2, 1), held("asleep", 2, 2)},
		"nothing to save": {held("asleep", 1, 1), held("asleep", 1, 1), held("asleep", 1, 1)},
		"a slow save":     {held("asleep", 1, 0), held("asleep", 1, 0), held("asleep", 1, 0), held("asleep", 1, 1)},
		"woken again":     {held("asleep", 1, 1), held("running", 2, 1), held("asleep", 2, 2), held("asleep", 3, 3)},
		"a silent node":   {held("asleep", 1, 1), stale, held("asleep", 2, 2), held("asleep", 3, 3)},
		"released":        {{State: "asleep", Epoch: 2, Checkpoint: 1}, {State: "asleep", Epoch: 2, Checkpoint: 2}},
		"rolled back":     {{State: "asleep", Epoch: 2, Checkpoint: 1, Rollbacks: 1}},
	} {
		var watch sleepWatch
		now := time.Now()
		for i, status := range story {
			if err := watch.note(status, now); (err == nil) != (i == len(story)-1) {
				t.Errorf("%s: status %d gave %v", name, i, err)
			}
			now = now.Add(longestPauseBeforeSave / 2)
		}
	}
}
