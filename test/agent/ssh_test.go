package agent

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/skip"
)

// serveEcho starts a server on port 7000 of the guest's loopback. It sends back what it gets, and then a last word.
func (b *box) serveEcho() {
	b.sh(`python3 -c '
import os, socket
s = socket.create_server(("127.0.0.1", 7000))
if os.fork(): os._exit(0)
while True:
    c, _ = s.accept()
    while data := c.recv(65536): c.sendall(data)
    c.sendall(b"bye"); c.close()' >/dev/null 2>&1`)
}

func TestSSHNeedsNoServerInTheActor(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("ssh"); err != nil {
		skip.Loudly(t, "this machine has no ssh")
	}
	b := newBox(t)
	b.serveEcho()
	config := filepath.Join(t.TempDir(), "config")
	rig.Check(t, os.WriteFile(config, []byte(succeeds(t, "actor", "ssh-config")), 0o600))
	prints := func(want string, status int, input string, args ...string) {
		t.Helper()
		cmd := exec.CommandContext(b.ctx, args[0], args[1:]...)
		cmd.Env = torpor(t).Env
		cmd.Stdin = strings.NewReader(input)
		if out, got := outcome(t, cmd); !strings.Contains(out, want) || got != status {
			t.Errorf("%q printed %q with the status %d, want %q and %d", args, out, got, want, status)
		}
	}
	host := b.Actor + ".torpor"
	prints("user\n3000000", 7, strings.Repeat("x", 3e6), rig.Program, "actor", "ssh", b.Actor, "--", "id -un; wc -c; exit 7")
	prints("root", 0, "", "ssh", "-F", config, "root@"+host, "id -un")
	prints("early\nlate", 0, "", "ssh", "-F", config, host, "echo early; (sleep 2; echo late) &")
	prints("/dev/pts/", 3, "tty; exit 3\n", "ssh", "-F", config, "-tt", host)
	prints("hello bye", 0, "hello ", "ssh", "-F", config, "-W", "localhost:7000", host)
}

func TestSSHUnderNohupOutlastsItsTerminal(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("ssh"); err != nil {
		skip.Loudly(t, "this machine has no ssh")
	}
	b := newBox(t)
	config := filepath.Join(t.TempDir(), "config")
	rig.Check(t, os.WriteFile(config, []byte(succeeds(t, "actor", "ssh-config")), 0o600))
	job := exec.CommandContext(b.ctx, "nohup", "ssh", "-F", config, b.Actor+".torpor", "echo begun; cat; sleep 1")
	job.Env = torpor(t).Env
	job.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	in, err := job.StdinPipe()
	rig.Check(t, err)
	out, err := job.StdoutPipe()
	rig.Check(t, err)
	rig.Check(t, job.Start())
	_, err = fmt.Fscanf(out, "begun\n")
	rig.Check(t, err)
	rig.Check(t, syscall.Kill(-job.Process.Pid, syscall.SIGHUP))
	in.Close()
	rig.Check(t, job.Wait())
}

// forward runs `torpor actor forward` until the test ends, and returns the function that connects through it to port 7000.
func forward(t *testing.T, id string) (dial func() *net.TCPConn) {
	cmd := torpor(t, "actor", "forward", id, "0:7000")
	said, err := cmd.StderrPipe()
	rig.Check(t, err)
	rig.Check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt)
		_ = cmd.Wait()
	})
	var address string
	_, err = fmt.Fscanf(said, "Forwarding %s", &address)
	rig.Check(t, err)
	return func() *net.TCPConn {
		conn, err := net.Dial("tcp", address)
		rig.Check(t, err)
		t.Cleanup(func() { conn.Close() })
		rig.Check(t, conn.SetDeadline(time.Now().Add(patience)))
		return conn.(*net.TCPConn)
	}
}

