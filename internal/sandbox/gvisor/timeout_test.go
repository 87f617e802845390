package gvisor

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// startCommand has the guest agent run a script, and returns its stream.
func (g *guest) startCommand(script, timeoutMs string) io.ReadCloser {
	t := g.rig.t
	start, err := json.Marshal(protocol.Start{Process: protocol.Config{Cmd: "bash", Args: []string{"-c", script}, Cwd: "/"}})
	check(t, err)
	req, err := http.NewRequest(http.MethodPost, "http://agent/process.Process/Start", bytes.NewReader(protocol.AppendFrame(nil, 0, start)))
	check(t, err)
	req.Header.Set("Content-Type", protocol.StreamType)
	req.Header.Set(protocol.HeaderTimeout, timeoutMs)
	req.SetBasicAuth("root", "")
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return g.network.Dial(ctx, protocol.Port) }
	resp, err := (&http.Client{Transport: &http.Transport{DialContext: dial}, Timeout: 2 * patience}).Do(req)
	check(t, err)
	return resp.Body
}

func startAgent(t *testing.T, r *rig) *guest {
	build := exec.Command("go", "build", "-o", filepath.Join(r.dir, "root/agent"), "../../../cmd/torpor-agent")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	build.Stderr = os.Stderr
	check(t, build.Run())
	g := r.startProgram("sh", "agent.sh", noServer)
	eventually(t, "the guest agent listens", func() bool {
		g.wantAlive()
		conn, err := g.network.Dial(t.Context(), protocol.Port)
		return err == nil && conn.Close() == nil
	})
	return g
}

// The guest is stopped until both the timeout and the command's own waits are over, as it is when RAM is short.
func TestACommandDoesNothingAfterATimeoutThatPassedInAStop(t *testing.T) {
	r := newRig(t)
	g := startAgent(t, r)
	defer g.Close()
	const script = `step='read -t 8; : >late-$0'
		timeout 999 bash -c "$step" group <&0 &
		setsid bash -c "$step" session <&0 &
		eval "$step"`
	stream := g.startCommand(script, "2000")
	defer stream.Close()
	time.Sleep(time.Second) // If the command's waits have not begun by then, this shows less.
	check(t, g.Preempt())
	g.save()
	time.Sleep(8 * time.Second)
	g.thaw()
	said, err := io.ReadAll(stream)
	if !bytes.Contains(said, []byte(protocol.DeadlineExceeded)) {
		t.Errorf("the command did not time out: %q, %v", said, err)
	}
	_, err = io.ReadAll(g.startCommand("while grep -qs 'late[-]' /proc/*/cmdline; do sleep 0.01; done", "0"))
	check(t, err)
	if late, _ := filepath.Glob(filepath.Join(r.dir, "root/late-*")); len(late) > 0 {
		t.Errorf("after its timeout, the command made %v", late)
	}
}

// The command dies of a timer of its own as soon as the guest runs again. So the agent cannot tell whose the daemon was.
func TestATimeoutLeavesNoDaemonStopped(t *testing.T) {
	r := newRig(t)
	g := startAgent(t, r)
	defer g.Close()
	const script = `setsid sleep 999 &>/dev/null &
		exec perl -e '($create, $set, $monotonic, $kill) = (222, 223, 1, 9);
			syscall $create, $monotonic, $event = pack("x8 i x52", $kill), $id = pack "i", 0;
			syscall $set, unpack("i", $id), 0, $when = pack("q4", 0, 0, 3, 0), 0;
			sleep'`
	stream := g.startCommand(script, "2000")
	defer stream.Close()
	time.Sleep(time.Second) // If the command's timer has not been set by then, this shows less.
	check(t, g.Preempt())
	time.Sleep(3 * time.Second)
	g.save()
	g.thaw()
	_, err := io.ReadAll(stream)
	check(t, err)
	eventually(t, "no process is stopped", func() bool {
		_, err := io.ReadAll(g.startCommand("cat /proc/[0-9]*/stat >states", "0"))
		check(t, err)
		states, err := os.ReadFile(filepath.Join(r.dir, "root/states"))
		check(t, err)
		return !bytes.Contains(states, []byte(") T "))
	})
}
