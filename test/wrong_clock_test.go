package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	core "github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/test/rig"
)

// D15. A test cannot set a node's clock, so it moves the sandbox's end as a wrong clock or an outage would.
func TestTheWallClockAloneEndsNoProcessOfASandbox(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2, Args: smallNodes})
	secret, err := os.ReadFile(localcluster.SecretPath(r.Dir()))
	rig.Check(t, err)
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	rig.Check(t, err)
	addr, err := server.AddrIn(filepath.Join(r.node().Dir, "registry"))
	rig.Check(t, err)
	reg, err := registry.Connect(t.Context(), []string{addr}, keys, "", nil)
	rig.Check(t, err)
	defer reg.Close()

	spec := `{"templateID": "` + r.template(t, probe) + `", "timeout": 3600, "autoPause": true, "autoPauseMemory": false}`
	_, id := callE2B(t, r, http.MethodPost, "/sandboxes", spec)
	sandbox := r.handle(t, id)
	rollbacks := sandbox.call("/one").ok().rollbacks()
	rollbacksAfter := func(wantStatus int, change func(*registry.Workspace)) uint64 {
		w, _, err := reg.Workspaces().Get(t.Context(), core.ID(id))
		rig.Check(t, err)
		_, err = reg.Workspaces().Change(t.Context(), w, func(w *registry.Workspace) error {
			change(w)
			return nil
		})
		rig.Check(t, err)
		status, _ := callE2B(t, r, http.MethodPost, "/sandboxes/"+id+"/connect", `{"timeout": 3600}`)
		rig.Equal(t, "the status of a connect, which is 201 if it ends a pause", status, wantStatus)
		return sandbox.call("/log").ok().rollbacks()
	}

	past := time.Now().Add(-time.Hour)
	got := rollbacksAfter(http.StatusOK, func(w *registry.Workspace) { w.Ends = past })
	rig.Equal(t, "the rollbacks with an hour left on the service clock", got, rollbacks)
	want := got + 1
	got = rollbacksAfter(http.StatusCreated, func(w *registry.Workspace) { w.SetTimeout(registry.Moment{Wall: past}, 0) })
	rig.Equal(t, "the rollbacks once both clocks have passed its end", got, want)

	// A retention deletes it, but only once the service clock agrees too.
	// A use begins the retention again, and the test cannot move the time of the last one. So the retention is short.
	sandbox.pause(client.DropNothing)
	pausedSince := func(from registry.Moment) {
		w, _, err := reg.Workspaces().Get(t.Context(), core.ID(id))
		rig.Check(t, err)
		_, err = reg.Workspaces().Change(t.Context(), w, func(w *registry.Workspace) error {
			w.Paused = true
			w.Retention = time.Second
			w.RetainedFrom = from
			return nil
		})
		rig.Check(t, err)
	}
	pausedSince(registry.Moment{Wall: past, Service: time.Hour})
	poll.Eventually(t, func() error {
		_, rec, err := reg.Workspaces().Get(t.Context(), core.ID(id))
		rig.Check(t, err)
		timers, err := reg.Timers().List(t.Context(), rec)
		rig.Check(t, err)
		putOff := time.Now().Add(30 * time.Minute) // The last use alone puts it off by a second.
		if !slices.ContainsFunc(timers, func(timer core.Timer) bool { return timer.Name == "retention" && timer.At.After(putOff) }) {
			return fmt.Errorf("its retention has not been put off: %+v", timers)
		}
		return nil
	})
	pausedSince(registry.Moment{Wall: past, Service: -time.Hour})
	poll.Eventually(t, func() error {
		if status, _ := callE2B(t, r, http.MethodGet, "/sandboxes/"+id, ""); status != http.StatusNotFound {
			return fmt.Errorf("after its retention, it gives %d", status)
		}
		return nil
	})
}
