package requestpath

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// A move works, and takes the hold along, also while a client of another router keeps sending requests.
func TestAnActorThatIsInUseMovesWithItsHold(t *testing.T) {
	if knownbug.Open(t, "REQ-2") {
		return
	}
	c := start(t, 3, 2, "--checkpoint-every=1s")
	for _, id := range []string{"unused", "in-use"} {
		c.create("guest", id)
		rig.Check(t, c.Client(0).Resume(t.Context(), id, "node-2"))
		c.get(id, "/hold/600")
		moved := make(chan struct{})
		go func() {
			for id == "in-use" {
				select {
				case <-moved:
					return
				default:
					_, _ = c.Client(1).Call(t.Context(), id, "GET", "/ping", nil, nil)
				}
			}
		}()
		time.Sleep(300 * time.Millisecond)
		_, err := c.do("POST", "/v1/actors/"+id+"/resume?node=node-3", "")
		close(moved)
		if err != nil {
			t.Errorf("the move of %s: %v", id, err)
		}

		time.Sleep(15 * time.Second)
		state, err := c.Client(0).Actor(t.Context(), id)
		rig.Check(t, err)
		if state.State == "asleep" {
			t.Errorf("%s is asleep, at checkpoint %d, with nine minutes of its hold left", id, state.Checkpoint)
		}
	}
}
