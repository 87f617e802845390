// Package e2b drives a cluster with E2B's own SDK, unmodified. The tests are in the .mjs files.
// It needs root, and `make build rootfs base e2b-sdk`.
package e2b

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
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

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// patience only catches a hang.
const patience = 30 * time.Minute

func TestSDK(t *testing.T) {
	ctx := rig.Context(t, patience)
	// The server answers with a digest of the header, so that a sandbox can show what was sent without learning it.
	keyed := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "%x", sha256.Sum256([]byte(r.Header.Get("Authorization"))))
	}))
	defer keyed.Close()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	rig.Check(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: keyed.Certificate().Raw}), 0o600))
	// The lease outlasts a stall of the machine, and no checkpoint is made unasked, so a test knows what a crash loses.
	c := &rig.Cluster{StartLimit: patience, Options: localcluster.Options{
		Nodes:   3,
		Workers: 6,
		Args:    []string{"--lease", "1m", "--checkpoint-every", "1h", "--node-memory", "3GiB", "--egress-roots", roots},
	}}
	c.Start(t)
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
		"ROUTERS="+strings.Join(info.Routers, " "), "RESTART="+restart.URL, "CANARY="+canary, "KEYED="+keyed.Listener.Addr().String())
	run := func(t *testing.T, name string, args ...string) {
		cmd := exec.CommandContext(ctx, name, args...)
		cmd.Env = env
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", cmd, err, out)
		} else {
			t.Logf("%s", out)
		}
	}
	var building sync.WaitGroup
	building.Go(func() { run(t, rig.Program, "template", "create", "offline", "--base", "--warm", "--memory", "2GiB") })
	building.Go(func() {
		run(t, rig.Program, "template", "create", "brief", "--rootfs", rig.Rootfs, "--agent", "--max-busy", "12s")
	})
	building.Wait()
	if t.Failed() {
		return
	}

	node, _ := filepath.Abs("../../build/node")
	t.Run("unharmed", func(t *testing.T) {
		for _, name := range []string{"sandboxes", "inside", "sleep", "running", "reboot", "rules", "types"} {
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
	rig.Check(t, err)
	modules, _ := filepath.Abs("node_modules")
	dir := t.TempDir()
	rig.Check(t, os.Symlink(modules, filepath.Join(dir, "node_modules")))
	rig.Check(t, os.WriteFile(filepath.Join(dir, "main.mts"), text, 0o600))
	return filepath.Join(dir, "main.mts")
}

// nowhereIn checks that a sandbox's environment variable is in no log, and in no file of the registry.
func nowhereIn(t *testing.T, info localcluster.Info, secret string) {
	var paths []string
	for _, p := range info.Processes {
		paths = append(paths, p.Log())
	}
	rig.Check(t, filepath.WalkDir(info.Role(localcluster.RoleRegistry)[0].Dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	for _, path := range paths {
		if text, _ := os.ReadFile(path); bytes.Contains(text, []byte(secret)) { // The file may be gone by now.
			t.Errorf("%s holds the secret", path)
		}
	}
}
