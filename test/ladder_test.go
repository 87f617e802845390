package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// awaitMetric returns once a series, summed over the nodes, has reached a value.
func (r *testCluster) awaitMetric(t *testing.T, series string, least float64) {
	t.Helper()
	poll.Eventually(t, func() error {
		if got := r.sumOfMetric(t, series); got < least {
			return fmt.Errorf("%s is %v, and not yet %v", series, got, least)
		}
		return nil
	})
}

const fillsDone = `torpor_move_seconds_count{to="frozen"}`

func TestPrefetch(t *testing.T) {
	onEachOwn(t, 1, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		r.handle(t, "nobody").do(http.MethodPost, "/prefetch", nil).refused(http.StatusNotFound, "not_found")
		rig.Equal(t, "a prefetch of an actor that has never run", a.do(http.MethodPost, "/prefetch", nil).Status, http.StatusAccepted)
		rig.Equal(t, "Torpor-Woke-From", a.call("/first?keep=20").ok().wokeFrom(), "template")

		for i, drop := range []client.Drop{client.DropAll, client.DropMemory} {
			a.pause(drop)
			before := a.status()
			_, err := r.torpor(t, "actor", "prefetch", a.id)
			rig.Check(t, err)
			r.awaitMetric(t, fillsDone, float64(i+1))
			after := a.status()
			rig.Equal(t, "the state and the epoch", fmt.Sprint(after.State, after.Epoch), fmt.Sprint("asleep", before.Epoch))
			rig.Equal(t, "actors on a worker", r.sumOfMetric(t, "torpor_actors_running"), 0)
			rig.Equal(t, "Torpor-Woke-From", a.call("/again?keep=20").ok().wokeFrom(), "memory")
		}

		// This request comes while the prefetch is under way.
		a.pause(client.DropAll)
		rig.Check(t, a.router().Prefetch(t.Context(), a.id))
		a.call("/joined?keep=20").ok()
		a.noted("first again again joined")
		rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
	})
}

// Awake, these actors would hold twice the node's bound.
func TestACrowdGoesDownTheLadderWithinTheBounds(t *testing.T) {
	t.Parallel()
	const memory, cache = 1 << 30, 1 << 30
	r, group := clusterInCgroup(t, localcluster.Options{Nodes: 1, Workers: 2,
		Args: append([]string{"--node-cache", fmt.Sprint(cache)}, withMemory(fmt.Sprint(memory))...)})
	charged := watchPeak(t, group.MemoryUsed)
	actors := make([]*actor, 10)
	for i := range actors {
		actors[i] = r.actor(t, probe)
		actors[i].call("/first?keep=160&text=1").ok()
	}
	for _, a := range actors {
		rig.Check(t, a.router().Prefetch(t.Context(), a.id))
	}
	for _, a := range actors {
		a.call("/second").ok()
	}
	for _, a := range actors {
		a.noted("first second")
		rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
	}
	lowered := r.sumOfMetric(t, `torpor_move_seconds_count{to="compressed"}`) + r.sumOfMetric(t, `torpor_move_seconds_count{to="parked"}`)
	t.Logf("%v lowerings and %v evictions, with at most %d MiB", lowered, r.sumOfMetric(t, "torpor_evictions_total"), charged()>>20)
	if lowered == 0 {
		t.Error("no guest was lowered")
	}
	if charged() > memory {
		t.Errorf("the node held %d MiB, and its bound is %d", charged()>>20, memory>>20)
	}
}
