// Package e2b drives a cluster with E2B's own SDK, unmodified. The tests are in the .mjs files.
// It needs root, and `make build rootfs base e2b-sdk`.
package e2b

import (
	"bytes"
	"context"
	"crypto/rand"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/cluster"
)

// patience only catches a hang.
const patience = 30 * time.Minute

func TestSDK(t *testing.T) {
	dir, err := os.MkdirTemp("", "torpor-e2b-") // the paths of sockets are limited
	check(t, err)
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	program, _ := filepath.Abs("../../bin/torpor")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// The lease outlasts a stall of the machine, and no checkpoint is made unasked, so a test knows what a crash loses.
	c, err := cluster.Launch(ctx, cluster.Options{Program: program, Dir: dir, Nodes: 3, Workers: 6,
		Args: []string{"--lease", "1m", "--checkpoint-every", "1h", "--node-memory", "3GiB"}})
	check(t, err)
	t.Cleanup(func() { check(t, c.Stop()) })
	restart := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := r.URL.Path[1:]
		err := c.Restart(name)
		if err == nil {
			err = c.Ready(ctx, name)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}))
	defer restart.Close()

	info, canary := c.Info(), rand.Text()
	env := append(os.Environ(), "E2B_API_URL="+info.Routers[0], "E2B_SANDBOX_URL="+info.Routers[0], "E2B_API_KEY="+info.Token,
		"TORPOR_URL="+info.Routers[0], "TORPOR_TOKEN="+info.Token,
		"ROUTERS="+strings.Join(info.Routers, " "), "RESTART="+restart.URL, "CANARY="+canary)
	run := func(t *testing.T, program string, args ...string) {
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Env = env
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", cmd, err, out)
		} else {
			t.Logf("%s", out)
		}
	}
	var building sync.WaitGroup
	building.Go(func() { run(t, program, "template", "create", "offline", "--base", "--warm", "--memory", "2GiB") })
	building.Go(func() {
		run(t, program, "template", "create", "brief", "--rootfs", "../../build/rootfs.tar", "--agent", "--max-busy", "12s")
	})
	if building.Wait(); t.Failed() {
		return
	}

	node, _ := filepath.Abs("../../build/node")
	t.Run("unharmed", func(t *testing.T) {
		for _, name := range []string{"sandboxes", "inside", "sleep", "reboot"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(t, node, name+".test.mjs")
			})
		}
		t.Run("example", func(t *testing.T) {
			t.Parallel()
			run(t, node, "--import", "./patient.mjs", beside(t, "../../examples/workspace/workspace.ts"), "offline")
		})
	})
	t.Run("faults", func(t *testing.T) { run(t, node, "faults.test.mjs") })
	t.Run("secrets", func(t *testing.T) { nowhereIn(t, info, canary) })
}

// beside copies a program to where it finds the SDK that the tests use.
func beside(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	check(t, err)
	modules, _ := filepath.Abs("node_modules")
	dir := t.TempDir()
	check(t, os.Symlink(modules, filepath.Join(dir, "node_modules")))
	check(t, os.WriteFile(filepath.Join(dir, "main.mts"), text, 0o600))
	return filepath.Join(dir, "main.mts")
}

// nowhereIn checks that a sandbox's environment variable is in no log, and in no file of the registry.
func nowhereIn(t *testing.T, info cluster.Info, secret string) {
	var paths []string
	for _, p := range info.Processes {
		paths = append(paths, p.Log())
	}
	check(t, filepath.WalkDir(info.Role(cluster.RoleRegistry)[0].Dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	for _, path := range paths {
		if text, _ := os.ReadFile(path); bytes.Contains(text, []byte(secret)) { // it may be gone by now
			t.Errorf("%s holds the secret", path)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
