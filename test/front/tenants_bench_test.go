package front

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// tenantsBench times what tenants do, on a cluster of its own. Run it with -benchtime 1x.
type tenantsBench struct {
	*testing.B
	cluster *testCluster
	api     *client.Client
}

func BenchmarkTenants(b *testing.B) {
	r := newCluster(2, "--node-memory", "6GiB")
	r.Start(b)
	rig.Check(b, r.addProbe())
	tb := tenantsBench{b, r, r.Client(0).Retrying()}
	tb.cli("template share probe --pages")
	for _, name := range []string{"small", "large", "storm", "calm", "hooked"} {
		tb.cli("tenant create " + name + " --actors 1000000 --allow-egress 127.0.0.1")
	}
	tb.storm("none-storm", "none-calm")
	tb.storm("storm", "calm")
	tb.cli("tenant set storm --workers 4")
	tb.cli("tenant set calm --workers 4")
	tb.storm("storm-quota", "calm-quota")
	for _, id := range []string{"none-base", "calm-base", "calm-base-again"} {
		tb.time("CLI: create "+id, 1, func(int) error { return tb.cli("actor create " + id) })
		tb.time("CLI: its first command", 1, func(int) error { return tb.cli("actor exec " + id + " -- true") })
	}
	tb.events(5000)
	tb.calls("small", 100)
	tb.calls("none", 100_000)
	tb.calls("large", 100_000)
}

func (tb tenantsBench) cli(line string) error {
	cmd := exec.CommandContext(tb.Context(), rig.Program, strings.Fields(line)...)
	cmd.Env = rig.ClientEnv(tb.cluster.Info())
	if out, err := cmd.CombinedOutput(); err != nil {
		tb.Fatalf("torpor %s: %v: %s", line, err, out)
	}
	return nil
}

// time prints the median and the longest of some runs.
func (tb tenantsBench) time(what string, runs int, run func(i int) error) {
	var took []time.Duration
	for i := range runs {
		began := time.Now()
		rig.Check(tb, run(i))
		took = append(took, time.Since(began).Round(10*time.Microsecond))
	}
	slices.Sort(took)
	fmt.Printf("%s: %v, %v\n", what, took[runs/2], took[runs-1])
}

func numbered(prefix string, n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprint(prefix, "-", i))
	}
	return ids
}

func errorOf[T any](_ T, err error) error { return err }

// calls times the calls for an owner of so many actors. The owner "none" is no tenant.
func (tb tenantsBench) calls(owner string, actors int) {
	c, ctx := tb.api, tb.Context()
	tb.time(fmt.Sprint("== ", owner, ": create ", actors), 1, func(int) error { return c.CreateActors(ctx, numbered(owner, actors), "probe") })
	tb.time("PUT", 21, func(i int) error { return c.CreateActor(ctx, fmt.Sprint(owner, "-one-", i), "probe") })
	tb.time("DELETE", 21, func(i int) error { return c.DeleteActor(ctx, fmt.Sprint(owner, "-one-", i)) })
	tb.time("label", 21, func(i int) error {
		return errorOf(c.SetLabels(ctx, fmt.Sprint(owner, "-", i), map[string]string{"k": "v"}))
	})
	for _, f := range []client.Filter{{Prefix: owner}, {Prefix: owner, Labels: []string{"k=v"}}, {Prefix: owner, Template: "absent"}} {
		tb.time(fmt.Sprint("list ", f.Labels, f.Template), 3, func(int) error {
			_, _, err := c.FindActors(ctx, f, "", 100)
			return err
		})
	}
	tb.time("CLI: list by label", 5, func(int) error { return tb.cli("actor list --label k=v --prefix " + owner) })
	if owner != "none" {
		tb.time("usage", 5, func(int) error { return errorOf(c.TenantUsage(ctx, owner)) })
		tb.time("CLI: tenant show", 5, func(int) error { return tb.cli("tenant show " + owner) })
	}
	tb.time("2,000 PUTs, 200 at once", 3, func(round int) error {
		var each errgroup.Group
		each.SetLimit(200)
		for _, id := range numbered(fmt.Sprint(owner, "-many-", round), 2000) {
			each.Go(func() error { return c.CreateActor(ctx, id, "probe") })
		}
		return each.Wait()
	})
}

// storm times one actor's requests, while 96 others each have a request that computes.
func (tb tenantsBench) storm(stormy, calm string) {
	c := tb.api
	if _, err := c.Template(tb.Context(), "spinner"); err != nil {
		script := strings.Replace(spinner, "0.33", "float(self.path[1:])", 1)
		rig.Check(tb, rig.CreatePythonTemplate(tb.Context(), c, "spinner", client.Spec{Warm: true}, []byte(script)))
		tb.cli("template share spinner --pages")
	}
	ids := append(numbered(stormy, 96), calm+"-0")
	rig.Check(tb, c.CreateActors(tb.Context(), ids, "spinner"))
	ctx, stop := context.WithCancel(tb.Context())
	call := func(id, seconds string) error {
		return errorOf(c.Do(ctx, http.MethodGet, client.ActorPath(id, seconds), nil, nil))
	}
	rig.Check(tb, call(ids[96], "0"))
	var storming sync.WaitGroup
	var served atomic.Int64
	for _, id := range ids[:96] {
		storming.Go(func() {
			for call(id, "0.02") == nil {
				served.Add(1)
			}
		})
	}
	time.Sleep(5 * time.Second)
	served.Store(0)
	began := time.Now()
	var took []time.Duration
	for range 21 {
		time.Sleep(250 * time.Millisecond)
		sent := time.Now()
		rig.Check(tb, call(ids[96], "0"))
		took = append(took, time.Since(sent).Round(100*time.Microsecond))
	}
	slices.Sort(took)
	fmt.Printf("%s: %v, %v beside %.0f a second\n", calm, took[10], took[20], float64(served.Load())/time.Since(began).Seconds())
	stop()
	storming.Wait()
	for _, id := range ids {
		rig.Check(tb, c.DeleteActor(tb.Context(), id))
	}
}

// events times the delivery of the events of many creations.
func (tb tenantsBench) events(n int) {
	got := make(chan struct{}, 2*n)
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { got <- struct{}{} }))
	defer hook.Close()
	tb.cli("webhook set --tenant hooked " + hook.URL)
	for _, count := range []int{1, n} {
		tb.time(fmt.Sprint(count, " events"), 1, func(int) error {
			rig.Check(tb, tb.api.CreateActors(tb.Context(), numbered(fmt.Sprint("hooked-", count), count), "probe"))
			for range count {
				<-got
			}
			return nil
		})
	}
}
