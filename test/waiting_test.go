package test

import (
	"errors"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// freeWorkers returns how many workers the first node has free.
func (r *testCluster) freeWorkers(t *testing.T) int {
	t.Helper()
	nodes, err := r.Client(0).Nodes(t.Context())
	rig.Check(t, err)
	return nodes[0].FreeWorkers
}

// The cases share one worker, and so run one after another.
func TestManyActorsWorkOnOneWorker(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("2GiB")})

	t.Run("one that computes alone keeps the worker", func(t *testing.T) {
		a := r.actor(t, probe)
		a.call("/hold?header=Torpor-Keep-Awake:10m").ok()
		a.compute()
		rig.Equal(t, "Torpor-Woke-From", a.call("/next").ok().wokeFrom(), "running")
		a.pause(client.DropAll)
	})

	t.Run("in the middle of requests", func(t *testing.T) {
		var actors []*actor
		var blockers []blocker
		for range 3 {
			a := r.actor(t, probe)
			actors = append(actors, a)
			blockers = append(blockers, a.block())
			a.awaitState("waiting")
		}
		poll.Eventually(t, func() error {
			if r.freeWorkers(t) != 1 {
				return errors.New("the worker is not free")
			}
			return nil
		})
		r.actor(t, probe).call("/short").ok()
		for i, b := range blockers {
			rig.Equal(t, "the rollbacks", b.release().rollbacks(), 0)
			actors[i].pause(client.DropAll)
		}
	})

	t.Run("beside two that compute", func(t *testing.T) {
		builds := []*actor{r.actor(t, probe), r.actor(t, probe)}
		for _, a := range builds {
			a.call("/hold?header=Torpor-Keep-Awake:10m").ok()
			a.compute()
		}
		// A timer fires in an actor that has no worker, and no request comes to help it.
		sleeper := r.actor(t, probe)
		rig.Equal(t, "the output", strings.TrimSpace(sleeper.shell("sleep 1; echo woke").Output), "woke")
		for _, a := range builds {
			a.run("touch /tmp/stop; until [ -s /tmp/done ]; do sleep 0.05; done")
		}
	})

	t.Run("with a fork, a pause and a reboot of one that waits", func(t *testing.T) {
		a := r.actor(t, probe)
		for _, path := range []string{"/fork", "/pause", "/reboot"} {
			a.call("/hold?header=Torpor-Keep-Awake:10m").ok()
			a.awaitState("waiting")
			if path == "/fork" {
				child := rig.NewName("child")
				_, err := r.Client(0).Fork(t.Context(), a.id, child)
				rig.Check(t, err)
				copied := r.handle(t, child)
				copied.noted("hold")
				copied.delete()
				continue
			}
			a.do("POST", path, nil).ok()
			if path == "/reboot" {
				// A reboot ends by booting the guest, which then runs until it has been idle. The old hold would keep it waiting.
				if state := a.status().State; state == "waiting" {
					t.Errorf("the state after a reboot is %s", state)
				}
				a.awaitState("asleep")
			}
			rig.Equal(t, "the state after "+path, a.status().State, "asleep")
		}
	})
}
