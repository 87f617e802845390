package e2b

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/strict"
)

// openBugs marks the cases that are expected to fail. A fix deletes its lines.
var openBugs = map[string]string{}

// TestHardCases runs each case of hard-cases.mjs as a subtest.
func TestHardCases(t *testing.T) {
	ctx := rig.Context(t, patience)
	c := &rig.Cluster{StartLimit: patience, Options: localcluster.Options{
		Nodes:   3,
		Workers: 6,
		Args:    []string{"--lease", "1m", "--checkpoint-every", "1h", "--node-memory", "3GiB"},
	}}
	c.Start(t)
	restart := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.Restart(r.URL.Path[1:]) != nil || c.Ready(ctx, r.URL.Path[1:]) != nil {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(restart.Close)

	info := c.Info()
	env := append(os.Environ(), "E2B_API_URL="+info.Routers[0], "E2B_SANDBOX_URL="+info.Routers[0], "E2B_API_KEY="+info.Token,
		"ROUTERS="+strings.Join(info.Routers, " "), "RESTART="+restart.URL)
	run := func(name string, args ...string) error {
		cmd := exec.CommandContext(ctx, name, args...)
		cmd.Env = append(env, rig.ClientEnv(info)...)
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w\n%s", err, out)
		}
		return nil
	}
	rig.Check(t, run(rig.Program, "template", "create", "offline", "--base", "--warm", "--memory", "2GiB"))
	runCase := func(t *testing.T, name string) {
		err := run("../../build/node", "hard-cases.mjs", name)
		if id := openBugs[name]; id != "" {
			knownbug.Expect(t, id, err)
		} else {
			rig.Check(t, err)
		}
	}

	// These have the cluster to themselves.
	for _, name := range []string{"crash-under-a-download", "many-commands-and-a-move", "stdin-and-a-pause"} {
		t.Run(name, func(t *testing.T) { runCase(t, name) })
	}
	if strict.On() { // A node that is slow to refuse leaves its router to answer `unconfirmed`.
		t.Run("calls-in-a-queue", func(t *testing.T) { runCase(t, "calls-in-a-queue") })
	}
	for _, name := range []string{
		"handle-after-a-long-sleep", "resume-during-a-save", "alarm-during-a-sleep", "endless-timeout", "connects-at-once",
		"download-and-a-refusal", "download-of-a-growing-file", "download-of-a-replaced-file", "listing-and-a-move",
		"upload-that-fails", "uploads-that-overlap", "streamed-input", "much-streamed-input", "idempotency-key",
		"late-output", "type-of-a-symlink", "dots-after-a-symlink", "path-in-envs", "path-in-a-terminal",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCase(t, name)
		})
	}
}
