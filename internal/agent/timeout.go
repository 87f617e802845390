package agent

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A guest that waits for a worker or for RAM runs no code, but its clocks go on. When it runs again, the agent's timer for a timeout
// may be due together with a later one of the command's own, and the command could win that race. So the kernel itself stops
// the command at the timeout, and the agent kills it when it can.

// These are types of owner for F_SETOWN_EX. Only the sandbox has the second, from its patch 0407.
const (
	ownerGroup   = 2
	ownerSession = 1000
)

// killAfter calls expired and kills the child once a timeout is over. cancel must be called when the child has been waited for.
func (c *child) killAfter(timeout time.Duration, expired func()) (cancel func()) {
	if timeout <= 0 {
		return func() {}
	}
	brake, err := c.stopAfter(timeout)
	timer := time.AfterFunc(timeout, func() {
		expired()
		_ = c.signal(syscall.SIGKILL) // The process may just have ended.
	})
	return func() {
		if timer.Stop() {
			forgetStoppedTimers()
		}
		if err == nil {
			releaseBrake(brake)
		}
	}
}

// stopAfter returns a timerfd that sends the command SIGSTOP. A terminal's jobs are left out, since some of those outlive it.
func (c *child) stopAfter(timeout time.Duration) (fd int, err error) {
	if fd, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return 0, err
	}
	kind := ownerSession
	if c.terminal {
		kind = ownerGroup
	}
	fcntl := func(command, arg int) error {
		_, err := unix.FcntlInt(uintptr(fd), command, arg)
		return err
	}
	err = cmp.Or(setOwner(fd, kind, c.pid), fcntl(unix.F_SETSIG, int(unix.SIGSTOP)), fcntl(unix.F_SETFL, unix.O_ASYNC))
	if err == nil {
		err = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}, nil)
	}
	if err != nil {
		unix.Close(fd)
	}
	return fd, err
}

// releaseBrake closes the result of stopAfter. If the child ended by itself just before its timeout, the jobs that it has left go on.
// The sentry continues them when the file loses its owner, since only it still knows whose a daemon was.
func releaseBrake(brake int) {
	_ = unix.TimerfdSettime(brake, 0, &unix.ItimerSpec{}, nil) // Neither call can fail, since stopAfter has made both.
	_ = setOwner(brake, ownerGroup, 0)
	unix.Close(brake)
}
