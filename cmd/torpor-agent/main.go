// Torpor-agent is the first process of a guest whose template was made with --agent. See docs/agent.md.
//
//	torpor-agent serve USER [COMMAND...]   serves, and runs COMMAND as USER, which is UID:GID, UID:GID:only or empty
//	torpor-agent pack SRC                  writes a file or a folder to stdout, for `torpor actor cp`
//	torpor-agent unpack SRC DST            reads one from stdin
//	torpor-agent connect HOST:PORT         joins stdin and stdout to a connection, for `torpor actor forward`
//	torpor-agent step                      carries out a step of `torpor template build`
//	torpor-agent view MODE:PATH...         holds the read-only mounts of such a step
//	torpor-agent start                     runs the start command of a template that E2B's SDK has built
package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/agent/tree"
)

func main() {
	err := errors.New("this program runs inside an actor: see `torpor template create --agent`")
	args := os.Args[1:]
	switch {
	case len(args) >= 2 && args[0] == "serve":
		err = serve(args[1], args[2:])
	case len(args) == 2 && args[0] == "pack":
		widen(os.Stdout)
		out := bufio.NewWriterSize(os.Stdout, copyBuffer)
		err = cmp.Or(tree.Pack(out, args[1], tree.Whole), out.Flush())
	case len(args) == 2 && args[0] == "tunnel":
		widen(os.Stdin)
		widen(os.Stdout)
		err = tunnel(args[1])
	case len(args) == 1 && args[0] == "start":
		err = step.ServeStart()
	case len(args) == 1 && args[0] == "step":
		widen(os.Stdin)
		widen(os.Stdout)
		out := bufio.NewWriterSize(os.Stdout, copyBuffer)
		err = cmp.Or(step.Serve(os.Stdin, out), out.Flush())
	case len(args) >= 2 && args[0] == "view":
		err = step.ServeView(args[1:])
	case len(args) == 3 && args[0] == "unpack":
		widen(os.Stdin)
		if err = tree.UnpackInActor(bufio.NewReaderSize(os.Stdin, copyBuffer), args[1], args[2]); err == nil {
			_, err = io.Copy(io.Discard, os.Stdin)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// copyBuffer is how much of a copy is read or written at a time. A system call is dear in a sandbox.
const copyBuffer = 256 << 10

// widen has a pipe hold all of one request of a copy, so that its two ends need not take turns.
func widen(pipe *os.File) {
	_, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, 1<<20) // A narrow pipe is only slower.
}

func serve(user string, command []string) error {
	// Every heap page that garbage has touched must be saved, and every thread restored. So keep the heap small and the threads
	// few.
	debug.SetGCPercent(50)
	runtime.GOMAXPROCS(1)
	// If this process ended, the actor would be rolled back, so a careless `pkill` must not end it. The signals are caught rather
	// than ignored, because children would inherit the ignoring. The sentry drops SIGKILL and the stop signals (patch 0050-limits).
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGCHLD)

	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: protocol.Port})
	if err != nil {
		return err
	}
	if err := agent.MountCgroups(); err != nil {
		fmt.Fprintln(os.Stderr, "torpor: the cgroups could not be mounted:", err) // Only containers need them.
	}
	workdir, _ := os.Getwd()
	if workdir == "/" && !strings.Contains(os.Getenv(protocol.Stated), "PWD") {
		workdir = ""
	}
	failed := make(chan error)
	if len(command) > 0 {
		go func() {
			status, err := agent.RunCommand(user, command)
			if err == nil {
				os.Exit(status)
			}
			failed <- err
		}()
	}
	server := agent.New(user, workdir)
	server.KeepDefaults(protocol.DefaultsFile)
	server.KeepOutput(protocol.OutputFolder)
	go func() { failed <- http.Serve(fromNode{listener}, server) }()
	return <-failed
}

// fromNode is a listener that accepts only the node's connections. The agent would run a command as root for anyone, so the
// guest's own processes must not reach it.
type fromNode struct{ *net.TCPListener }

// nodeIP is the node's address on the guest's network. It repeats HostIP, whose package would bring in a whole TCP/IP stack.
var nodeIP = net.IPv4(169, 254, 7, 1)

func (l fromNode) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if conn.RemoteAddr().(*net.TCPAddr).IP.Equal(nodeIP) {
			_ = conn.SetKeepAlive(false)
			return conn, nil
		}
		conn.Close()
	}
}
