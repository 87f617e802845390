// Package confine runs a node's build in a process of its own.
//
// A build reads what a tenant, its guests and its registries send, partly through libraries that bound nothing.
// In its own process it can run out of memory, spin or panic, and the node loses only that build.
package confine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

const (
	// processName is the first argument of the process, and its Limits are the second.
	processName = "torpor-builder"
	// The process has a socket to its parent. On that it sends packets that begin with askDial or sayOutcome.
	controlFD  = 3
	askDial    = 'd'
	sayOutcome = 'o'
	// LongestOutcome bounds what a Work returns, and so every packet.
	LongestOutcome = 64 << 10
)

// Limits are those of a process. The kernel keeps it to all but Time.
type Limits struct {
	// Memory is how many bytes it may take beyond what it starts with.
	Memory int64
	// File bounds each file that it writes, unless it is zero.
	File int64
	// Time is by the clock, and CPU by the processors.
	Time, CPU time.Duration
}

// Process is one run of the Work that this program has given to Main.
type Process struct {
	Limits
	Input []byte
	// Log gets what the work writes.
	Log io.Writer
	// Dial makes the connections that the work asks for. It may be nil if that asks for none.
	Dial rootfs.Dialer
}

// Run returns the outcome of the work. The process is killed if ctx ends, and ends by itself if this one does.
func (p Process) Run(ctx context.Context) (outcome []byte, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, p.Time, fmt.Errorf("a build may take %v", p.Time))
	defer cancel()
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(fds[1]), "control")
	defer theirs.Close()
	control, err := connOf(fds[0])
	if err != nil {
		return nil, err
	}
	defer control.Close()

	limits, _ := json.Marshal(p.Limits) // They are plain numbers.
	var complaint firstLine
	cmd := exec.CommandContext(ctx, "/proc/self/exe", string(limits))
	cmd.Args[0] = processName
	cmd.Stdout, cmd.Stderr = p.Log, &complaint
	cmd.ExtraFiles = []*os.File{theirs}
	stdin, err := cmd.StdinPipe() // It stays open until Wait, since its end tells the process that this one has gone.
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	theirs.Close()
	_ = json.NewEncoder(stdin).Encode(p.Input) // If this fails, Wait says why.
	outcome = p.serve(ctx, control.(*net.UnixConn))
	control.Close()
	err = cmd.Wait()
	if outcome == nil {
		return nil, cmp.Or(context.Cause(ctx), fmt.Errorf("the builder, which may use %d MiB of memory and %v of a processor, has ended: %v",
			p.Memory>>20, p.CPU, errors.Join(err, errors.New(complaint.String()))))
	}
	return outcome, nil
}

// serve answers the process until it gives its outcome. That is nil if it ends with none.
func (p Process) serve(ctx context.Context, control *net.UnixConn) []byte {
	packet := make([]byte, 1+LongestOutcome)
	for {
		n, err := control.Read(packet)
		if err != nil {
			return nil
		}
		if packet[0] == sayOutcome {
			return packet[1:n]
		}
		if err := p.sendConnection(ctx, control, string(packet[1:n])); err != nil {
			_, _ = fmt.Fprintf(control, "%.1000v", err) // If this fails, so does the next read.
		}
	}
}

func (p Process) sendConnection(ctx context.Context, control *net.UnixConn, address string) error {
	conn, err := p.Dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = socket.Control(func(fd uintptr) { _, _, failure = control.WriteMsgUnix([]byte{askDial}, unix.UnixRights(int(fd)), nil) })
	return cmp.Or(err, failure)
}

// connOf takes over a socket.
func connOf(fd int) (net.Conn, error) {
	f := os.NewFile(uintptr(fd), "socket")
	defer f.Close()
	return net.FileConn(f)
}

// firstLine keeps the start of what a process says as it dies. The rest is its stacks.
type firstLine []byte

func (l *firstLine) Write(p []byte) (int, error) {
	const longest = 500
	*l = append(*l, p[:min(len(p), longest-len(*l))]...)
	return len(p), nil
}

func (l *firstLine) String() string {
	line, _, _ := bytes.Cut(*l, []byte("\n"))
	return string(line)
}
