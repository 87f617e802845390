package durable

import (
	_ "embed"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

//go:embed testdata/late_answer.py
var lateAnswer []byte

func TestAnAnswerThatNobodyReadsSetsItsTimer(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, options(2))
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), c.Client(0), "guest", client.Spec{Concurrent: true}, lateAnswer))
	for _, scene := range []struct{ path, cut string }{{"/late", "crash"}, {"/halves", "crash"}, {"/late", "pause"}} {
		t.Run(scene.path[1:]+", and a "+scene.cut, func(t *testing.T) {
			a := newActor(t, c, "guest")
			api := c.Client(0)
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				_, _ = api.Call(t.Context(), a.id, http.MethodGet, scene.path, rig.Header("Torpor-Wait: 2m"), nil)
			}()
			if !poll.Until(func() bool { return string(a.get("/", durably).Body) == "begun" }) {
				t.Fatal("the guest has not begun the request")
			}
			if scene.cut == "crash" {
				crash(t, c)
			} else if !poll.Until(func() bool { return cutsShort(a) }) {
				t.Fatal("the actor could not be paused")
			}
			<-ended
			a.api = c.Client(0).Retrying() // The first client would be told of the rollback.
			if !poll.Until(func() bool { return string(a.get("/", durably).Body) == "begun called" }) {
				t.Errorf("the guest has noted %q", a.get("/").Body)
			}
		})
	}
}

// The request is open at a cut, so the guest's kernel keeps the timer of an answer that the node reads too.
func TestAHeaderInTwoPartsSetsItsTimerOnce(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, options(1))
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), c.Client(0), "guest", client.Spec{Concurrent: true}, lateAnswer))
	a := newActor(t, c, "guest")
	ended := make(chan error, 1)
	go func() {
		_, err := c.Client(0).Call(t.Context(), a.id, http.MethodGet, "/parts", rig.Header("Torpor-Wait: 2m"), nil)
		ended <- err
	}()
	if !poll.Until(func() bool { return string(a.get("/", durably).Body) == "begun" }) {
		t.Fatal("the guest has not begun the request")
	}
	a.get("/go")
	rig.Check(t, <-ended)
	timers, err := a.api.Timers(t.Context(), a.id)
	rig.Check(t, err)
	rig.Equal(t, "timers", len(timers), 1)
}

// cutsShort reports whether a pause that does not wait long for open requests has succeeded.
func cutsShort(a actor) bool {
	_, err := a.api.Do(a.t.Context(), http.MethodPost, "/v1/actors/"+a.id+"/pause", rig.Header("Torpor-Wait: 1s"), nil)
	return err == nil
}
