package fusefile

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Server is a running server process.
//
// It must die when we do. If we are killed while a thread of ours waits for
// I/O that only we can serve, that thread cannot die, and it keeps our sockets
// open. So the server watches two things that need no socket:
//
//   - the thread that started it, which does nothing else, by the parent-death signal;
//   - a POSIX lock that we hold, for when that thread is the last. It then closes
//     our descriptors, which may need I/O, before the signal is sent, but after locks are dropped.
type Server struct {
	process *os.Process
	control *net.UnixConn
	mount   *os.File      // mount is the root of the server's FUSE mount.
	files   atomic.Uint64 // files counts the files so far, and gives each its id.
	exited  chan struct{}
}

// Start runs this program again as a server. title only shows in ps.
func Start(title string) (*Server, error) {
	control, theirs, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	s := &Server{control: control, exited: make(chan struct{})}
	started := make(chan error)
	go s.supervise(title, theirs, started)
	err = <-started
	theirs.Close()
	if err != nil {
		control.Close()
		return nil, fmt.Errorf("start the volume server: %w", err)
	}
	message, mount, err := receiveFD(control)
	if mount < 0 {
		s.Close()
		if err == nil {
			err = errors.New(string(message))
		}
		return nil, fmt.Errorf("start the volume server: %w", err)
	}
	s.mount = os.NewFile(uintptr(mount), "fuse")
	return s, nil
}

// supervise starts the server, reports that on started, and waits for its exit. It keeps its thread all that time,
// because the parent-death signal follows the thread.
func (s *Server) supervise(title string, control *os.File, started chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread() // The thread may be another child's parent too.
	defer close(s.exited)

	fd, err := unix.MemfdCreate("lifeline", unix.MFD_CLOEXEC)
	if err != nil {
		started <- err
		return
	}
	parentLock := os.NewFile(uintptr(fd), "lifeline")
	defer parentLock.Close()
	cmd := &exec.Cmd{
		Path:        "/proc/self/exe",
		Args:        []string{serverName, title},
		Dir:         "/",
		Stderr:      os.Stderr,
		Env:         []string{}, // Ours may hold the store's credentials.
		ExtraFiles:  []*os.File{control, parentLock},
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	}
	if err = lockParentFile(uintptr(fd), unix.F_SETLK); err == nil {
		err = cmd.Start()
	}
	s.process = cmd.Process
	started <- err
	if err == nil {
		_ = cmd.Wait() // Each File reports the death to its owner.
	}
}

// Pid returns the server's process id.
func (s *Server) Pid() int { return s.process.Pid }

// Close kills the server, if it still runs, and waits for it. All I/O of its files then fails.
func (s *Server) Close() {
	_ = s.process.Kill()
	<-s.exited
	s.control.Close()
	s.mount.Close()
}
