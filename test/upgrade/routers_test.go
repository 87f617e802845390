package upgrade

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// startWithRouters returns a cluster that has the template "probe", which was made through a lone router.
func startWithRouters(t *testing.T, nodes, routers int, flags ...string) *cluster {
	c := &cluster{t: t}
	flags = append(flags, "--routers", fmt.Sprint(routers))
	c.Options = localcluster.Options{Program: rig.Program, Nodes: nodes, Workers: 2, Args: append(flags, args...)}
	c.Start(t)
	rig.Check(t, rig.CreateProbeTemplate(t.Context(), c.Client(0)))
	return c
}

func (c *cluster) notes(id string) string {
	c.t.Helper()
	var report struct{ Notes []string }
	c.ok("POST", guest(id, "/log"), "", &report)
	return strings.Join(report.Notes, " ")
}

func TestALoneRouterServesAllThatANodeDoes(t *testing.T) {
	t.Parallel()
	c := startWithRouters(t, 2, 2)
	info, ctx := c.Info(), t.Context()
	var urls []string
	for _, p := range info.Role("router") {
		urls = append(urls, p.Router)
		files, _ := os.ReadDir(p.Dir)
		rig.Equal(t, "the files in a router's folder", fmt.Sprint(files), "[- log]")
	}
	rig.Equal(t, "the routers of cluster.json", fmt.Sprint(len(urls), info.Routers), fmt.Sprint(2, urls))
	nodes, err := c.Client(0).Nodes(ctx)
	rig.Check(t, err)
	rig.Equal(t, "the nodes", len(nodes), 2)

	c.torpor("actor", "create", "a", "--template", "probe")
	c.ok("POST", guest("a", "/one?header=Torpor-Timer:soon=50s"), "", nil)
	c.torpor("actor", "snapshot", "a", "then", "--wait", "2m")
	c.ok("POST", guest("a", "/two"), "", nil)
	c.torpor("actor", "pause", "a", "--wait", "2m")
	c.torpor("actor", "fork", "a", "b", "--wait", "2m") // The router reads the ledger, since a timer is near.
	rig.Equal(t, "the fork", strings.Contains(c.notes("b"), "two") && strings.HasPrefix(c.notes("b"), "one"), true)
	c.torpor("actor", "rewind", "a", "then", "--wait", "2m")
	c.call("DELETE", "/v1/actors/a/timers/soon", "") // On a slow machine it has fired.
	file := filepath.Join(t.TempDir(), "a")
	c.torpor("actor", "export", "a", file, "--wait", "2m")
	c.torpor("actor", "import", "c", file)
	rig.Equal(t, "the import of the rewound actor", c.notes("c"), c.notes("a"))
	rig.Equal(t, "whether the rewind undid a note", strings.Contains(c.notes("c"), "two"), false)
	for _, command := range []string{"status", "ready --nodes 2 --wait 2m", "upgrade finish", "actor logs a", "actor timeline a"} {
		c.torpor(strings.Fields(command)...)
	}
	poll.Eventually(t, func() error {
		overview, err := c.Client(0).Overview(ctx)
		return errors.Join(err, has(fmt.Sprint(len(overview.Nodes), " nodes"), "2 nodes"))
	})
	c.ok("GET", "/dashboard/", "", nil)
	refusal := c.call("PUT", "/v1/templates/bad", "no JSON\n"+strings.Repeat("x", 100<<10))
	rig.Equal(t, "a node's refusal of an upload", client.Code(refusal.Err()), client.BadRequest)

	checkTenantAt(c, c.Client(1))

	poll.Eventually(t, func() error {
		seen, _ := actor.ParseRevision(c.ok("GET", "/v1/revision", "", nil, "Torpor-Revision: "+actor.NoRevision).Header.Get("Torpor-Revision"))
		if seen.Start == 0 {
			return errors.New("the router's revision names no start, so it could show no loss")
		}
		node := info.Role("node")[0].Client(info.Token)
		resp, err := node.Do(ctx, "GET", "/v1/actors/a", rig.Header("Torpor-Revision: "+seen.String()), nil)
		rig.Check(t, err)
		rig.Check(t, resp.Err())
		seen.Start++
		lost := c.call("GET", "/v1/actors/a", "", "Torpor-Revision: "+seen.String())
		rig.Equal(t, "a revision of another history", client.Code(lost.Err()), client.StateLost)
		return nil
	})

	// The lease is long, so only the word of the other node lets the router give this one up.
	c.ok("POST", "/v1/actors/c/resume?node=node-2", "", nil)
	want := c.notes("a")
	c.torpor("actor", "pause", "a", "--wait", "2m")
	checkFrozenNodeIsPassedOver(c, "node-2")
	rig.Check(t, c.Signal("node-2", syscall.SIGKILL))
	poll.Eventually(t, func() error { return c.call("POST", guest("c", "/log"), "").Err() })
	rig.Equal(t, "the actor of a killed node", c.notes("c"), want)
}

