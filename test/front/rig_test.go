// Package front attacks the gateway of a real cluster over the network. It needs root, and `make build rootfs`.
//
// Every answer that these tests get is also checked against docs/openapi.yaml.
package front

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = rig.Patience

var poll = rig.Poller{Every: 50 * time.Millisecond, Limit: patience}

func TestMain(m *testing.M) { rig.Main(m, nil) }

// testCluster is a cluster that has the template "probe".
type testCluster struct{ rig.Cluster }

// newCluster returns a cluster that has not been launched. args are more flags for `torpor up`.
func newCluster(nodes int, args ...string) *testCluster {
	args = append([]string{"--node-memory", "2GiB", "--checkpoint-every", "1h", "--lease", "1m"}, args...)
	return &testCluster{rig.Cluster{Options: localcluster.Options{Nodes: nodes, Workers: 8, Args: args}}}
}

func (r *testCluster) addProbe() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c := r.Client(0)
	c.HTTP.Transport = checked{c.HTTP.Transport, nil}
	return rig.CreateProbeTemplate(ctx, c)
}

// startShared starts a cluster for all the tests.
func startShared(nodes int, args ...string) (*testCluster, error) {
	r := newCluster(nodes, args...)
	if err := r.StartShared(); err != nil {
		return nil, err
	}
	return r, r.addProbe()
}

// pair has two nodes, and no test harms it.
var pair = rig.Once(func() (*testCluster, error) { return startShared(2) })

// own starts a cluster for one test.
func own(t *testing.T, nodes int, args ...string) *testCluster {
	t.Helper()
	r := newCluster(nodes, args...)
	r.Start(t)
	rig.Check(t, r.addProbe())
	return r
}

// as returns a client of the ith router. Its requests wait with patience, unless they say otherwise.
func (r *testCluster) as(t *testing.T, i int, token string) *client.Client {
	c := r.Client(i)
	t.Cleanup(c.HTTP.Transport.(*http.Transport).CloseIdleConnections)
	c.Token = token
	c.HTTP.Transport = checked{c.HTTP.Transport, t}
	c.HTTP.Timeout = 2 * patience
	return c
}

func (r *testCluster) admin(t *testing.T) *client.Client { return r.as(t, 0, r.Info().Token) }

func (r *testCluster) token(t *testing.T, scope client.Scope, ttl time.Duration) client.Token {
	t.Helper()
	token, err := r.admin(t).CreateToken(t.Context(), scope, ttl, t.Name())
	rig.Check(t, err)
	return token
}

// actor makes a probe, whose id begins with prefix.
func (r *testCluster) actor(t *testing.T, prefix string) string {
	t.Helper()
	id := rig.NewName(prefix)
	rig.CreateActor(t.Context(), t, r.admin(t), id, "probe")
	return id
}

// send makes a call such as "GET /v1/nodes". Headers are lines such as "Torpor-Wait: 1s".
func send(t *testing.T, c *client.Client, call, body string, header ...string) *client.Response {
	t.Helper()
	method, path, _ := strings.Cut(call, " ")
	resp, err := c.Do(t.Context(), method, path, rig.Header(header...), bytes.NewReader([]byte(body)))
	rig.Check(t, err)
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
	poll.Eventually(t, func() error {
		if got := outcome(send(t, c, call, "", header...)); got != want {
			return fmt.Errorf("%s: got %s, want %s", call, got, want)
		}
		return nil
	})
}