func TestAForwardedConnectionPassesOnHowEachHalfEnds(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	dial := forward(t, b.Actor)
	// The server tells each connection what it has read from the one before, and then closes its own half.
	const server = `import os, socket
s = socket.create_server(("127.0.0.1", 7000))
if os.fork(): os._exit(0)
os.setsid()
os.closerange(0, 3)
last = b"nothing"
while True:
    c, _ = s.accept()
    c.sendall(last)
    c.shutdown(socket.SHUT_WR)
    try: last = b"%d bytes" % len(c.makefile("rb").read())
    except ConnectionResetError: last = b"a reset"
    c.close()`
	_, err := b.Run(t.Context(), agent.Config{Cmd: "python3", Args: []string{"-c", server}}, nil, io.Discard, io.Discard)
	rig.Check(t, err)
	hear := func(want string) *net.TCPConn {
		conn := dial()
		got, err := io.ReadAll(conn)
		rig.Check(t, err)
		rig.Equal(t, "what the server had read", string(got), want)
		return conn
	}
	conn := hear("nothing")
	_, err = conn.Write(make([]byte, 60000))
	rig.Check(t, errors.Join(err, conn.Close()))
	conn = hear("60000 bytes")
	rig.Check(t, errors.Join(conn.SetLinger(0), conn.Close()))
	rig.Check(t, hear("a reset").Close())

	// ssh closes its channel as soon as it has sent its last byte.
	ssh := torpor(t, "actor", "ssh", b.Actor, "--", "-N", "-L", "./s:localhost:7000")
	ssh.Dir = t.TempDir()
	rig.Check(t, ssh.Start())
	defer ssh.Wait()
	defer ssh.Process.Signal(os.Interrupt)
	folder, err := os.Open(ssh.Dir) // The whole path may be too long for a socket.
	rig.Check(t, err)
	defer folder.Close()
	var local net.Conn
	rig.Poller{Limit: patience, Every: 50 * time.Millisecond}.Eventually(t, func() (err error) {
		local, err = net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/s", folder.Fd()))
		return err
	})
	rig.Check(t, local.SetDeadline(time.Now().Add(patience)))
	_, err = io.ReadAll(local)
	rig.Check(t, err)
	_, err = local.Write(make([]byte, 5<<20))
	rig.Check(t, errors.Join(err, local.Close()))
	hear("5242880 bytes")
}

// The kernel reports a reset to one call only. Each connection gives the relay's blocked write a chance to take it.
func TestAForwardedConnectionPassesOnAResetToAnEndThatIsSending(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	dial := forward(t, b.Actor)
	// A connection's first byte asks the server to reset it, to send until it ends, or to tell how such a one has ended.
	const server = `import contextlib, os, queue, select, socket, struct, threading, time
s = socket.create_server(("127.0.0.1", 7000))
if os.fork(): os._exit(0)
os.setsid()
os.closerange(0, 3)
ends = queue.Queue()
def serve(c):
    asked = c.recv(1)
    if asked == b"r":
        time.sleep(1)
        c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    elif asked == b"s":
        c.setblocking(False)
        try:
            while not select.select([c], [c], [])[0]:
                with contextlib.suppress(BlockingIOError): c.send(bytes(65536))
            c.recv(1)
            ends.put(b"a clean end")
        except ConnectionResetError: ends.put(b"a reset")
        except OSError as e: ends.put(repr(e).encode())
    else: c.sendall(ends.get())
    c.close()
while True: threading.Thread(target=serve, args=(s.accept()[0],)).start()`
	_, err := b.Run(t.Context(), agent.Config{Cmd: "python3", Args: []string{"-c", server}}, nil, io.Discard, io.Discard)
	rig.Check(t, err)
	ask := func(what string) *net.TCPConn {
		conn := dial()
		_, err := io.WriteString(conn, what)
		rig.Check(t, err)
		return conn
	}
	for range 4 {
		download := ask("s")
		_, err := download.Read(make([]byte, 1))
		rig.Check(t, err)

		upload := ask("r")
		var sendErr error
		for sendErr == nil {
			_, sendErr = upload.Write(make([]byte, 1<<20))
		}
		if !errors.Is(sendErr, syscall.ECONNRESET) { // After a clean end, it is EPIPE.
			t.Errorf("an upload that the server had reset ended with %v, want a reset", sendErr)
		}

		rig.Check(t, errors.Join(download.SetLinger(0), download.Close()))
		got, err := io.ReadAll(ask("t"))
		rig.Check(t, err)
		rig.Equal(t, "what the server had read after its client's reset", string(got), "a reset")
	}
}

func TestAForwardedConnectionOutlastsAMove(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	dial := forward(t, b.Actor)
	if _, err := io.ReadAll(dial()); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a connection to a closed port ended with %v, want a reset", err)
	}

	b.serveEcho()
	conn := dial()
	fmt.Fprint(conn, "before")
	_, err := io.ReadFull(conn, make([]byte, len("before")))
	rig.Check(t, err)
	b.move()
	fmt.Fprint(conn, "after ")
	rig.Check(t, conn.CloseWrite())
	rest, err := io.ReadAll(conn)
	rig.Check(t, err)
	rig.Equal(t, "the rest", string(rest), "after bye")
}
