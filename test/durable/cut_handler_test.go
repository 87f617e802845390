package durable

import (
	_ "embed"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

//go:embed testdata/cut_handler.py
var cutHandler []byte

func TestASerialRequestWaitsForAHandlerThatWasCut(t *testing.T) {
	t.Parallel()
	c := ownCluster(t, 2, cutHandler)
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), c.Client(0), "hurried", client.Spec{MaxBusy: 10 * time.Second}, cutHandler))
	slow := func(a actor) {
		_, _ = c.Client(0).Call(a.t.Context(), a.id, http.MethodGet, "/slow", rig.Header("Torpor-Wait: 2m"), nil) // It is cut.
	}
	t.Run("by a crash", func(t *testing.T) {
		a := newActor(t, c, "guest")
		stream, err := a.api.Open(t.Context(), http.MethodGet, client.ActorPath(a.id, "watch"), rig.Header("Torpor-Wait: 2m"), nil)
		rig.Check(t, err)
		defer stream.Body.Close()
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			slow(a)
		}()
		_, err = io.ReadFull(stream.Body, make([]byte, 1)) // This follows a sync, so a checkpoint has split the request.
		rig.Check(t, err)
		crash(t, c)
		<-ended
		checkWaitsForHandler(a, c)
	})
	t.Run("by a stop", func(t *testing.T) {
		a := newActor(t, c, "guest")
		a.get("/arm")
		if !poll.Until(func() bool { return hasLogged(a, "begun") }) {
			t.Fatal("the timer's call has not begun")
		}
		rig.Check(t, c.Stop())
		rig.Check(t, c.Launch())
		a.api = c.Client(0).Retrying()
		checkWaitsForHandler(a, c)
	})
	t.Run("by the template's limit", func(t *testing.T) {
		a := newActor(t, c, "hurried")
		slow(a)
		checkWaitsForHandler(a, c)
	})
}

// checkWaitsForHandler checks that a serial request is refused while the slow handler works, and is delivered after its end.
func checkWaitsForHandler(a actor, c *rig.Cluster) {
	a.t.Helper()
	held := poll.Until(func() bool {
		resp, err := c.Client(0).Call(a.t.Context(), a.id, http.MethodGet, "/", rig.Header("Torpor-Wait: 1s"), nil)
		if err == nil && resp.Err() == nil {
			a.t.Fatalf("a request ran while the guest had noted %q", resp.Body)
		}
		return err == nil && strings.Contains(string(resp.Body), "still at work")
	})
	if !held {
		a.t.Fatal("no refusal has named the handler")
	}
	a.api = c.Client(0).Retrying() // The first client may be told of a rollback.
	a.get("/finish", "Torpor-Port: 8081")
	rig.Equal(a.t, "the notes", string(a.get("/").Body), "begun ended")
}

func hasLogged(a actor, text string) bool {
	logs, err := a.api.Logs(a.t.Context(), a.id, 100, false)
	if err != nil {
		return false
	}
	defer logs.Close()
	all, _ := io.ReadAll(logs) // A part may be enough.
	return strings.Contains(string(all), text)
}
