// Package ops tests what an operator uses: `torpor doctor`, the systemd units, drains and readiness.
// It needs root, and `make build`. Rolling restarts under load are in test/faults.
package ops

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/test/rig"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = 5 * time.Minute

var bin = filepath.Dir(rig.Program)

// TestMain, given "deny NUMBER COMMAND...", runs the command on a kernel that seems to lack that system call.
func TestMain(m *testing.M) {
	if len(os.Args) < 4 || os.Args[1] != "deny" {
		os.Exit(m.Run())
	}
	call, _ := strconv.Atoi(os.Args[2])
	runtime.LockOSThread()
	err := denySyscall(uint32(call))
	if err == nil {
		err = unix.Exec(os.Args[3], os.Args[3:], os.Environ())
	}
	fmt.Println(err)
	os.Exit(2)
}

// run returns a command's standard output. The error has what it wrote to standard error.
func run(t *testing.T, env []string, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(rig.Context(t, patience), args[0], args[1:]...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%q: %w: %s", args, err, &stderr)
	}
	return string(out), err
}

// apart runs a script in a mount namespace of its own.
func apart(t *testing.T, env []string, script string) (string, error) {
	return run(t, env, "unshare", "--mount", "--propagation", "private", "sh", "-ec", script)
}
