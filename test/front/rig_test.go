// Package front attacks the front door of a real cluster over the network. It needs root, and `make build rootfs`.
//
// Every answer that these tests get is also checked against docs/openapi.yaml.
package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/bench/model"
	"github.com/torpor-dev/torpor/internal/cluster"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = 4 * time.Minute

var (
	program, _ = filepath.Abs("../../bin/torpor")
	scratch    string // removed at the end
	shared     []*rig // to stop at the end
	sharedMu   sync.Mutex
)

func TestMain(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "torpor-front-"); err != nil {
		panic(err)
	}
	code := m.Run()
	for _, r := range shared {
		err = errors.Join(err, r.Stop())
	}
	if err := errors.Join(err, os.RemoveAll(scratch)); err != nil {
		fmt.Println(err)
		code = 1
	}
	os.Exit(code)
}

// rig is a cluster that has the template "probe".
type rig struct{ *cluster.Running }

func launchIn(dir string, nodes int, args ...string) (*rig, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	running, err := cluster.Launch(ctx, cluster.Options{Program: program, Dir: dir, Nodes: nodes, Workers: 8,
		Args: append([]string{"--node-memory", "2GiB", "--checkpoint-every", "1h", "--lease", "1m"}, args...)})
	return &rig{running}, err
}

func launch(nodes int, args ...string) (*rig, error) {
	r, err := launchIn(filepath.Join(scratch, newName("c")), nodes, args...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if err := r.addProbe(ctx); err != nil {
		return nil, errors.Join(err, r.Stop())
	}
	return r, nil
}

func (r *rig) addProbe(ctx context.Context) error {
	script, err := os.ReadFile("../testdata/probe.py")
	if err != nil {
		return err
	}
	tree, err := os.Open("../../build/rootfs.tar")
	if err != nil {
		return err
	}
	defer tree.Close()
	c := r.Client(0)
	c.HTTP.Transport = checked{c.HTTP.Transport, nil}
	_, err = c.CreateTemplate(ctx, "probe", client.Spec{Command: []string{"python3", "/guest.py"}}, io.MultiReader(model.TarEntry("guest.py", script), tree))
	return err
}

// share returns a cluster that starts when a test first needs it.
func share(start func() (*rig, error)) func(*testing.T) *rig {
	once := sync.OnceValues(func() (*rig, error) {
		r, err := start()
		if err == nil {
			sharedMu.Lock()
			defer sharedMu.Unlock()
			shared = append(shared, r)
		}
		return r, err
	})
	return func(t *testing.T) *rig {
		t.Helper()
		r, err := once()
		check(t, err)
		return r
	}
}

// pair has two nodes, and no test harms it.
var pair = share(func() (*rig, error) { return launch(2) })

// own starts a cluster for one test.
func own(t *testing.T, nodes int, args ...string) *rig {
	t.Helper()
	r, err := launch(nodes, args...)
	check(t, err)
	t.Cleanup(func() { check(t, errors.Join(r.Stop(), os.RemoveAll(r.Dir()))) })
	return r
}

// as returns a client of the ith router. Its requests wait with patience, unless they say otherwise.
func (r *rig) as(t *testing.T, i int, token string) *client.Client {
	c := r.Client(i)
	t.Cleanup(c.HTTP.Transport.(*http.Transport).CloseIdleConnections)
	c.Token, c.HTTP.Transport, c.HTTP.Timeout = token, checked{c.HTTP.Transport, t}, 2*patience
	return c
}

func (r *rig) admin(t *testing.T) *client.Client { return r.as(t, 0, r.Info().Token) }

func (r *rig) token(t *testing.T, scope client.Scope, ttl time.Duration) client.Token {
	t.Helper()
	token, err := r.admin(t).CreateToken(t.Context(), scope, ttl, t.Name())
	check(t, err)
	return token
}

// actor makes a probe, whose id begins with prefix.
func (r *rig) actor(t *testing.T, prefix string) string {
	t.Helper()
	id, c := newName(prefix), r.admin(t)
	check(t, c.CreateActor(t.Context(), id, "probe"))
	t.Cleanup(func() { c.DeleteActor(context.Background(), id) }) // the test may have done it
	return id
}

// send makes a call such as "GET /v1/nodes". Headers are lines such as "Torpor-Wait: 1s".
func send(t *testing.T, c *client.Client, call, body string, header ...string) *client.Response {
	t.Helper()
	method, path, _ := strings.Cut(call, " ")
	h := http.Header{}
	for _, line := range header {
		name, value, _ := strings.Cut(line, ": ")
		h.Set(name, value)
	}
	resp, err := c.Do(t.Context(), method, path, h, bytes.NewReader([]byte(body)))
	check(t, err)
	return resp
}

// outcome is the status, and then the code if there is one.
func outcome(resp *client.Response) string {
	return strings.TrimSpace(fmt.Sprint(resp.Status, " ", resp.Header.Get("Torpor-Error")))
}

func expect(t *testing.T, want string, c *client.Client, call, body string, header ...string) *client.Response {
	t.Helper()
	resp := send(t, c, call, body, header...)
	if got := outcome(resp); got != want {
		t.Errorf("%s %.100s: got %s, want %s: %.300s", call, body, got, want, resp.Body)
	}
	return resp
}

// until repeats a call until it has an outcome.
func until(t *testing.T, want string, c *client.Client, call string, header ...string) {
	t.Helper()
	eventually(t, func() error {
		if got := outcome(send(t, c, call, "", header...)); got != want {
			return fmt.Errorf("%s: got %s, want %s", call, got, want)
		}
		return nil
	})
}

var names atomic.Int64

func newName(prefix string) string { return fmt.Sprintf("%s-%04d", prefix, names.Add(1)) }

func check(t *testing.T, err error) {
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
