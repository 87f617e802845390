package agent

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/rig"
)

// On Linux, no process can kill or stop the pid 1 of its own namespace.
func TestSignalsFromInsideSpareTheGuestAgent(t *testing.T) {
	for name, script := range map[string]string{"kill": "sudo pkill -9 agent", "stop": "sudo pkill -STOP agent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBox(t)
			b.sh("echo work > note")
			ctx, cancel := context.WithTimeout(b.ctx, 30*time.Second)
			defer cancel()
			_, err := b.Run(ctx, bash(script+"; sleep 1"), nil, io.Discard, io.Discard)
			if rollbacks := b.status().Rollbacks; err != nil || rollbacks != 0 {
				t.Errorf("%s: %v, and the actor has %d rollbacks", script, err, rollbacks)
			}
		})
	}
}

// The protection is saved with the guest, and covers the signals that a terminal would stop a process with.
func TestSignalsSpareTheGuestAgentAfterAMove(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, node := range []string{"node-1", "node-2"} {
		b.insist("/pause")
		b.insist("/resume?node=" + node)
		script := `for s in KILL STOP TSTP TTIN TTOU TERM USR1; do sudo kill -s $s 1 || exit; done; echo alive`
		rig.Equal(t, "the answer on "+node, b.sh(script), "alive")
	}
	rig.Equal(t, "rollbacks", b.status().Rollbacks, 0)
}

func TestCopyingOutLeavesADeviceInPlace(t *testing.T) {
	b := newBox(t)
	null := filepath.Join(t.TempDir(), "null") // It stands in for /dev/null.
	rig.Check(t, syscall.Mknod(null, syscall.S_IFCHR|0o666, 1<<8|3))
	out, status := outcome(t, torpor(t, "actor", "cp", b.Actor+":/etc/passwd", null))
	if info, err := os.Lstat(null); err != nil || info.Mode()&os.ModeCharDevice == 0 {
		t.Errorf("status %d, %q, and the device is now %v", status, out, info.Mode())
	}
}

func TestCopyingOutKeepsAPrivateFilePrivate(t *testing.T) {
	b := newBox(t)
	private := filepath.Join(t.TempDir(), "private")
	rig.Check(t, os.WriteFile(private, nil, 0o600))
	succeeds(t, "actor", "cp", b.Actor+":/etc/passwd", private)
	if info, err := os.Stat(private); err != nil || info.Mode() != 0o600 {
		t.Errorf("the file had the mode 0600, and now has %v", info.Mode())
	}
}

func TestCopyingToATildeMeansTheHome(t *testing.T) {
	b := newBox(t)
	note := filepath.Join(t.TempDir(), "note")
	rig.Check(t, os.WriteFile(note, nil, 0o644))
	succeeds(t, "actor", "cp", note, b.Actor+":~")
	if got := b.sh("ls"); got != "note" {
		t.Errorf("the home has %q", got)
	}
}

func TestCopyingAFileOfProcGivesItsContents(t *testing.T) {
	b := newBox(t)
	to := filepath.Join(t.TempDir(), "cpuinfo")
	out, status := outcome(t, torpor(t, "actor", "cp", b.Actor+":/proc/cpuinfo", to))
	if got, _ := os.ReadFile(to); status == 0 && len(got) == 0 {
		t.Errorf("%q, and the copy is empty", out)
	}
}

func TestArgumentsThatAreNotUTF8AreKeptOrRefused(t *testing.T) {
	b := newBox(t)
	if out, status := outcome(t, torpor(t, "actor", "exec", b.Actor, "--", "printf", "%s", "caf\xe9")); status == 0 && out != "caf\xe9" {
		t.Errorf("the command got %+q", out)
	}
}

func TestATerminalsInputEndsAfterHalfALine(t *testing.T) {
	b := newBox(t)
	cmd := torpor(t, "actor", "exec", b.Actor, "--tty", "--timeout", "30s", "--", "cat")
	cmd.Stdin = strings.NewReader("no end of line")
	if out, status := outcome(t, cmd); status != 0 {
		t.Errorf("status %d: %s", status, out)
	}
}

func TestExecWarnsOfARollbackSinceTheLastCommand(t *testing.T) {
	b := newBox(t)
	b.insist("/resume?node=node-2")
	succeeds(t, "actor", "exec", b.Actor, "--", "touch", "note")
	rig.Check(t, running.Restart("node-2"))
	rig.Check(t, running.Ready(b.ctx, "node-2"))
	b.API = running.Client(0)
	if !poll.Until(func() bool { return b.status().Rollbacks == 1 }) {
		t.Fatal("the actor was not rolled back")
	}
	if out, status := outcome(t, torpor(t, "actor", "exec", b.Actor, "--", "ls")); !strings.Contains(out, "rolled back") {
		t.Errorf("the file is gone, and exec gave the status %d and said %q", status, out)
	}
}

// The actor is on node-1. The command goes through node-2, which freezes, and TORPOR_ROUTERS names both.
func TestExecGoesRoundARouterThatFreezesInTheMiddle(t *testing.T) {
	b := newBox(t)
	b.insist("/resume?node=node-1")
	routers := running.Info().Routers
	cmd := torpor(t, "actor", "exec", b.Actor, "--wait", "15s", "--", "sh", "-c", "echo begun; sleep 3; echo done")
	cmd.Env = append(cmd.Env, "TORPOR_URL="+routers[1], "TORPOR_ROUTERS="+strings.Join(routers, ","))
	var out screen
	cmd.Stdout = &out
	rig.Check(t, cmd.Start())
	out.await(t, "begun")
	rig.Check(t, running.Signal("node-2", syscall.SIGSTOP))
	defer running.Signal("node-2", syscall.SIGCONT)
	defer time.AfterFunc(50*time.Second, func() { cmd.Process.Kill() }).Stop()
	if err := cmd.Wait(); err != nil {
		t.Errorf("after 50 s the command had printed %q, and exec had not ended: %v", &out, err)
	}
}
