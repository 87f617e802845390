// Package monitor tests what docs/monitoring.md describes, on a real cluster of two nodes. It needs
// root, and `make build test-tools`. The tests take turns, and all but the last leave the cluster in good health.
package monitor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/test/rig"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = rig.Patience

var poll = rig.Poller{Every: 50 * time.Millisecond, Limit: patience}

var (
	shared    testCluster
	collector = new(receiver)
)

func TestMain(m *testing.M) {
	rig.Main(m, func() error {
		if err := rig.BuildGuest("./testdata/guest", guestProgram()); err != nil {
			return err
		}
		server := httptest.NewServer(collector) // It serves until the program ends.
		shared = newCluster([]string{"--hurry"},
			"OTEL_EXPORTER_OTLP_ENDPOINT="+server.URL, "OTEL_EXPORTER_OTLP_HEADERS=key="+collectorKey, "OTEL_BSP_SCHEDULE_DELAY=50")
		if err := shared.StartShared(); err != nil {
			return err
		}
		return shared.addGuest()
	})
}

// guestProgram returns the path of testdata/guest, compiled.
func guestProgram() string { return filepath.Join(rig.Scratch(), "guest") }

// testCluster is a cluster that has the template "guest".
type testCluster struct{ *rig.Cluster }

// newCluster returns a cluster that has not been launched. args are more flags for `torpor up`.
func newCluster(args []string, env ...string) testCluster {
	args = append(args, "--node-memory", "2GiB", "--checkpoint-every", "1h", "--lease", "1m")
	return testCluster{&rig.Cluster{Options: localcluster.Options{Nodes: 2, Workers: 4, Env: env, Args: args}}}
}

func (r testCluster) addGuest() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return rig.CreateProgramTemplate(ctx, r.Client(0), "guest", client.Spec{}, guestProgram())
}

// router returns an admin's client of the ith, whose requests wait with patience.
func (r testCluster) router(t testing.TB, i int) *client.Client {
	c := r.Client(i)
	t.Cleanup(c.HTTP.Transport.(*http.Transport).CloseIdleConnections)
	c.HTTP.Transport = patient{c.HTTP.Transport}
	c.HTTP.Timeout = 2 * patience
	return c
}

type patient struct{ http.RoundTripper }

func (p patient) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("Torpor-Wait", patience.String())
	return p.RoundTripper.RoundTrip(req)
}

func (r testCluster) restart(t *testing.T, name string) {
	t.Helper()
	rig.Check(t, r.Restart(name))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	rig.Check(t, r.Ready(ctx, name))
}

func (r testCluster) registry(t *testing.T) *registry.Registry {
	t.Helper()
	secret, err := os.ReadFile(localcluster.SecretPath(r.Dir()))
	rig.Check(t, err)
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	rig.Check(t, err)
	reg, err := registry.Connect(t.Context(), []string{r.Info().Role(localcluster.RoleRegistry)[0].Addr}, keys, "", nil)
	rig.Check(t, err)
	t.Cleanup(func() { reg.Close() })
	return reg
}

func newActor(t testing.TB, c *client.Client) string {
	t.Helper()
	id := rig.NewName("a")
	rig.CreateActor(t.Context(), t, c, id, "guest")
	return id
}

// send makes a call such as "GET /v1/nodes", which must have that status. Headers are lines such as "Torpor-Durable: true".
func send(t testing.TB, status int, c *client.Client, call string, header ...string) *client.Response {
	t.Helper()
	method, path, _ := strings.Cut(call, " ")
	resp, err := c.Do(t.Context(), method, path, rig.Header(header...), nil)
	rig.Check(t, err)
	if resp.Status != status {
		t.Fatalf("%s: got %d, want %d: %.300s", call, resp.Status, status, resp.Body)
	}
	return resp
}

// ask is the call that gives the guest a query.
func ask(id, query string) string { return "POST " + client.ActorPath(id, "?"+query) }

func pause(t *testing.T, c *client.Client, id, drop string) {
	t.Helper()
	send(t, 200, c, "POST /v1/actors/"+id+"/pause?drop="+drop)
}

// hang sends a request that keeps the actor busy. The channel is closed when the request has failed.
func hang(t *testing.T, c *client.Client, id, query string) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		c.Call(t.Context(), id, "POST", "?then=hang&"+query, nil, nil)
	}()
	return ended
}
