package agent

import (
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// On Linux, the end of a terminal's shell sends SIGHUP to the program in the foreground. E2B's pty.kill counts on that.
func TestKillingATerminalEndsItsForegroundProgram(t *testing.T) {
	if knownbug.Open(t, "NEW-343") {
		return
	}
	b := newBox(t)
	shell := b.start(agent.Command{Config: agent.Config{Cmd: "bash", Args: []string{"-i"}}, Terminal: &agent.Size{Cols: 80, Rows: 24}})
	_, err := shell.Write([]byte("sleep 1000\n"))
	rig.Check(t, err)
	b.sh(`until pgrep -x sleep; do :; done`)
	rig.Check(t, shell.Signal(syscall.SIGKILL))
	_, err = shell.Wait(io.Discard, io.Discard)
	rig.Check(t, err)
	if left := b.sh(`sleep 5; pgrep -ax sleep; true`); strings.Contains(left, "sleep") {
		t.Errorf("the terminal has ended, and its program runs on: %s", left)
	}
}
