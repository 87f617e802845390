package test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// The guests of this node get about 455 MiB. A neighbour of 20 MiB only waits, under a hold.
func TestATinyWaitingActorDoesNotLockOthersOut(t *testing.T) {
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2, Args: []string{"--node-memory", "1GiB", "--lease", "1m"}})
	large := r.actor(t, probe)
	large.call("/first?keep=500&text=1").ok()
	large.pause(client.DropAll)
	neighbour := r.actor(t, guest{name: "other", script: probe.script})
	neighbour.call("/hold?header=Torpor-Keep-Awake:1h").ok()
	neighbour.awaitState("waiting")

	fresh := r.actor(t, probe)
	t.Run("a new actor of the large one's template", func(t *testing.T) {
		if got := fresh.call("/log", "Torpor-Wait: 40s"); got.Status != http.StatusOK {
			t.Errorf("it needs 20 MiB, and got %v", got)
		}
	})
	t.Run("the large actor", func(t *testing.T) {
		if got := large.call("/log", "Torpor-Wait: 40s"); got.Status != http.StatusOK {
			t.Errorf("it got %v", got)
		}
	})
	t.Run("control: both are served once the hold has ended", func(t *testing.T) {
		neighbour.pause(client.DropAll)
		for _, a := range []*actor{fresh, large} {
			if got := a.call("/log", "Torpor-Wait: 40s"); got.Status != http.StatusOK {
				t.Errorf("%s got %v", a.id, got)
			}
		}
	})
}

// If a stop broke off a slow request, the guest would finish it after the restart, and the timer in its answer would go nowhere.
func TestAnOrderlyStopLosesNoTimerThatAGuestGoesOnToSet(t *testing.T) {
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	a := r.actor(t, probe)
	a.call("/boot").ok()
	a.send("/http/slow?sleep=12&header=Torpor-Timer:later=1s")
	time.Sleep(time.Second)
	rig.Check(t, r.Stop())
	rig.Check(t, r.Launch())
	a.connect()

	a.call("/log?header=Torpor-Keep-Awake:1m").ok()
	time.Sleep(25 * time.Second)
	notes := strings.Join(a.call("/log").seen().Notes, " ")
	if strings.Contains(notes, "slow") && !strings.Contains(notes, "timers/later") {
		t.Errorf("the guest ran %q with %d rollbacks, and its timer never fired", notes, a.status().Rollbacks)
	}
}

// The node that a move names has no RAM for the actor, so the move is refused. The actor's hold must go on.
func TestARefusedMoveLeavesTheHoldInForce(t *testing.T) {
	r := ownCluster(t, localcluster.Options{Nodes: 2, Workers: 2, Args: withMemory("1GiB")})
	hog := r.actor(t, guest{name: "other", script: probe.script}).pinned()
	hog.do(http.MethodPost, "/resume?node=node-2", nil).ok()
	hog.call("/?keep=600&text=1&header=Torpor-Keep-Awake:1h").ok()
	go hog.events().readToEnd()

	a := r.actor(t, probe).pinned()
	a.do(http.MethodPost, "/resume?node=node-1", nil).ok()
	a.call("/hold?header=Torpor-Keep-Awake:1h").ok()
	a.do(http.MethodPost, "/resume?node=node-2", nil, "Torpor-Wait: 5s").refused(http.StatusServiceUnavailable, "not_delivered")
	for end := time.Now().Add(20 * time.Second); a.status().State == "asleep"; time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatalf("the actor has a hold of an hour, and is asleep: %+v", a.status())
		}
	}
}

// The node's timer for a hold that it could not hand over would be due 10 s after the stop.
func TestAStopOfTheWholeClusterEndsAHold(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1})
	a := r.actor(t, probe)
	a.call("/hold?header=Torpor-Keep-Awake:1h").ok()
	rig.Check(t, r.Stop())
	rig.Check(t, r.Launch())
	a.connect()
	time.Sleep(15 * time.Second)
	rig.Equal(t, "the state", a.status().State, "asleep")
}
