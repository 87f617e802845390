package gvisor

import (
	"io"

	"golang.org/x/sys/unix"
)

// pipeSize is the most that a guest can have written and the node not read.
const pipeSize = 64 << 10

// FlushOutput passes on to Output what the guest has written so far.
func (s *Sandbox) FlushOutput() {
	conn, err := s.output.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Control(func(fd uintptr) { // If the pipe is closed, all of it has been read.
		for left := pipeSize; left > 0; {
			n, _ := s.passOutput(fd)
			left -= n
			if n <= 0 {
				return
			}
		}
	})
}

// passOutput reads from the pipe once, without waiting, and writes what it got to Output.
func (s *Sandbox) passOutput(fd uintptr) (int, error) {
	s.outputMu.Lock()
	defer s.outputMu.Unlock()
	n, err := unix.Read(int(fd), s.outputBuffer[:])
	if n > 0 && s.outputWriter != nil {
		s.outputWriter.Write(s.outputBuffer[:n])
	}
	return n, err
}

// awaitOutput waits for some output, and passes it on.
func (s *Sandbox) awaitOutput() error {
	conn, err := s.output.SyscallConn()
	if err != nil {
		return err
	}
	var n int
	if err := conn.Read(func(fd uintptr) bool {
		n, err = s.passOutput(fd)
		return err != unix.EAGAIN
	}); err != nil {
		return err
	}
	if n <= 0 && err != unix.EINTR {
		return io.EOF
	}
	return nil
}
