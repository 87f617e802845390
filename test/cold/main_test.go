// Package cold has tests of actors that have slept for long, with a real S3 service as their cold tier.
package cold

import (
	_ "embed"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

//go:embed testdata/guest.py
var guest []byte

var poll = rig.Poller{Every: 50 * time.Millisecond, Limit: rig.Patience}

func TestMain(m *testing.M) {
	storetest.SetBucketEnv()
	rig.Main(m, nil)
}

// coldArgs are the flags of a cluster whose actors are cold after a second, and are saved only when a client asks.
func coldArgs(more ...string) []string {
	return append([]string{"--node-memory=1GiB", "--cold-after=1s", "--checkpoint-every=1h", "--hurry"}, more...)
}

func startCluster(t *testing.T, nodes int, args ...string) *rig.Cluster {
	c := rig.Start(t, localcluster.Options{Nodes: nodes, Workers: 1, Args: coldArgs(args...)})
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), c.Client(0), "guest", client.Spec{Disk: 1 << 30}, guest))
	return c
}

func checkStore(c *rig.Cluster) error {
	if out, err := exec.Command(rig.Program, "store", "check", "--dir", c.Dir()).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

type actor struct {
	t     *testing.T
	api   *client.Client
	id    string
	state string // state is the digest of what the actor held at its last pause.
}

func newActor(t *testing.T, c *rig.Cluster) *actor {
	a := &actor{t: t, api: c.Client(0).Retrying(), id: rig.NewName("a")}
	rig.Check(t, a.api.CreateActor(t.Context(), a.id, "guest"))
	a.change()
	return a
}

func (a *actor) get(path string) string {
	a.t.Helper()
	resp, err := a.api.Call(a.t.Context(), a.id, http.MethodGet, path, rig.Header("Torpor-Wait: 3m"), nil)
	rig.Check(a.t, err)
	rig.Check(a.t, resp.Err())
	return string(resp.Body)
}

func (a *actor) pauseThrough(api *client.Client) error {
	resp, err := api.Do(a.t.Context(), http.MethodPost, "/v1/actors/"+a.id+"/pause", rig.Header("Torpor-Wait: 3m"), nil)
	if err != nil {
		return err
	}
	return resp.Err()
}

// change has the actor rewrite a third of its data, and pauses it.
func (a *actor) change() {
	a.t.Helper()
	a.state = a.get("/change")
	rig.Check(a.t, a.pauseThrough(a.api))
}

// expectWhole wakes the actor, checks all its data, and pauses it.
func (a *actor) expectWhole() {
	a.t.Helper()
	rig.Equal(a.t, "the data of "+a.id, a.get("/"), a.state)
	rig.Check(a.t, a.pauseThrough(a.api))
}

func (a *actor) status() client.Actor {
	a.t.Helper()
	status, err := a.api.Actor(a.t.Context(), a.id)
	rig.Check(a.t, err)
	return status
}

func (a *actor) awaitBucket() {
	a.t.Helper()
	poll.Eventually(a.t, func() error {
		if used := a.status().Usage; used.Cold != used.Stored {
			return errors.New("the actor is not in the bucket")
		}
		return nil
	})
}
