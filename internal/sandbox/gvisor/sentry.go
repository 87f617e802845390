package gvisor

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// sentry is the process that is a guest's kernel. It is our child, and the
// init of a pid namespace that holds the rest of the sandbox. It exits when
// control closes, so it cannot outlive the node, however that ends.
//
// The other ends are third_party/gvisor/launch and patch 0010-node.
type sentry struct {
	pid     int
	pidfd   *os.File
	control *net.UnixConn // control carries the node's calls.
	stderr  *os.File      // stderr is a file in RAM, which has the sentry's crash output.

	reaping sync.Mutex
	reaped  bool // reaped is set just before the pid is freed for reuse. It is guarded by reaping.
}

// launch starts a sentry whose guest will write to output.
func launch(program string, args []string, output *os.File, shared sharedFiles) (_ *sentry, err error) {
	s := new(sentry)
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	ours, theirs, err := socketPair(unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	defer closeAll(ours, theirs)
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	s.control = conn.(*net.UnixConn)
	if s.stderr, err = memFile("stderr", nil); err != nil {
		return nil, err
	}

	cmd := exec.Command(program, args...)
	cmd.Env = []string{"GOMAXPROCS=1"}
	cmd.Stdin = shared.null
	cmd.Stderr = s.stderr
	cmd.ExtraFiles = []*os.File{theirs, output, shared.netns}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // The terminal's signals then do not reach it.
	pid, err := cmd.Output()
	if err == nil {
		s.pid, err = strconv.Atoi(string(pid))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", program, err, s.crashOutput())
	}
	// The pid is not reused until we have waited for it.
	fd, err := unix.PidfdOpen(s.pid, 0)
	if err != nil {
		unix.Kill(s.pid, unix.SIGKILL)
		s.reap()
		return nil, fmt.Errorf("open a pidfd: %w", err)
	}
	unix.SetNonblock(fd, true) // It cannot fail on a new descriptor.
	s.pidfd = os.NewFile(uintptr(fd), "pidfd")
	return s, nil
}

// kill sends SIGKILL. It does nothing if the process is gone.
func (s *sentry) kill() {
	if conn, err := s.pidfd.SyscallConn(); err == nil {
		conn.Control(func(fd uintptr) { unix.PidfdSendSignal(int(fd), unix.SIGKILL, nil, 0) })
	}
}

// descriptor returns a copy of one of the sentry's file descriptors.
func (s *sentry) descriptor(theirs int) (ours int, err error) {
	conn, err := s.pidfd.SyscallConn()
	if err != nil {
		return -1, err
	}
	closed := conn.Control(func(fd uintptr) { ours, err = unix.PidfdGetfd(int(fd), theirs, 0) })
	return ours, errors.Join(closed, err)
}

// wait returns when every process of the sandbox is gone. It holds no thread meanwhile.
func (s *sentry) wait() unix.WaitStatus {
	if conn, err := s.pidfd.SyscallConn(); err == nil {
		conn.Read(func(fd uintptr) bool {
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return n > 0
		})
	}
	return s.reap()
}

// reap waits for the process to exit, and returns its status.
func (s *sentry) reap() (status unix.WaitStatus) {
	s.reaping.Lock()
	s.reaped = true
	s.reaping.Unlock()
	for {
		if _, err := unix.Wait4(s.pid, &status, 0, nil); err != unix.EINTR {
			return status
		}
	}
}

// crashOutput returns the start of what the sentry wrote about its own failure.
func (s *sentry) crashOutput() string {
	buf := make([]byte, 2000)
	n, _ := s.stderr.ReadAt(buf, 0)
	return string(bytes.TrimSpace(buf[:n]))
}

func (s *sentry) close() {
	if s.control != nil {
		s.control.Close()
	}
	closeAll(s.pidfd, s.stderr)
}

// refusal is an error that the sentry answered with. After any other, the connection is useless.
type refusal string

func (r refusal) Error() string { return string(r) }

// call makes one call to the sentry, and returns the wantFiles files that come with the reply. It speaks gVisor's urpc,
// which is JSON each way with files attached. gVisor's own client would hold a thread for each call, and read a reply
// of any length.
//
// Preconditions: no other call is in progress.
func (s *sentry) call(method string, arg, result any, files []*os.File, wantFiles int) ([]*os.File, error) {
	if err := s.sendRequest(method, arg, files); err != nil {
		return nil, err
	}
	return s.receiveReply(result, wantFiles)
}

// receiveReply is the second half of call.
func (s *sentry) receiveReply(result any, wantFiles int) (got []*os.File, err error) {
	var start []byte
	if wantFiles > 0 {
		if start, got, err = s.receiveFiles(wantFiles); err != nil {
			return nil, err
		}
	}
	reply := struct {
		Success bool
		Err     string
		Result  any
	}{Result: result}
	const maxReply = 1 << 20
	body := io.MultiReader(bytes.NewReader(start), io.LimitReader(s.control, maxReply))
	err = json.NewDecoder(body).Decode(&reply)
	if err == nil && !reply.Success {
		err = refusal(fmt.Sprintf("%.2000s", reply.Err))
	}
	if err == nil && len(got) != wantFiles {
		err = errors.New("the sentry's reply lacks its files")
	}
	if err != nil {
		closeAll(got...)
		return nil, err
	}
	return got, nil
}

// sendRequest writes the request of a call, with its files attached to the first byte.
func (s *sentry) sendRequest(method string, arg any, files []*os.File) error {
	request, err := json.Marshal(map[string]any{"method": "Sentry." + method, "arg": arg})
	if err != nil {
		return err
	}
	n, _, err := s.control.WriteMsgUnix(request, rightsOf(files), nil)
	runtime.KeepAlive(files)
	if err == nil && n < len(request) {
		_, err = s.control.Write(request[n:])
	}
	return err
}

// rightsOf returns the control message that passes some files, which the caller must keep alive until it is sent.
func rightsOf(files []*os.File) []byte {
	if len(files) == 0 {
		return nil
	}
	fds := make([]int, len(files))
	for i, f := range files {
		fds[i] = int(f.Fd())
	}
	return unix.UnixRights(fds...)
}

// receiveFiles reads the first byte of a reply, and the files that come with it.
func (s *sentry) receiveFiles(count int) (start []byte, files []*os.File, err error) {
	start = make([]byte, 1)
	rights := make([]byte, unix.CmsgSpace(4*count))
	_, n, _, _, err := s.control.ReadMsgUnix(start, rights)
	if err != nil {
		return nil, nil, err
	}
	messages, err := unix.ParseSocketControlMessage(rights[:n])
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m)
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "from the sentry"))
		}
	}
	return start, files, err
}

func socketPair(kind int) (a, b *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("make a socket pair: %w", err)
	}
	return os.NewFile(uintptr(fds[0]), "socket"), os.NewFile(uintptr(fds[1]), "socket"), nil
}

// memFile returns a new file in RAM that holds data.
func memFile(name string, data []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make a file in RAM: %w", err)
	}
	f := os.NewFile(uintptr(fd), name)
	if _, err := f.WriteAt(data, 0); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// closeAll closes files, and skips those that are nil.
func closeAll(files ...*os.File) {
	for _, f := range files {
		f.Close()
	}
}
