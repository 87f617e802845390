package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// setTimers has the probe answer with a Torpor-Timer header.
func (a *actor) setTimers(value string) reply {
	a.t.Helper()
	return a.call("/set?header=" + url.QueryEscape("Torpor-Timer:"+value)).ok()
}

// awaitTimers waits until the actor has just these timers. It does not wake it.
func (a *actor) awaitTimers(want string) {
	a.t.Helper()
	poll.Eventually(a.t, func() error {
		timers, err := a.router().Timers(a.t.Context(), a.id)
		var names []string
		for _, timer := range timers {
			names = append(names, timer.Name)
		}
		if got := strings.Join(names, " "); err == nil && got != want {
			return fmt.Errorf("the timers are %q, want %q", got, want)
		}
		return err
	})
}

func TestATimerWakesItsActor(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		a.setTimers("moved=1h, cancelled=1h, far=" + time.Now().AddDate(1, 0, 0).Format(time.RFC3339))
		asked := time.Now()
		set := a.setTimers("moved=3s, cancelled=off")
		if set.checkpoint() < set.epoch() || set.Header.Get("Torpor-Timer") != "" {
			t.Errorf("the answer is not durable, or shows the guest's header: %v", set.Header)
		}
		a.pause(client.DropAll)
		a.awaitTimers("far")
		if waited := time.Since(asked); waited < 3*time.Second {
			t.Errorf("it fired after %v", waited)
		}
		a.noted("set set timers/moved")

		refused := a.setTimers("far=off, bad=soon")
		if why := refused.Header.Get("Torpor-Timer-Error"); !strings.Contains(why, "bad=90s") {
			t.Errorf("Torpor-Timer-Error is %q", why)
		}
		a.awaitTimers("far")
		a.do(http.MethodDelete, "/timers/far", nil).ok()
		a.awaitTimers("")

		if forged := a.call("/timers/far", "Torpor-Timer: far").seen(); forged.Header.Get("Torpor-Timer") != "" {
			t.Error("a client can pass for a timer")
		}
	})
}

func TestATimerWhoseCallIsUndoneFiresAgain(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.setTimers("fatal=1s")
	a.awaitTimers("")
	a.noted("set timers/fatal")
	rig.Equal(t, "rollbacks", a.status().Rollbacks, 1)
}

// A repeating timer is set again by the answer to its call. So a call that never answered must not end it.
func TestATimerWhoseCallARestartCutsFiresAgain(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	a := r.actor(t, probe)
	a.setTimers("stuck=1s")
	poll.Eventually(t, func() error {
		output, err := r.torpor(t, "actor", "logs", a.id)
		if err == nil && !strings.Contains(output, "the call is stuck") {
			return errors.New("the timer's call has not reached the guest")
		}
		return err
	})
	rig.Check(t, r.Stop())
	rig.Check(t, r.Launch())
	a.connect()
	a.awaitTimers("")
	a.noted("set timers/stuck timers/stuck")
	rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
}

// While the cluster is down, no client can extend a sandbox's timeout.
func TestAnOutageDoesNotCountTowardsASandboxsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 12 * time.Second
	const tolerance = 3 * time.Second // docs/e2b.md allows this much.
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	template := r.template(t, probe)
	e2b := func(method, path, body string) (status int, id string) {
		req, err := http.NewRequestWithContext(t.Context(), method, r.Info().Routers[0]+path, strings.NewReader(body))
		rig.Check(t, err)
		req.Header.Set("X-API-Key", r.Info().Token)
		resp, err := http.DefaultClient.Do(req)
		rig.Check(t, err)
		defer resp.Body.Close()
		var answer struct{ SandboxID string }
		rig.Check(t, json.NewDecoder(resp.Body).Decode(&answer))
		return resp.StatusCode, answer.SandboxID
	}

	created := time.Now()
	status, id := e2b(http.MethodPost, "/sandboxes", fmt.Sprintf(`{"templateID": %q, "timeout": %.0f}`, template, timeout.Seconds()))
	rig.Equal(t, "the status of the creation", status, http.StatusCreated)
	rig.Check(t, r.Stop())
	upBefore := time.Since(created)
	time.Sleep(timeout)

	// The launch takes a while, and only its end is time in which the node serves.
	rig.Check(t, r.Launch())
	restarted := time.Now()
	poll.Eventually(t, func() error {
		if status, _ := e2b(http.MethodGet, "/sandboxes/"+id, ""); status != http.StatusNotFound {
			return fmt.Errorf("the sandbox has status %d", status)
		}
		return nil
	})
	if served := upBefore + time.Since(restarted); served < timeout-tolerance {
		t.Errorf("a sandbox with a timeout of %v was deleted after the cluster had been up for %v", timeout, served)
	}
}

func TestTimersFireOnceThroughNodeKills(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 3, Args: []string{"--node-memory", "1GiB"}})
	var actors []*actor
	for range 6 {
		a := r.actor(t, probe)
		a.setTimers("a=2s, b=4s, c=6s, d=8s")
		actors = append(actors, a)
	}
	for _, p := range r.Info().Role(localcluster.RoleNode) {
		rig.Check(t, r.Signal(p.Name, syscall.SIGKILL))
		rig.Check(t, r.Wait(t.Context(), p.Name))
		rig.Check(t, r.Restart(p.Name))
		rig.Check(t, r.Ready(t.Context(), p.Name))
	}
	for _, a := range actors {
		a.connect()
		a.awaitTimers("")
		notes := a.call("/log").seen().Notes
		slices.Sort(notes)
		rig.Equal(t, "the guest's notes", strings.Join(notes, " "), "set timers/a timers/b timers/c timers/d")
	}
}
