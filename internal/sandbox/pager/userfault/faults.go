// Package userfault wraps the two uses that the pager makes of Linux's userfaultfd(2). Faults reports another process's
// page faults on a file in RAM, and Filler puts pages into that file's holes.
package userfault

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

const pageSize = actor.PageSize

// Faults is the userfaultfd of one address space.
type Faults struct {
	file *os.File
	conn syscall.RawConn
}

// Adopt takes over fd, which need not be trusted. It must be a new userfaultfd.
func Adopt(fd int) (*Faults, error) {
	kind, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))
	if err == nil && kind != "anon_inode:[userfaultfd]" {
		err = fmt.Errorf("%q is not a userfaultfd", kind)
	}
	if err == nil {
		// This works only once, so nobody can turn on events that we do not expect.
		err = ioctl(fd, ioctlAPI, &arguments{api})
	}
	if err == nil {
		err = unix.SetNonblock(fd, true)
	}
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	f := &Faults{file: os.NewFile(uintptr(fd), "userfaultfd")}
	f.conn, _ = f.file.SyscallConn() // It fails only for a nil file.
	return f, nil
}

func (f *Faults) ioctl(request uintptr, args arguments) (err error) {
	if closed := f.conn.Control(func(fd uintptr) { err = ioctl(int(fd), request, &args) }); closed != nil {
		return closed
	}
	return err
}

// Watch makes a thread wait when it touches a hole in a range of addresses.
//
// It also asks for write protection, which it never uses. That keeps the kernel from
// mapping a page's neighbours with it, so the page tables show just what was touched.
func (f *Faults) Watch(address, length uint64) error {
	err := f.ioctl(ioctlRegister, arguments{address, length, modeMissing | modeWP})
	if err == unix.EINVAL { // Linux before 5.19 cannot write-protect a file in RAM.
		err = f.ioctl(ioctlRegister, arguments{address, length, modeMissing})
	}
	return err
}

// Unwatch undoes Watch. It fails if something else has been mapped in the range since.
func (f *Faults) Unwatch(address, length uint64) error {
	return f.ioctl(ioctlUnregister, arguments{address, length})
}

// Next waits for a fault, and returns the address of its page. It has one caller at a time.
func (f *Faults) Next() (address uint64, err error) {
	closed := f.conn.Read(func(fd uintptr) bool {
		address, err = read(int(fd))
		return err != unix.EAGAIN
	})
	return address, cmp.Or(closed, err)
}

// Poll is like Next, but it spins and does not sleep, and it gives up after timeout. It may have any number of callers.
func (f *Faults) Poll(timeout time.Duration) (address uint64, ok bool) {
	f.conn.Control(func(fd uintptr) {
		for began := time.Now(); !ok && time.Since(began) < timeout; {
			var err error
			address, err = read(int(fd))
			ok = err == nil
		}
	})
	return address, ok
}

// read returns the page of the next fault message, or unix.EAGAIN if there is none.
func read(fd int) (address uint64, err error) {
	var message [messageSize]byte
	for message[0] != eventFault {
		// The other process shares the descriptor's flags, and so could make a plain read block for ever.
		_, err = unix.Preadv2(fd, [][]byte{message[:]}, -1, unix.RWF_NOWAIT)
		if err == unix.EOPNOTSUPP { // Linux before 6.10 lacks that flag.
			err = readWithoutFlag(fd, message[:])
		}
		if err != nil && err != unix.EINTR {
			return 0, err
		}
	}
	return binary.NativeEndian.Uint64(message[16:]) &^ (pageSize - 1), nil
}

// readWithoutFlag is a read that does not wait for long, even if the other process has made the descriptor a blocking one.
// It then undoes that, and interrupts its own thread, whose read starts again and finds the new flags.
// A process that keeps changing them can delay the read only until that process is killed.
func readWithoutFlag(fd int, p []byte) error {
	const interruptEvery = 100 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := unix.Gettid()

	var mu sync.Mutex // mu guards timer and returned, so that fd is not used after the caller may have closed it.
	var timer *time.Timer
	returned := false
	mu.Lock()
	timer = time.AfterFunc(interruptEvery, func() {
		mu.Lock()
		defer mu.Unlock()
		if returned {
			return
		}
		// Neither can fail while the descriptor and the thread exist. Go uses this signal itself, and ignores a spare one.
		_ = unix.SetNonblock(fd, true)
		_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
		timer.Reset(interruptEvery)
	})
	mu.Unlock()

	_, err := unix.Read(fd, p)
	mu.Lock()
	defer mu.Unlock()
	returned = true
	timer.Stop()
	return err
}

// Wake lets the threads that wait for a page try again.
func (f *Faults) Wake(address uint64) error { return f.ioctl(ioctlWake, arguments{address, pageSize}) }

// Close ends Next. Threads go on waiting for as long as their own process has the userfaultfd.
func (f *Faults) Close() { f.file.Close() }