func TestAnUpgradeIsFinishedThoughAProcessIsSlow(t *testing.T) {
	t.Parallel()
	c := startWithRouters(t, 2, 1)
	rig.Check(t, c.Signal("node-2", syscall.SIGSTOP))
	var thawing sync.WaitGroup
	defer thawing.Wait()
	thawing.Go(func() {
		time.Sleep(5 * time.Second) // This is the fault.
		if err := c.Signal("node-2", syscall.SIGCONT); err != nil {
			t.Error(err)
		}
	})
	c.torpor("upgrade", "finish", "--wait", "2m")
}

// checkFrozenNodeIsPassedOver makes calls that need a node. Each picks one at random, and waits for less than half a lease.
func checkFrozenNodeIsPassedOver(c *cluster, node string) {
	rig.Check(c.t, c.Signal(node, syscall.SIGSTOP))
	var calls sync.WaitGroup
	for range 10 {
		calls.Go(func() {
			resp, err := c.Client(0).Do(c.t.Context(), "POST", "/v1/actors/nobody/rewind", rig.Header("Torpor-Wait: 29s"), nil)
			if err == nil {
				err = resp.Err()
			}
			if client.Code(err) != client.BadRequest {
				c.t.Errorf("a rewind with no body, beside a frozen node: %v", err)
			}
		})
	}
	calls.Wait()
}

// checkTenantAt shows that a tenant's copy of a template, its quota and its token's end hold at a router.
func checkTenantAt(c *cluster, router *client.Client) {
	t, ctx := c.t, c.t.Context()
	c.ok("PUT", "/v1/tenants/acme", `{"quotas": {"actors": 1}}`, nil)
	c.ok("PATCH", "/v1/templates/probe", `{"shared": true}`, nil)
	token, err := c.Client(0).CreateToken(ctx, client.Scope{Tenant: "acme"}, time.Hour, "")
	rig.Check(t, err)
	tenant := client.New(router.URL, token.Token)
	poll.Eventually(t, func() error { return tenant.CreateActor(ctx, "acme-1", "probe") })
	rig.Equal(t, "an actor beyond the quota", client.Code(tenant.CreateActor(ctx, "acme-2", "probe")), client.OverQuota)
	_, err = tenant.Export(ctx, "a", new(bytes.Buffer))
	rig.Equal(t, "an export of another's actor", client.Code(err), client.Forbidden)
	rig.Check(t, c.Client(0).RevokeToken(ctx, token.ID))
	poll.Eventually(t, func() error {
		_, err := tenant.Actor(ctx, "acme-1")
		return has(client.Code(err), client.Unauthenticated)
	})
}

