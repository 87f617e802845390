package durable

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAWatcherSeesEachEditThoughItsActorSleepsBetweenThem(t *testing.T) {
	t.Parallel()
	const betweenEdits = 100 * time.Millisecond // The watcher would see such edits on any other machine.
	c := ownCluster(t, 1, watcher)
	a, neighbour := newActor(t, c, "guest"), newActor(t, c, "guest")
	sleeps := map[string]func(){
		"a pause": a.pause,
		"a request for its neighbour": func() {
			neighbour.get("/")
			if state := a.status().State; state == "waiting" {
				t.Errorf("an actor with nothing open is %s", state)
			}
		},
	}
	for cause, sleep := range sleeps {
		for range 5 {
			rig.Equal(t, "an edit after "+cause, string(a.get("/").Body), "seen")
			sleep()
			time.Sleep(betweenEdits)
		}
	}
}

func TestAWatcherSeesAnEditAfterASleep(t *testing.T) {
	t.Parallel()
	a := newActor(t, ownCluster(t, 1, throttle), "guest")
	for range 3 {
		rig.Equal(t, "an edit", string(a.get("/").Body), "seen")
		a.pause()
		time.Sleep(400 * time.Millisecond)
	}
}

func TestAWatcherWithALongThrottleSeesAnEditAfterASleep(t *testing.T) {
	t.Parallel()
	a := newActor(t, ownCluster(t, 1, bytes.Replace(throttle, []byte("> 0.3"), []byte("> 2"), 1)), "guest")
	a.get("/")
	a.pause()
	time.Sleep(2100 * time.Millisecond)
	var bug error
	if string(a.get("/").Body) != "seen" {
		bug = errors.New("a throttle of 2 s has dropped an edit that came over 2 s after the last")
	}
	knownbug.Expect(t, "KD-16", bug)
}

func TestAGuestThatNeverSettlesStillSleeps(t *testing.T) {
	t.Parallel()
	for _, deed := range []string{"tick", "spin"} {
		a := newActor(t, shared(t), "guest")
		a.get("/before/" + deed)
		a.pause()
	}
}
