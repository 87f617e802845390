package requestpath

import (
	"strconv"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// When a PATCH answers 200, its limits are in force. That must hold for the repeat of one that got 504, too.
func TestARepeatedPatchGrowsTheDisk(t *testing.T) {
	if knownbug.Open(t, "REQ-11") {
		return
	}
	c := start(t, 1, 1)
	c.create("guest", "a")
	c.get("a", "/hold/600")
	slow := make(chan struct{})
	go func() {
		defer close(slow)
		_, _ = c.try("a", "/sleep/4")
	}()
	time.Sleep(time.Second)
	const twoGiB = `{"disk": 2147483648}`
	_, err := c.do("PATCH", "/v1/actors/a", twoGiB, "Torpor-Wait: 1s")
	t.Logf("the first PATCH, during a slow request: %v", err)
	<-slow

	_, err = c.do("PATCH", "/v1/actors/a", twoGiB)
	rig.Check(t, err)
	mib, err := strconv.Atoi(c.get("a", "/disk"))
	rig.Check(t, err)
	if mib <= 1024 {
		t.Errorf("the second PATCH answered 200 for a disk of 2,048 MiB, and the guest still has %d MiB", mib)
	}
}
