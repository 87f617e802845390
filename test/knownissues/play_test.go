// Package knownissues shows open bugs on real clusters. Each test plays one script of testdata, and has a row in the known issues.
// A fix deletes the test, its script and its row. testdata/rigs/script.py says how to run a script by hand.
package knownissues

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/skip"
)

const (
	// Each limit is about twice what the longest script of its kind takes.
	lightLimit = 4 * time.Minute
	heavyLimit = 12 * time.Minute
	// stopLimit is how long a script that has run out of time may take to stop its cluster.
	stopLimit = 20 * time.Second
)

// play runs a script that is expected to show a bug. Its arguments may follow its name.
func play(t *testing.T, id, script string) {
	t.Helper()
	playWithin(t, id, script, lightLimit)
}

// playHeavy is play for a script that takes over two minutes, or much of the machine.
func playHeavy(t *testing.T, id, script string) {
	t.Helper()
	if os.Getenv("HEAVY_KNOWN_BUGS") == "" {
		knownbug.CannotTell(t, id, "its script is long or large, so only `make test-known-bugs` runs it")
	}
	playWithin(t, id, script, heavyLimit)
}

func playWithin(t *testing.T, id, script string, limit time.Duration) {
	t.Helper()
	if os.Geteuid() != 0 {
		skip.Loudly(t, "it needs root")
	}
	if deadline, ok := t.Deadline(); ok {
		limit = min(limit, time.Until(deadline)-2*time.Minute) // Past its deadline, the whole program would panic.
	}
	ctx := rig.Context(t, limit)
	output, err := run(ctx, t, strings.Fields("test/knownissues/testdata/"+script)...)
	t.Logf("%s", output)
	switch verdict, saw := verdictOf(output); {
	case verdict == "HOLDS":
		knownbug.Expect(t, id, nil)
	case verdict == "BUG":
		knownbug.Expect(t, id, errors.New(saw))
	case verdict == "UNABLE":
		knownbug.CannotTell(t, id, "its script could not set the scene: "+saw)
	case ctx.Err() != nil:
		knownbug.CannotTell(t, id, "its script ran out of time")
	case wasKilled(err):
		knownbug.CannotTell(t, id, "its script was killed, as happens when RAM runs out")
	default:
		t.Fatalf("%s ended with no verdict: %v", script, err)
	}
}

// expectFixed runs the script of a bug that has been fixed.
func expectFixed(t *testing.T, script string) {
	t.Helper()
	if os.Geteuid() != 0 {
		skip.Loudly(t, "it needs root")
	}
	output, err := run(rig.Context(t, lightLimit), t, filepath.Join("test/knownissues/testdata", script))
	switch verdict, saw := verdictOf(output); verdict {
	case "HOLDS":
	case "UNABLE":
		skip.Loudly(t, "its script could not set the scene: "+saw)
	default:
		t.Errorf("%s: %v: %s", script, err, output)
	}
}

func wasKilled(err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
}

// verdictOf returns the verdict on a script's last line, and what the script saw. Both are empty if there is no verdict.
func verdictOf(output string) (verdict, saw string) {
	output = strings.TrimSpace(output)
	verdict, saw, _ = strings.Cut(output[strings.LastIndex(output, "\n")+1:], ":")
	if !slices.Contains([]string{"HOLDS", "BUG", "UNABLE"}, verdict) {
		return "", ""
	}
	return verdict, strings.TrimSpace(saw)
}

// joinScript joins a cgroup through the files in JOIN, and then becomes Python.
const joinScript = `for file in $JOIN; do echo 0 >"$file"; done; exec python3 -B "$@"`

// run runs Python with a cgroup and a temporary folder of its own, and then removes both with all that is left in them.
// A script makes its own namespaces, so its mounts end with its processes.
func run(ctx context.Context, t *testing.T, args ...string) (string, error) {
	temp, err := os.MkdirTemp("", "") // The name is short, because the length of a socket's path is limited.
	rig.Check(t, err)
	defer func() { rig.Check(t, os.RemoveAll(temp)) }()
	own, err := cgroup.Own()
	rig.Check(t, err)
	group := own.Child("known-issue-" + filepath.Base(temp))
	rig.Check(t, errors.Join(own.Delegate(), group.Make()))
	defer func() {
		if err := group.Remove(); err != nil {
			t.Log(err) // A swamped machine is slow to end processes. The queue tries again.
		}
	}()

	cmd := exec.CommandContext(ctx, "sh", append([]string{"-ec", joinScript, "sh"}, args...)...)
	cmd.Dir = rig.Root
	cmd.Env = append(os.Environ(), "TMPDIR="+temp, "JOIN="+strings.Join(group.JoinFiles(), " "))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopLimit
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestOnlyAScriptWithAMistakeGivesNoVerdict(t *testing.T) {
	t.Setenv("PYTHONPATH", "test/knownissues/testdata")
	for result, want := range map[string]string{
		`(True, "kept")`:          "HOLDS",
		`(False, "two\nlines")`:   "BUG",
		`need(False, "too slow")`: "UNABLE",
		`misspelt()`:              "",
		`__import__("misspelt")`:  "",
		`(`:                       "",
	} {
		script := filepath.Join(t.TempDir(), "case.py")
		rig.Check(t, os.WriteFile(script, []byte("from rigs.script import main, need\nmain(lambda: "+result+")\n"), 0o600))
		output, err := run(t.Context(), t, script)
		if got, _ := verdictOf(output); got != want {
			t.Errorf("%s: the verdict is %q, want %q: %v\n%s", result, got, want, err, output)
		}
	}
}
