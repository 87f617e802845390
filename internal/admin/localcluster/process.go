package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	pollEvery    = 20 * time.Millisecond
	probeTimeout = 5 * time.Second
)

// child is a process that this one started, and reaps.
type child struct {
	*os.Process
	exited chan struct{}
	err    error // err is the result of Wait. It is set before exited is closed.
}

// spawn starts cmd in a process group of its own, so that a Ctrl-C does not reach it directly.
func spawn(cmd *exec.Cmd, log string) (*child, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd.Stdout = out
	cmd.Stderr = out
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Setpgid = true
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c := &child{Process: cmd.Process, exited: make(chan struct{})}
	go func() {
		c.err = cmd.Wait()
		close(c.exited)
	}()
	return c, nil
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// failed reports whether c, which has exited, gave an error of its own rather than being killed.
func (c *child) failed() bool {
	exit, ok := errors.AsType[*exec.ExitError](c.err)
	return ok && exit.Exited()
}

// start runs p's argv, with env added to this process's environment.
func (p Process) start(env ...string) (*child, error) {
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return nil, err
	}
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Dir = "/"
	cmd.Env = append(os.Environ(), env...)
	return spawn(cmd, p.Log())
}

// livePID returns the pid that runs p now, or 0. That is the process that has locked p's folder. A process that has just started
// has no lock yet, so p.PID also counts if it has p's argv.
func (p Process) livePID() int {
	if pid := lockHolder(p.Dir); pid != 0 {
		return pid
	}
	cmdline, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
	_, args, _ := strings.Cut(string(cmdline), "\x00") // SetProgram may have changed the first.
	if len(p.Argv) > 0 && args == strings.Join(p.Argv[1:], "\x00")+"\x00" {
		return p.PID
	}
	return 0
}

// runs reports whether p runs the very file that is at a path now.
func (p Process) runs(program string) bool {
	running, err := os.Stat(fmt.Sprintf("/proc/%d/exe", p.livePID()))
	file, fileErr := os.Stat(program)
	return err == nil && fileErr == nil && os.SameFile(running, file)
}

// Alive reports whether p runs, or is stopped by a signal.
func (p Process) Alive() bool { return p.livePID() != 0 }

// Signal signals p, and never another process that has got its pid. The error is os.ErrProcessDone if p does not run.
// After SIGSTOP it waits until p has stopped, since until then p may still answer.
func (p Process) Signal(sig os.Signal) error {
	pid := p.livePID()
	if pid == 0 {
		return os.ErrProcessDone
	}
	handle, err := os.FindProcess(pid) // The handle is a pidfd, which never comes to mean another process.
	if err != nil {
		return err
	}
	defer handle.Release()
	if p.livePID() != pid {
		return os.ErrProcessDone
	}
	if err := handle.Signal(sig); err != nil || sig != syscall.SIGSTOP {
		return err
	}
	for began := time.Now(); !hasStopped(pid) && time.Since(began) < probeTimeout; {
		time.Sleep(time.Millisecond)
	}
	return nil
}

// hasStopped reports whether one thread of a process has stopped, and none runs. Those that wait in the kernel stop when they leave it.
func hasStopped(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	states := ""
	for _, thread := range threads {
		stat, _ := thread.Stat() // The thread may have ended.
		states += stat.State
	}
	return err != nil || strings.Contains(states, "T") && !strings.Contains(states, "R")
}

// Wait returns once p does not run.
func (p Process) Wait(ctx context.Context) error {
	return poll(ctx, func() (bool, error) { return !p.Alive(), nil })
}

// poll calls done until it returns true or an error, or until ctx ends.
func poll(ctx context.Context, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if wait.Sleep(ctx, pollEvery) != nil {
			return context.Cause(ctx)
		}
	}
}

// tail returns the last lines of a log, indented, for an error message.
func tail(path string) string {
	const maxBytes, maxLines = 4096, 12
	f, err := os.Open(path)
	if err != nil {
		return "    " + err.Error()
	}
	defer f.Close()
	var from int64
	if stat, err := f.Stat(); err == nil {
		from = max(0, stat.Size()-maxBytes)
	}
	buf := make([]byte, maxBytes)
	n, _ := f.ReadAt(buf, from)
	lines := strings.Split(strings.TrimSpace(string(buf[:n])), "\n")
	return "    " + strings.Join(lines[max(0, len(lines)-maxLines):], "\n    ")
}

// serves reports whether a node or a router is healthy, or another process accepts connections.
func (p Process) serves(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if p.Router != "" {
		c := p.Client("")
		defer c.HTTP.CloseIdleConnections()
		return c.Healthy(ctx) == nil
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.Addr)
	if err != nil {
		return false
	}
	conn.Close()
	return true
}
