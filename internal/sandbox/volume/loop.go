package volume

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	loopControl = "/dev/loop-control"
	// readAhead is the kernel's own read-ahead, in bytes. It is set on every device, because a loop device keeps what its
	// last user chose.
	readAhead = 128 << 10
)

// bindLoop puts a free loop device on a file. The device unbinds itself at its last close.
func bindLoop(file int) (*os.File, error) {
	control, err := unix.Open(loopControl, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", loopControl, err)
	}
	defer unix.Close(control)

	// A free device is not reserved, so anyone on the machine may take it first.
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(rand.N(200 * time.Microsecond)) {
		n, err := unix.IoctlRetInt(control, unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, fmt.Errorf("find a free loop device: %w", err)
		}
		loop, err := configureLoop(n, file)
		taken := errors.Is(err, unix.EBUSY) || errors.Is(err, unix.ENXIO) || errors.Is(err, unix.ENOENT)
		if !taken || time.Now().After(deadline) {
			return loop, err
		}
	}
}

func configureLoop(n, file int) (*os.File, error) {
	name := fmt.Sprint("/dev/loop", n)
	fd, err := unix.Open(name, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err == unix.ENOENT {
		makeLoopNode(name)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	// Direct I/O makes requests concurrent, and keeps each block from being cached twice.
	err = unix.IoctlLoopConfigure(fd, &unix.LoopConfig{
		Fd:   uint32(file),
		Size: blockSize,
		Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO},
	})
	if err == nil {
		err = unix.IoctlSetInt(fd, unix.BLKRASET, readAhead/512)
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("configure %s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// makeLoopNode is for a container, in whose /dev new devices do not appear. If it fails, so does the next open.
func makeLoopNode(name string) {
	var major, minor uint32
	numbers, _ := os.ReadFile(filepath.Join("/sys/block", filepath.Base(name), "dev"))
	if _, err := fmt.Sscanf(string(numbers), "%d:%d", &major, &minor); err == nil {
		_ = unix.Mknod(name, unix.S_IFBLK|0o600, int(unix.Mkdev(major, minor)))
	}
}

// boundLoops lists the loop devices whose file has label in its name.
func boundLoops(label string) []string {
	var loops []string
	files, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
	for _, file := range files {
		if name, _ := os.ReadFile(file); strings.Contains(string(name), label) {
			loops = append(loops, "/dev/"+filepath.Base(filepath.Dir(filepath.Dir(file))))
		}
	}
	return loops
}
