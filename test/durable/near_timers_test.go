package durable

import (
	"bytes"
	"testing"
	"time"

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

// This is F5 of the failure model. A throttle goes by the monotonic clock, so only the time awake counts towards it.
func TestALongThrottleStandsStillDuringASleep(t *testing.T) {
	t.Parallel()
	a := newActor(t, ownCluster(t, 1, bytes.Replace(throttle, []byte("> 0.3"), []byte("> 8"), 1)), "guest")
	a.get("/")
	a.pause()
	time.Sleep(8100 * time.Millisecond)
	if string(a.get("/").Body) == "seen" {
		t.Error("a throttle of 8 s has run out while its guest slept")
	}
}

func TestAGuestThatNeverSettlesStillSleeps(t *testing.T) {
	t.Parallel()
	for _, deed := range []string{"tick", "spin"} {
		a := newActor(t, shared(t), "guest")
		a.get("/before/" + deed)
		a.pause()
	}
}
