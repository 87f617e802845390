// Package monitor tests what docs/monitoring.md describes, on a real cluster of two nodes. It needs
// root, and `make build test-tools`. The tests take turns, and all but the last leave the cluster in good health.
package monitor

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/cluster"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/trust"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = 4 * time.Minute

var (
	program, _ = filepath.Abs("../../bin/torpor")
	scratch    string
	shared     rig
	collector  = new(receiver)
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) (err error) {
	if scratch, err = os.MkdirTemp("", "torpor-monitor-"); err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	build := exec.Command("go", "build", "-o", filepath.Join(scratch, "guest"), "./testdata/guest")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	if err := build.Run(); err != nil {
		return err
	}
	server := httptest.NewServer(collector)
	defer server.Close()
	shared, err = launch([]string{"--hurry"}, "OTEL_EXPORTER_OTLP_ENDPOINT="+server.URL, "OTEL_EXPORTER_OTLP_HEADERS=key="+collectorKey, "OTEL_BSP_SCHEDULE_DELAY=50")
	if err != nil {
		return err
	}
	if m.Run() != 0 {
		for _, p := range shared.Info().Role(cluster.RoleNode) {
			log, _ := os.ReadFile(p.Log())
			err = errors.Join(err, fmt.Errorf("--- the end of %s\n%s", p.Log(), log[max(0, len(log)-3000):]))
		}
	}
	return errors.Join(err, shared.Stop())
}

// rig is a cluster that has the template "guest".
type rig struct{ *cluster.Running }

func launch(args []string, env ...string) (rig, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	guest, err := os.ReadFile(filepath.Join(scratch, "guest"))
	if err != nil {
		return rig{}, err
	}
	var tree bytes.Buffer // writes to it cannot fail
	w := tar.NewWriter(&tree)
	w.WriteHeader(&tar.Header{Name: "guest", Mode: 0o755, Size: int64(len(guest))})
	w.Write(guest)
	w.Close()
	r, err := cluster.Launch(ctx, cluster.Options{Program: program, Dir: filepath.Join(scratch, newName()), Nodes: 2, Workers: 4, Env: env,
		Args: append(args, "--node-memory", "2GiB", "--checkpoint-every", "1h", "--lease", "1m")})
	if err != nil {
		return rig{}, err
	}
	if _, err := r.Client(0).CreateTemplate(ctx, "guest", client.Spec{Command: []string{"/guest"}}, &tree); err != nil {
		return rig{}, errors.Join(err, r.Stop())
	}
	return rig{r}, nil
}

// router returns an admin's client of the ith, whose requests wait with patience.
func (r rig) router(t testing.TB, i int) *client.Client {
	c := r.Client(i)
	t.Cleanup(c.HTTP.Transport.(*http.Transport).CloseIdleConnections)
	c.HTTP.Transport, c.HTTP.Timeout = patient{c.HTTP.Transport}, 2*patience
	return c
}

type patient struct{ http.RoundTripper }

func (p patient) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("Torpor-Wait", patience.String())
	return p.RoundTripper.RoundTrip(req)
}

func (r rig) restart(t *testing.T, name string) {
	t.Helper()
	check(t, r.Restart(name))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	check(t, r.Ready(ctx, name))
}

func (r rig) registry(t *testing.T) *registry.Registry {
	t.Helper()
	secret, err := os.ReadFile(cluster.SecretPath(r.Dir()))
	check(t, err)
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	check(t, err)
	reg, err := registry.Connect(t.Context(), []string{r.Info().Role(cluster.RoleRegistry)[0].Addr}, keys, "", nil)
	check(t, err)
	t.Cleanup(func() { reg.Close() })
	return reg
}

var names atomic.Int64

func newName() string { return fmt.Sprint("a", names.Add(1)) }

func newActor(t testing.TB, c *client.Client) string {
	t.Helper()
	id := newName()
	check(t, c.CreateActor(t.Context(), id, "guest"))
	t.Cleanup(func() { c.DeleteActor(context.Background(), id) }) // the test may have done it
	return id
}

// send makes a call such as "GET /v1/nodes", which must have that status. Headers are lines such as "Torpor-Durable: true".
func send(t testing.TB, status int, c *client.Client, call string, header ...string) *client.Response {
	t.Helper()
	method, path, _ := strings.Cut(call, " ")
	h := http.Header{}
	for _, line := range header {
		name, value, _ := strings.Cut(line, ": ")
		h.Set(name, value)
	}
	resp, err := c.Do(t.Context(), method, path, h, nil)
	if check(t, err); resp.Status != status {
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

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits for something that the system does in its own time.
func eventually(t *testing.T, unmet func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		err := unmet()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
	}
}