func TestALoneRouterIsReplacedUnderItsClients(t *testing.T) {
	t.Parallel()
	c := startWithRouters(t, 1, 1, "--store", rig.TempDir(t))
	ctx := rig.Context(t, 3*rig.Patience)
	rig.Check(t, rig.LinkRouter(ctx, c.Running, "router-1"))
	c.torpor("actor", "create", "a", "--template", "probe")
	following, unfollow := context.WithCancel(ctx)
	defer unfollow()
	stream, err := c.Client(0).Logs(following, "a", 0, true)
	rig.Check(t, err)

	// Half of the clients keep their connections, and none tries twice.
	var clients sync.WaitGroup
	calling, stop := context.WithCancel(ctx)
	defer clients.Wait()
	defer stop()
	for i := range 4 {
		api := c.Client(0)
		api.HTTP.Transport.(*http.Transport).DisableKeepAlives = i%2 == 0
		clients.Go(func() {
			for calling.Err() == nil && !t.Failed() {
				resp, err := api.Call(ctx, "a", "POST", "log", rig.Header("Torpor-Wait: 4m"), []byte("x"))
				if err == nil {
					err = resp.Err()
				}
				if err != nil {
					t.Error(err)
				}
				time.Sleep(10 * time.Millisecond) // This only keeps the test cheap.
			}
		})
	}

	first, err := rig.Relink(c.Running, "router-1", "/bin/false")
	rig.Check(t, err)
	poll.Eventually(t, func() error {
		log, _ := os.ReadFile(first.Log())
		return has(string(log), "did not start")
	})
	_, err = rig.ReplaceRouter(ctx, c.Running, "router-1", rig.Program)
	rig.Check(t, err)
	c.ok("POST", guest("a", "/sh"), "echo afterwards >/proc/1/fd/1", nil)
	lines := bufio.NewScanner(stream)
	for !strings.Contains(lines.Text(), "afterwards") {
		rig.Equal(t, "whether the old process's stream goes on", lines.Scan(), true)
	}
	rig.Equal(t, "whether the old process lives", first.Alive(), true)
	unfollow()
	rig.Check(t, first.Wait(ctx))

	// A stop of the cluster ends a process that has been replaced, and still has a stream.
	stream, err = c.Client(0).Logs(ctx, "a", 0, true)
	rig.Check(t, err)
	defer stream.Close()
	second, err := rig.ReplaceRouter(ctx, c.Running, "router-1", rig.Program)
	rig.Check(t, err)
	third, _ := c.Info().Process("router-1")
	stop()
	clients.Wait()
	rig.Check(t, c.Stop())
	rig.Equal(t, "whether a router is left", second.Alive() || third.Alive(), false)
}

func TestALoneRouterIsInClusterJSONBeforeItServes(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t}
	flags := []string{"--routers", "1", "--store", rig.TempDir(t)}
	c.Options = localcluster.Options{Program: rig.Program, Nodes: 1, Args: append(flags, args...)}
	c.Start(t)
	ctx := rig.Context(t, 2*rig.Patience)
	router, _ := c.Info().Process("router-1")
	again := func() *exec.Cmd { return exec.CommandContext(ctx, router.Argv[0], router.Argv[1:]...) }

	out, _ := again().CombinedOutput()
	rig.Check(t, has(string(out), "address already in use"))
	listed, _ := c.Info().Process("router-1")
	rig.Equal(t, "the pid after a start by mistake", listed.PID, router.PID)

	rig.Check(t, errors.Join(router.Signal(syscall.SIGKILL), router.Wait(ctx)))
	for _, member := range c.Info().Role(localcluster.RoleRegistry) {
		rig.Check(t, member.Signal(syscall.SIGSTOP)) // The cluster's stop thaws them.
	}
	waiting := again()
	rig.Check(t, waiting.Start())
	go waiting.Wait()
	poll.Eventually(t, func() error {
		if listed, _ := c.Info().Process("router-1"); listed.PID != waiting.Process.Pid {
			return errors.New("cluster.json still has the pid of the killed router")
		}
		return nil
	})
}
