package fusefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The server is started with this name as its argv[0], and with these two descriptors.
const (
	serverName   = "torpor-volume-server"
	controlFD    = 3
	parentLockFD = 4
)

// Main runs the server, and exits, if this process was started as one.
func Main() {
	if os.Args[0] != serverName {
		return
	}
	// A node that is told to stop needs its volumes to save its actors.
	signal.Ignore(unix.SIGINT, unix.SIGTERM, unix.SIGHUP, unix.SIGPIPE)
	go func() {
		_ = lockParentFile(parentLockFD, unix.F_SETLKW) // It returns when the parent is gone.
		os.Exit(0)
	}()
	// One thread moves over 1 GB/s. With more, they spend as long on waking each other.
	runtime.GOMAXPROCS(max(1, runtime.NumCPU()/16))
	go trimHeap(time.Tick(trimEvery))
	if err := runServer(); err != nil {
		_, _ = unix.Write(controlFD, []byte(err.Error()))
		os.Exit(1)
	}
	os.Exit(0)
}

// lockParentFile takes the lock that the parent holds for as long as it lives. See Server.
func lockParentFile(fd uintptr, command int) error {
	for {
		if err := unix.FcntlFlock(fd, command, &unix.Flock_t{Type: unix.F_WRLCK}); err != unix.EINTR {
			return err
		}
	}
}

// runServer mounts FUSE, sends the mount to the parent, and adds each file that the parent offers.
func runServer() error {
	dup, err := unix.Dup(controlFD) // Main keeps the original, to report an error on.
	if err != nil {
		return err
	}
	control, err := adopt(dup)
	if err != nil {
		return err
	}
	device, mount, err := mountFUSE()
	if err != nil {
		return err
	}
	fs := &fileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	go func() {
		serveDevice(streamOf(os.NewFile(uintptr(device), "/dev/fuse")), fs)
		os.Exit(1)
	}()
	if err := sendFD(control, []byte("mount"), mount); err != nil {
		return err
	}
	unix.Close(mount)

	for {
		message, fd, err := receiveFD(control)
		if err != nil {
			return nil // The parent has closed its end.
		}
		var o offer
		if _, err := binary.Decode(message, binary.LittleEndian, &o); err != nil {
			return err
		}
		// If we are out of descriptors, the parent sees the socket close.
		if conn, err := adopt(fd); err == nil {
			fs.add(o, conn)
		}
	}
}

// mountFUSE makes a mount that is attached to no namespace, and so ends with its last descriptor.
func mountFUSE() (device, mount int, err error) {
	if device, err = unix.Open("/dev/fuse", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return -1, -1, fmt.Errorf("open /dev/fuse: %w", err)
	}
	fs, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, -1, fmt.Errorf("mount FUSE: %w", err)
	}
	defer unix.Close(fs)
	err = errors.Join(
		unix.FsconfigSetString(fs, "fd", strconv.Itoa(device)),
		unix.FsconfigSetString(fs, "rootmode", "40700"),
		unix.FsconfigSetString(fs, "user_id", strconv.Itoa(os.Getuid())),
		unix.FsconfigSetString(fs, "group_id", strconv.Itoa(os.Getgid())),
		unix.FsconfigSetFlag(fs, "allow_other"), // A loop device's I/O comes from kernel threads.
		unix.FsconfigCreate(fs),
	)
	if err == nil {
		mount, err = unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOATIME|unix.MOUNT_ATTR_NOEXEC)
	}
	if err != nil {
		return -1, -1, fmt.Errorf("mount FUSE: %w", err)
	}
	return device, mount, nil
}
