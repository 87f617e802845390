package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/test/rig"
)

// Member 3 lags, and the power fails everywhere. Member 2 returns from a snapshot, beside 3, before 1 is up.
// No member that is up and no node remembers the last durable write. Only the store does.
func TestAnOldMemberAndALaggardWaitForTheThird(t *testing.T) {
	t.Parallel()
	// Each of these leaves only one role able to find the store.
	for name, forget := range map[string]func(*testing.T, *testCluster){
		"members read the store": func(t *testing.T, r *testCluster) {
			for _, p := range r.Info().Role(localcluster.RoleNode) {
				rig.Check(t, daemon.Clean(p.Dir))
				rig.Check(t, os.RemoveAll(p.Dir))
			}
		},
		"nodes read the store": func(t *testing.T, r *testCluster) {
			for _, p := range r.Info().Role(localcluster.RoleRegistry) {
				rig.Check(t, os.Remove(filepath.Join(p.Dir, "store-servers.json")))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: []string{"--node-memory", "1GiB"}})
			keeper := r.Info().Role(localcluster.RoleRegistry)[0]
			a := r.actor(t, probe)
			before := r.strandTwoMembers(t, a, forget)

			rig.Check(t, r.Restart(keeper.Name))
			mustBeWhole := func() {
				t.Helper()
				r.awaitNodes(t)
				a.connect()
				a.noted("first second")
				rig.Equal(t, "rollbacks", a.status().Rollbacks, before.rollbacks())
				a.pause(client.DropNothing)
			}
			mustBeWhole()
			r.awaitReady(t)

			// The same power cut with sound disks must not stop the two. That also shows that they have caught up.
			r.cutPower(t)
			forget(t, r)
			r.restartAllBut(t, keeper)
			mustBeWhole()
			rig.Check(t, r.Restart(keeper.Name))
			r.awaitReady(t)
		})
	}
}

// The same, but member 1 never returns. The operator does what the other members' logs say.
func TestAnOldMemberAndALaggardAreRebuiltIfTheThirdIsLost(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: []string{"--node-memory", "1GiB"}})
	keeper := r.Info().Role(localcluster.RoleRegistry)[0]
	a := r.actor(t, probe)
	before := r.strandTwoMembers(t, a, func(*testing.T, *testCluster) {})

	emptied(t, r, []localcluster.Process{keeper})()
	rig.Check(t, r.Restart(keeper.Name))
	nodes := r.Info().Role(localcluster.RoleNode)
	for _, p := range nodes {
		poll.Eventually(t, func() error { return logged(p, "torpor registry rebuild") })
	}
	_, err := torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
	rig.Check(t, err)
	r.startAll(t, nodes...)
	a.connect()
	a.noted("first second")
	if after := a.status().Rollbacks; after <= before.rollbacks() {
		t.Errorf("the count of rollbacks is still %d", after)
	}
	r.awaitReady(t)
}

// strandTwoMembers plays the story until members 2 and 3 wait for member 1. It returns the last durable answer.
// It calls forget while the power is off.
func (r *testCluster) strandTwoMembers(t *testing.T, a *actor, forget func(*testing.T, *testCluster)) reply {
	members := r.Info().Role(localcluster.RoleRegistry)
	keeper := members[0]
	victim := members[1]
	laggard := members[2]
	a.call("/first", "Torpor-Durable: true").ok()
	r.kill(t, laggard)
	putBack := copiedWhileRunning(t, r, []localcluster.Process{victim})
	last := a.call("/second", "Torpor-Durable: true").ok()
	a.pause(client.DropNothing)

	r.cutPower(t)
	putBack()
	forget(t, r)
	r.restartAllBut(t, keeper)
	poll.Eventually(t, func() error {
		if r.Client(0).Healthy(t.Context()) == nil {
			a.connect()
			after := a.call("/log").ok()
			t.Fatalf("the cluster serves without the only good copy: %v, with %d rollbacks", after, after.rollbacks())
		}
		return errors.Join(logged(victim, "torpor registry rebuild"), logged(laggard, "torpor registry rebuild"))
	})
	return last
}

// cutPower kills every process that runs.
func (r *testCluster) cutPower(t *testing.T) {
	t.Helper()
	r.kill(t, slices.DeleteFunc(r.Info().Processes, func(p localcluster.Process) bool { return !p.Alive() })...)
}

func (r *testCluster) restartAllBut(t *testing.T, absent localcluster.Process) {
	t.Helper()
	for _, p := range r.Info().Processes {
		if p.Name != absent.Name {
			rig.Check(t, r.Restart(p.Name))
		}
	}
}

func (r *testCluster) awaitNodes(t *testing.T) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, p := range r.Info().Role(localcluster.RoleNode) {
		rig.Check(t, r.Ready(ctx, p.Name))
	}
}

// awaitReady returns once every process serves, and every member votes.
func (r *testCluster) awaitReady(t *testing.T) {
	t.Helper()
	poll.Eventually(t, func() error {
		_, err := r.torpor(t, "ready")
		return err
	})
}

func logged(p localcluster.Process, text string) error {
	log, err := os.ReadFile(p.Log())
	if err == nil && !strings.Contains(string(log), text) {
		err = fmt.Errorf("%s has not logged %q", p.Name, text)
	}
	return err
}
