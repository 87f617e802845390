package requestpath

import (
	"bufio"
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

func (c cluster) logState() {
	resp, err := c.do("GET", "/v1/overview", "")
	rig.Check(c.t, err)
	_, nodes, _ := bytes.Cut(resp.Body, []byte(`"nodes":`))
	c.t.Logf("the nodes: %s", nodes)
}

// The guests of a node of 1 GiB have about 450 MiB. An actor that is larger than that has to wait until it can run alone.
// Others must not wait with it.
func TestAnActorThatCannotFitDoesNotHoldUpSmallOnes(t *testing.T) {
	c := start(t, 1, 4)
	c.template("large")
	c.create("large", "large")
	c.create("guest", "small", "listener")
	c.get("small", "/ping")
	c.get("large", "/alloc/600")
	c.pause("large", "?drop=true")
	c.get("listener", "/hold/600") // This one only waits, as with an open WebSocket.
	c.get("small", "/ping")        // It wakes while nothing asks for the large actor.
	c.pause("small", "?drop=true")
	time.Sleep(15 * time.Second) // The listener has had its checkpoint by now, and does nothing more.

	go c.try("large", "/ping", "Torpor-Wait: 1m")
	time.Sleep(time.Second)
	if _, err := c.try("small", "/ping", "Torpor-Wait: 20s"); err != nil {
		t.Errorf("a small actor was not woken, on a node whose four workers were free: %v", err)
		c.logState()
	}
}

// One actor of a template was once large. A new actor of that template is small, and there is room for it.
func TestANewActorWakesAfterOneOfItsTemplateWasLarge(t *testing.T) {
	c := start(t, 1, 4)
	c.template("other")
	c.create("guest", "large", "new")
	c.create("other", "listener", "control")
	c.get("large", "/alloc/600")
	rig.Check(t, c.Client(0).DeleteActor(t.Context(), "large"))
	c.get("listener", "/hold/600")
	c.get("control", "/ping")
	if _, err := c.try("new", "/ping", "Torpor-Wait: 30s"); err != nil {
		t.Errorf("a new actor was not woken, on a node that was nearly empty: %v", err)
		c.logState()
	}
}

// A guest that has long since booted, and has stopped listening, must share its worker like any other.
func TestAGuestThatStoppedListeningSharesItsWorker(t *testing.T) {
	c := start(t, 1, 1)
	c.create("guest", "deaf", "bystander")
	c.get("bystander", "/ping")
	c.get("deaf", "/deaf/100")
	time.Sleep(time.Second)
	c.pause("deaf", "")

	go c.try("deaf", "/ping", "Torpor-Wait: 1m")
	time.Sleep(time.Second)
	if _, err := c.try("bystander", "/ping", "Torpor-Wait: 30s"); err != nil {
		t.Errorf("the bystander got no worker in 30 s: %v", err)
		c.logState()
	}
}

// A guest that ends many streams and then computes must share its worker like any other.
func TestAGuestThatEndedManyStreamsSharesItsWorker(t *testing.T) {
	if knownbug.Open(t, "REQ-7") {
		return
	}
	c := start(t, 1, 1)
	c.create("guest", "publisher", "bystander")
	c.get("bystander", "/ping")
	for range 60 {
		_, err := http.ReadResponse(bufio.NewReader(c.open("publisher", "/subscribe", "HTTP/1.1")), nil)
		rig.Check(t, err)
	}
	c.get("publisher", "/finish/100")
	time.Sleep(time.Second)
	if _, err := c.try("bystander", "/ping", "Torpor-Wait: 30s"); err != nil {
		t.Errorf("the bystander got no worker in 30 s: %v", err)
	}
}
