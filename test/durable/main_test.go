// Package durable has tests of what a guest's work comes to when no request asks for it to be saved:
// what it syncs, what it does while it is idle, and the timers that it has when it is put to sleep.
package durable

import (
	"context"
	_ "embed"
	"errors"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var (
	//go:embed testdata/guest.py
	guest []byte
	//go:embed testdata/watcher.py
	watcher []byte
	//go:embed testdata/throttle.py
	throttle []byte
)

const durably = "Torpor-Durable: true"

var poll = rig.Poller{Every: 10 * time.Millisecond, Limit: rig.Patience}

func TestMain(m *testing.M) { rig.Main(m, nil) }

// options are those of one node that saves a running actor only when something asks for that.
func options(workers int) localcluster.Options {
	return localcluster.Options{Nodes: 1, Workers: workers, Args: []string{"--node-memory=3GiB", "--checkpoint-every=1h"}}
}

// shared is a cluster that no test harms. Its templates "guest" and "careless" differ only in IgnoreSync.
var shared = rig.Once(func() (*rig.Cluster, error) {
	c := &rig.Cluster{Options: options(16)}
	if err := c.StartShared(); err != nil {
		return nil, err
	}
	ctx := context.Background()
	return c, errors.Join(
		rig.CreatePythonTemplate(ctx, c.Client(0), "guest", client.Spec{Disk: 1 << 30}, guest),
		rig.CreatePythonTemplate(ctx, c.Client(0), "careless", client.Spec{Disk: 1 << 30, IgnoreSync: true}, guest))
})

// ownCluster starts a cluster for one test. Its template "guest" runs script.
func ownCluster(t *testing.T, workers int, script []byte) *rig.Cluster {
	c := rig.Start(t, options(workers))
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), c.Client(0), "guest", client.Spec{Disk: 1 << 30}, script))
	return c
}

// crash kills the cluster's node, and returns once it serves again.
func crash(t *testing.T, c *rig.Cluster) {
	rig.Check(t, c.Restart("node-1"))
	rig.Check(t, c.Ready(t.Context(), "node-1"))
}

type actor struct {
	t   *testing.T
	api *client.Client
	id  string
}

func newActor(t *testing.T, c *rig.Cluster, template string) actor {
	a := actor{t, c.Client(0).Retrying(), rig.NewName("a")}
	rig.CreateActor(t.Context(), t, a.api, a.id, template)
	return a
}

func (a actor) get(path string, headers ...string) *client.Response {
	a.t.Helper()
	resp, err := a.api.Call(a.t.Context(), a.id, http.MethodGet, path, rig.Header(append(headers, "Torpor-Wait: 2m")...), nil)
	rig.Check(a.t, err)
	rig.Check(a.t, resp.Err())
	return resp
}

func (a actor) status() client.Actor {
	a.t.Helper()
	status, err := a.api.Actor(a.t.Context(), a.id)
	rig.Check(a.t, err)
	return status
}

func (a actor) pause() {
	a.t.Helper()
	_, err := a.api.Do(a.t.Context(), http.MethodPost, "/v1/actors/"+a.id+"/pause", rig.Header("Torpor-Wait: 2m"), nil)
	rig.Check(a.t, err)
	rig.Equal(a.t, "the state after a pause", a.status().State, "asleep")
}

func number(t *testing.T, resp *client.Response, header string) uint64 {
	t.Helper()
	n, err := strconv.ParseUint(resp.Header.Get(header), 10, 64)
	rig.Check(t, err)
	return n
}
