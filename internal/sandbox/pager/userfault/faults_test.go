package userfault

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A sentry shares the descriptor's flags, and can clear O_NONBLOCK. A pipe stands in where there is no userfaultfd.
func TestAReadThatTheSentryHasMadeBlockingEnds(t *testing.T) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	descriptors := []int{pipe[0]}
	if fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0); errno == 0 {
		defer unix.Close(int(fd))
		if err := ioctl(int(fd), ioctlAPI, &arguments{api}); err != nil {
			t.Fatal(err)
		}
		descriptors = append(descriptors, int(fd))
	}
	for _, fd := range descriptors {
		result := make(chan error, 1)
		go func() { result <- readWithoutFlag(fd, make([]byte, messageSize)) }()
		select {
		case err := <-result:
			if err != unix.EAGAIN && err != unix.EINTR {
				t.Errorf("the read gave %v", err)
			}
		case <-time.After(time.Minute):
			t.Fatal("the thread still waits")
		}
	}
}
