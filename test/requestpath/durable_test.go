package requestpath

import (
	"testing"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// A request with Torpor-Durable that was answered is never lost, also if the guest sends its header before it does the work.
func TestADurableAnswerWhoseHeaderCameFirstSurvivesACrash(t *testing.T) {
	if knownbug.Open(t, "REQ-1") {
		return
	}
	c := start(t, 1, 1)
	check := func(id, path string) {
		c.create("guest", id)
		resp, err := c.try(id, path, "Torpor-Durable: true", "Torpor-Wait: 1m")
		rig.Check(t, err)
		rig.Equal(t, "the answer", string(resp.Body), "saved")
		_, _ = c.try(id, "/exit", "Torpor-Wait: 1m")
		state, err := c.Client(0).Actor(t.Context(), id)
		rig.Check(t, err)
		if c.get(id, "/exists") != "True" {
			t.Errorf("%s: request %d was answered in full, with epoch %d and checkpoint %d. After a crash its file is gone, and lost is %v",
				id, resp.Number("Torpor-Seq"), resp.Number("Torpor-Epoch"), resp.Number("Torpor-Checkpoint"), state.Lost)
		}
	}
	check("quick", "/save/120") // The node waits 250 ms for a body, so this one holds.
	check("slow", "/save/1000")
}
