package dashboard

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestTheDashboardNamesEachDeadProcess(t *testing.T) {
	t.Parallel()
	args := []string{"--checkpoint-every", "1h", "--node-memory", "1GiB"}
	options := localcluster.Options{Dir: rig.TempDir(t), Nodes: 3, Workers: 1, Args: args}
	c := &rig.Cluster{StartLimit: 2 * patience, Options: options}
	c.Start(t)
	api := c.Client(1)
	kill := func(names ...string) {
		for _, name := range names {
			rig.Check(t, c.Signal(name, syscall.SIGKILL))
		}
	}
	rig.Check(t, rig.CreateProbeTemplate(rig.Context(t, 2*patience), api))
	rig.Check(t, api.CreateActors(t.Context(), []string{"ada", "bob"}, "probe"))
	rig.Check(t, post(t, api, "ada/resume?node=node-3"))
	rig.Check(t, post(t, api, "ada"+hold))
	kill("node-3")
	rig.Check(t, c.Wait(t.Context(), "node-3"))
	rig.Check(t, post(t, api, "ada/pause"))

	p := open(t, startBrowser(t), api.URL)
	p.signIn(c.Info().Token)
	p.shows("#problems b", `.*node node-3 is down.*`)
	p.shows("#node-count", `3 nodes.* · 1 gone`)
	p.shows("#rollbacks li", `ada .*, on node-3: its node was lost`)
	p.shows("#outage, #rollbacks .warning", `Actors that were on node-3 may have lost work.*`)

	stores := []string{"store-1", "store-2", "store-3", "store-4"}
	kill(stores...)
	p.shows("#outage p", `0 of 4 store servers can be used.*Nothing can be saved.*`)
	p.shows("#status, #problems b", `Outage · \d problems .*store store-1 is down .*store-2 is down .*store-3 is down .*store-4 is down.*`)
	poll.Eventually(t, func() error {
		_, err := api.Do(t.Context(), http.MethodGet, "/v1/actors/bob/http/", http.Header{"Torpor-Wait": {"1s"}}, nil)
		return err
	})
	p.shows("#refusals b", `.*\d+ × (not_delivered|unconfirmed).*`)

	kill("registry-1")
	p.shows("#problems b", `.*registry registry-1 is down.*`)
	for _, name := range append(stores, "registry-1", "node-3") {
		rig.Check(t, c.Wait(t.Context(), name))
		rig.Check(t, c.Restart(name))
	}
	p.shows("#status, #outage, #problems", "Live")
}
