// Package clients tests the clients in Go, Python and TypeScript, and `torpor mcp`, on a real cluster.
// It needs root, and `make build rootfs test-tools`.
package clients

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var poll = rig.Poller{Every: 20 * time.Millisecond, Limit: rig.Patience}

// cluster serves all the tests. Its lease outlasts a stall of the machine, and only a pause or a sleep saves an actor.
var cluster = &rig.Cluster{Options: localcluster.Options{
	Nodes:   2,
	Workers: 16,
	Args:    []string{"--lease", "1m", "--checkpoint-every", "1h", "--node-memory", "3GiB"},
}}

// template has the guest agent, beside test/testdata/probe.py. It takes the place of the ready one, which is much larger.
const template = "base"

func TestMain(m *testing.M) {
	rig.Main(m, func() error {
		if err := cluster.StartShared(); err != nil {
			return err
		}
		return makeTemplate(cluster)
	})
}

func makeTemplate(c *rig.Cluster) error {
	probe, err := os.ReadFile(filepath.Join(rig.Root, "test", "testdata", "probe.py"))
	if err != nil {
		return err
	}
	err = torpor(c, "template", "create", template, "--rootfs", rig.PythonRootfs, "--agent", "--warm", "--", "python3", "-c", string(probe))
	if err != nil {
		return err
	}
	return torpor(c, "template", "share", template)
}

// torpor runs a command as a cluster's admin.
func torpor(c *rig.Cluster, args ...string) error {
	cmd := exec.Command(rig.Program, args...)
	cmd.Env = append(os.Environ(), rig.ClientEnv(c.Info())...)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("torpor %s %s: %w\n%s", args[0], args[1], err, out)
	}
	return nil
}

// admin returns a client that has seen nothing, and so expects no count of rollbacks.
func admin() *client.Client { return cluster.Client(0).Retrying(cluster.Info().Routers[1:]...) }

// newID returns an id, and deletes the actors whose ids begin with it when the test ends.
func newID(t testing.TB) string {
	id := rig.NewName("box")
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), rig.Patience)
		defer cancel()
		actors, _, err := admin().ActorsWithPrefix(ctx, id, "", 1000)
		rig.Check(t, err)
		for _, a := range actors {
			rig.Check(t, admin().DeleteActor(ctx, a.ID))
		}
	})
	return id
}

// stayAwake is a path of the probe that keeps it from sleeping, and so from being saved.
const stayAwake = "/log?header=Torpor-Keep-Awake:1h"

// crash has an actor's guest exit, and returns once that has been counted as a rollback.
func crash(t *testing.T, id string) {
	t.Helper()
	ctx := rig.Context(t, rig.Patience)
	before, err := admin().Actor(ctx, id)
	rig.Check(t, err)
	_, err = admin().Call(ctx, id, http.MethodPost, "/crash?crash=exit", nil, nil)
	rig.Check(t, err)
	poll.Eventually(t, func() error {
		if now, err := admin().Actor(ctx, id); err != nil || now.Rollbacks == before.Rollbacks {
			return fmt.Errorf("the crash has not been counted: %v", err)
		}
		return nil
	})
}

// mentions fails the test unless a text has each of some words.
func mentions(t testing.TB, what, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("%s is %.500q, which lacks %q", what, text, word)
		}
	}
}
