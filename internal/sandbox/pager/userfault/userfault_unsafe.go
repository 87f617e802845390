package userfault

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These numbers are from linux/userfaultfd.h.
const (
	api          = 0xaa
	userModeOnly = 1

	ioctlAPI        = 0xc018aa3f
	ioctlRegister   = 0xc020aa00
	ioctlUnregister = 0x8010aa01
	ioctlWake       = 0x8010aa02
	ioctlCopy       = 0xc028aa03

	featureSIGBUS = 1 << 7
	modeMissing   = 1
	modeWP        = 2
	dontWake      = 1

	eventFault  = 0x12
	messageSize = 32
)

// arguments holds any of the ioctls' structures, which are all of 64-bit words.
type arguments [5]uint64

func ioctl(fd int, request uintptr, args *arguments) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(args))); errno != 0 {
		return errno
	}
	return nil
}

// copyTo fills the pages at an address with UFFDIO_COPY, and returns how many bytes it copied.
func copyTo(fd int, address uint64, data []byte) (int, error) {
	var pin runtime.Pinner // The data may be on a stack, which could move
	pin.Pin(&data[0])
	defer pin.Unpin()
	args := arguments{address, addressOf(data), uint64(len(data)), dontWake}
	err := ioctl(fd, ioctlCopy, &args)
	return max(int(args[4]), 0), err
}

func addressOf(b []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&b[0]))) }
