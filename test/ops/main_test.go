// Package ops tests what an operator uses: `torpor doctor`, the systemd units, drains and readiness.
// It needs root, and `make build`. Rolling restarts under load are in test/faults.
package ops

import (
	"context"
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
)

var (
	bin, _  = filepath.Abs("../../bin")
	program = filepath.Join(bin, "torpor")
)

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

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patient returns a context that ends only if the test hangs.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// run returns a command's standard output. The error has what it wrote to standard error.
func run(t *testing.T, env []string, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(patient(t), args[0], args[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), &stderr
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
