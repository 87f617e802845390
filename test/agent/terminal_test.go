package agent

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// On Linux, the end of a terminal's shell sends SIGHUP to the program in the foreground. E2B's pty.kill counts on that.
func TestKillingATerminalEndsItsForegroundProgram(t *testing.T) {
	t.Parallel()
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

// The end of the terminal's session must not cost the output that nobody has read yet.
func TestATerminalKeepsTheOutputOfACommandThatHasEnded(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, lines := range []int{1, 1000, 30000} {
		command := agent.Command{Config: bash(fmt.Sprint("sleep 1000 & seq ", lines, "; exit 3")), Terminal: &agent.Size{Cols: 80, Rows: 24}}
		var got, want strings.Builder
		end, err := b.start(command).Wait(&got, io.Discard)
		rig.Check(t, err)
		for i := range lines {
			fmt.Fprintf(&want, "%d\r\n", i+1)
		}
		if end.ExitCode != 3 || got.String() != want.String() {
			t.Errorf("the command ended with %d and %d bytes, want 3 and %d bytes", end.ExitCode, got.Len(), want.Len())
		}
	}
}
