package agent

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// sleepers lists the arguments of the sleeps that last for a hundred seconds or more.
const sleepers = `echo $(ps ax -o args= | sed -n 's/^sleep \([0-9]\{3\}\)$/\1/p' | sort)`

func (b *box) awaitSleepers(want string) {
	b.t.Helper()
	got := ""
	ended := rig.Poller{Every: 50 * time.Millisecond, Limit: time.Minute}.Until(func() bool {
		got = b.sh(sleepers)
		return got == want
	})
	if !ended {
		b.t.Fatalf("the sleeps are %q, want %q", got, want)
	}
}

func TestACommandThatIsKilledLeavesNoChildren(t *testing.T) {
	t.Parallel()
	// The sleeps are in the command's group, an orphan in another group, a child in another session, and under timeout.
	const script = `sleep 601 & (set -m; sleep 602 &); setsid -w sleep 603 & timeout 900 sleep 604 | cat`
	b := newBox(t)
	b.sh(`setsid -f sleep 900 >/dev/null 2>&1`)
	for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		p := b.start(agent.Command{Config: bash(script)})
		b.awaitSleepers("601 602 603 604 900")
		rig.Check(t, p.Signal(sig))
		_, err := p.Wait(io.Discard, io.Discard)
		rig.Check(t, err)
		b.awaitSleepers("900")
	}
	_, err := b.start(agent.Command{Config: bash(script), Timeout: time.Second}).Wait(io.Discard, io.Discard)
	rig.Equal(t, "the error", codeOf(err), "deadline_exceeded")
	b.awaitSleepers("900")
}

func TestKillingATerminalSparesOnlyNohup(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	shell := b.start(agent.Command{Config: agent.Config{Cmd: "bash", Args: []string{"-i"}}, Terminal: &agent.Size{Cols: 80, Rows: 24}})
	_, err := shell.Write([]byte("sleep 601 & nohup sleep 602 &\n"))
	rig.Check(t, err)
	b.awaitSleepers("601 602")
	rig.Check(t, shell.Signal(syscall.SIGKILL))
	_, err = shell.Wait(io.Discard, io.Discard)
	rig.Check(t, err)
	b.awaitSleepers("602")
}
