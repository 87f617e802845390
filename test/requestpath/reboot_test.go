package requestpath

import (
	"bytes"
	"testing"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// A reboot says that the command has started only if its port has accepted, also while other actors want the worker.
func TestARebootDoesNotSayStartedOfAGuestThatNeverListens(t *testing.T) {
	if knownbug.Open(t, "REQ-12") {
		return
	}
	c := start(t, 1, 1)
	c.create("guest", "a", "neighbour")
	c.get("a", "/break")
	saysStarted := func() bool {
		resp, err := c.do("POST", "/v1/actors/a/reboot", "", "Torpor-Wait: 30s")
		rig.Check(t, err)
		t.Logf("the reboot answered %s", resp.Body)
		return bytes.Contains(resp.Body, []byte(`"started":true`))
	}
	rig.Equal(t, "started, with the worker to itself", saysStarted(), false)
	c.get("neighbour", "/spin/60")
	rig.Equal(t, "started, beside a neighbour that computes", saysStarted(), false)
}
