// Package promises plays single rounds of the check of the promises, for the open bugs that only it has shown.
package promises

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestACrowdedClusterServesALostMachinesActorsInTime(t *testing.T) {
	rounds := "freeze-node-keeper-and-anchor,cut-off-node-keeper-and-anchor,kill-node-beside-old-keepers"
	knownbug.Expect(t, "KB-51", playCrowded(t, "KB-51", rounds, "log-is-sealed-without-some-copies"))
}

func TestACrowdedClustersHeldActorsNeedNoLeader(t *testing.T) {
	knownbug.Expect(t, "KB-52", playCrowded(t, "KB-52", "freeze-leader-under-held-actors", "held-actors-need-no-leader"))
}

// The round comes after the load and the audit, and its rule judges no case on a swamped machine. So this test has all the processors.
func TestASilentNodesActorsAnswerElsewhereInTime(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), 13*time.Minute)
	defer stop()
	played := check{id: "KB-53", out: t.TempDir(), rounds: "silent-nodes-on-a-calm-machine", rule: "silent-node-is-given-up-early"}
	knownbug.Expect(t, "KB-53", played.run(ctx, t))
}

// onEightCores runs a Python script on the share that each of the check's four parts has of 32 cores.
const onEightCores = `import os, sys
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-8:])
os.execv(sys.executable, [sys.executable, *sys.argv[1:]])`

// playCrowded plays some rounds under the check's load, without the audit that follows them. It returns an error if the rule was broken.
func playCrowded(t *testing.T, id, rounds, rule string) error {
	out := t.TempDir()
	ctx, stop := context.WithTimeout(t.Context(), 6*time.Minute)
	defer stop()
	go func() {
		for wait.Sleep(ctx, time.Second) == nil {
			progress, _ := os.ReadFile(filepath.Join(out, "part-1", "progress.log"))
			if strings.Contains(string(progress), "The load ends.") {
				stop()
			}
		}
	}()
	return check{id: id, out: out, rounds: rounds, rule: rule}.run(ctx, t, "-c", onEightCores)
}

// check is one run of the check, for one bug. Its record goes to the folder out.
type check struct{ id, out, rounds, rule string }

// run plays the rounds until ctx ends. It returns an error if the rule was broken.
func (c check) run(ctx context.Context, t *testing.T, pythonFlags ...string) error {
	if os.Getenv("HEAVY_KNOWN_BUGS") == "" {
		knownbug.CannotTell(t, c.id, "its load is large, so only `make test-known-bugs` runs it")
	}
	args := append(pythonFlags, "test/promises/check/run.py", "--out", c.out, "--rounds", c.rounds, "--only", c.rule)
	cmd := exec.CommandContext(ctx, "python3", args...)
	cmd.Dir = rig.Root
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // The check then stops its cluster, and judges what it has.
	output, _ := cmd.CombinedOutput()
	t.Logf("%s", output)
	verdict := regexp.MustCompile(`(?m)^(held|BROKEN) +` + c.rule + `.*`).FindString(string(output))
	if verdict == "" {
		knownbug.CannotTell(t, c.id, "the rule had no case")
	}
	if strings.HasPrefix(verdict, "BROKEN") {
		return errors.New(verdict)
	}
	return nil
}
