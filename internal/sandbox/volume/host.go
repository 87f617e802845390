// Package volume mounts an actor's ext4 image. The host's own ext4 does the work, and each block that it reads or
// writes goes to a Device, which is the actor's checkpoint:
//
//		sandbox ─► ext4 ─► loop device ─► fusefile ─► trimmer ─► guard ─► recorder ─► Device
//
//	  - Package fusefile shows the Device as a file, since a loop device needs one.
//	  - The trimmer finds the blocks that ext4 has freed, so that they are not stored (trim.go).
//	  - The guard holds writes back during a cut, and stops all I/O after the first failure (guard.go).
//	  - The recorder notes which blocks the host's page cache may hold (blocks.go).
//
// Nothing here has a name that could outlive us. Mounts are attached to no namespace, loop devices unbind at their last
// close, and the volume server of package fusefile dies with this process. So however a node ends, the kernel cleans
// up.
package volume

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/fusefile"
)

// Device holds the image. Offsets and lengths are multiples of 4 KiB. *checkpoint.Space is one.
type Device = fusefile.Device

// Main runs the volume server, and exits, if this process was started as one. Otherwise it
// returns at once. Every program that calls NewHost calls Main first, in main or TestMain.
func Main() { fusefile.Main() }

// Check says what this host lacks, and how to mend it.
func Check() error { return cmp.Or(CheckFUSE(), CheckLoop(), CheckExt4(), CheckMke2fs()) }

// CheckFUSE checks that this process can open /dev/fuse.
func CheckFUSE() error { return checkDevice("/dev/fuse", "fuse") }

// CheckLoop checks that this process can ask for loop devices.
func CheckLoop() error { return checkDevice(loopControl, "loop") }

func checkDevice(device, module string) error {
	fd, err := unix.Open(device, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("cannot open %s (%w): run as root, after `modprobe %s`; a container must be privileged", device, err, module)
	}
	return unix.Close(fd)
}

// CheckExt4 checks that this process can mount ext4.
func CheckExt4() error {
	fd, err := unix.Fsopen("ext4", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return fmt.Errorf("cannot mount ext4 (%w): run as root, on Linux 5.16 or later; a container must be privileged", err)
	}
	return unix.Close(fd)
}

// CheckMke2fs checks that the program which makes a file system is installed.
func CheckMke2fs() error {
	_, err := findTool("mke2fs")
	return err
}

// Clean waits until the kernel has let go of the volumes that a killed Host had
// for dir. That needs no help, but comes only after the death of their sandboxes.
func Clean(dir string) error {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		loops := boundLoops(labelOf(dir))
		if len(loops) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("volumes of %s are still in use on %s: stop the node and the sandboxes that hold them",
				dir, strings.Join(loops, ", "))
		}
	}
}

// labelOf returns what the loop devices of dir's Host have in the name of their file.
// Containers share a machine's loop devices, and may each have a folder at one path. So the label also tells which folder dir is in.
func labelOf(dir string) string {
	if abs, err := filepath.Abs(dir); err == nil {
		dir = abs
	}
	var parent unix.Stat_t
	_ = unix.Stat(filepath.Dir(dir), &parent) // If there is none, the path alone must do.
	sum := sha256.Sum256(fmt.Append(nil, dir, " ", parent.Dev, parent.Ino))
	return fmt.Sprintf("torpor-%x", sum[:8])
}

// Host mounts the volumes of one node. If the volume server dies, all of them fail, and a new one is started.
type Host struct {
	dir   string
	label string
	log   *slog.Logger

	mu       sync.Mutex
	server   *fusefile.Server // server is guarded by mu, and is nil once the Host is closed.
	unmounts sync.WaitGroup   // unmounts is added to only under mu, and while server is not nil.
}

// NewHost starts a volume server. dir only tells this Host from the others on the machine.
func NewHost(dir string, log *slog.Logger) (*Host, error) {
	if err := Check(); err != nil {
		return nil, err
	}
	server, err := fusefile.Start(dir)
	if err != nil {
		return nil, err
	}
	if log == nil {
		log = slog.Default()
	}
	return &Host{dir: dir, label: labelOf(dir), log: log, server: server}, nil
}

// Close stops the volume server. Volumes that are still attached fail.
func (h *Host) Close() error {
	h.mu.Lock()
	server := h.server
	h.server = nil
	h.mu.Unlock()
	if server != nil {
		h.unmounts.Wait()
		server.Close()
	}
	return nil
}

// Pid returns the volume server's process id, or zero once closed.
func (h *Host) Pid() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.server == nil {
		return 0
	}
	return h.server.Pid()
}

// addFile adds a file to the volume server. If the server has died, it starts another and tries once more.
func (h *Host) addFile(size int64) (*fusefile.File, error) {
	server, err := h.serverOtherThan(nil)
	if err != nil {
		return nil, err
	}
	file, err := server.Add(h.label, size)
	if !errors.Is(err, fusefile.ErrServerDied) {
		return file, err
	}
	if server, err = h.serverOtherThan(server); err != nil {
		return nil, err
	}
	return server.Add(h.label, size)
}

// serverOtherThan returns the volume server. If that is the one that the caller found dead, it replaces it first.
func (h *Host) serverOtherThan(dead *fusefile.Server) (*fusefile.Server, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.server == nil {
		return nil, os.ErrClosed
	}
	if h.server == dead {
		h.log.Warn("the volume server has died; starting another", "pid", dead.Pid())
		server, err := fusefile.Start(h.dir)
		if err != nil {
			return nil, err
		}
		dead.Close()
		h.server = server
	}
	return h.server, nil
}

// closeLater closes files, in order and off the caller's path: an unmount takes milliseconds or more.
func (h *Host) closeLater(files ...*os.File) {
	closeAll := func() {
		for _, f := range files {
			f.Close() // A nil file only returns an error.
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.server == nil {
		go closeAll()
		return
	}
	h.unmounts.Go(closeAll)
}
