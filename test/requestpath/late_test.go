package requestpath

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// The first attempt's connection stays open, as it does behind a proxy or a partition.
func TestAPauseOfAnEndedSeriesEndsNoLaterHold(t *testing.T) {
	c := start(t, 3, 1, "--lease=30s")
	c.create("guest", "a")
	rig.Check(t, c.Client(1).Resume(t.Context(), "a", "node-2"))
	const pause = "/v1/actors/a/pause"
	viaSecond := func(method, path string, headers ...string) *client.Response {
		resp, err := c.Client(1).Do(t.Context(), method, path, rig.Header(append(headers, "Torpor-Wait: 1m")...), nil)
		rig.Check(t, err)
		return resp
	}

	t.Log("node-1 checks the series of a pause, which then waits in its queue behind another. Then node-1 freezes")
	go c.try("a", "/sleep/3")
	time.Sleep(500 * time.Millisecond)
	go c.do("POST", pause, "", "Torpor-Wait: 1m")
	time.Sleep(500 * time.Millisecond)
	late := make(chan error, 1)
	go func() {
		_, err := c.do("POST", pause, "", "Torpor-Wait: 1m", "Torpor-Series: 0")
		late <- err
	}()
	time.Sleep(500 * time.Millisecond)
	rig.Check(t, c.Signal("node-1", syscall.SIGSTOP))
	defer c.Signal("node-1", syscall.SIGCONT)

	t.Log("the client ends the series, pauses the actor through node-2, and then starts work under a hold")
	next := viaSecond("POST", pause, "Torpor-Series: 0", "Torpor-End-Series: true").Header.Get("Torpor-Series")
	rig.Equal(t, "the status of the second attempt", viaSecond("POST", pause, "Torpor-Series: "+next).Status, http.StatusOK)
	rig.Check(t, viaSecond("GET", client.ActorPath("a", "/hold/600")).Err())

	rig.Check(t, c.Signal("node-1", syscall.SIGCONT))
	t.Log("the first attempt gave", <-late)
	a, err := c.Client(1).Actor(t.Context(), "a")
	rig.Check(t, err)
	rig.Equal(t, "whether the first attempt has ended the hold", a.State == "asleep", false)
}
