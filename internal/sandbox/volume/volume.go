package volume

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/fusefile"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
)

// The folders at the top of every image.
const (
	rootFolder     = "root"
	unlinkedFolder = "unlinked"
)

// Volume is a mounted image.
type Volume struct {
	Root     *os.File // Root is the folder that the guest sees as /.
	Unlinked *os.File // Unlinked is where the sandbox keeps files that were deleted while in use.

	host     *Host
	readOnly bool
	guard    *guard
	trimmer  *trimmer
	lookups  *lookups // lookups is nil unless the volume is read-only.
	recorder *recorder
	file     *fusefile.File
	loop     *os.File
	// mount stays open while the volume is in use. Closing it is a lazy unmount,
	// after which every path lookup takes the kernel's global mount lock.
	mount *os.File

	syncMu    sync.Mutex
	closeOnce sync.Once
}

// Attach mounts dev, which Build filled for the same size. If dev fails, the error wraps dev's.
func (h *Host) Attach(dev Device, size int64) (*Volume, error) {
	return h.AttachAfter(dev, size, isReady)
}

// AttachAfter is Attach for a device that may not be used before ready has returned. It sets up the loop device first,
// so that this takes no time of its own if ready has to wait for blocks that are on their way.
func (h *Host) AttachAfter(dev Device, size int64, ready func() error) (*Volume, error) {
	return h.newVolume(dev, size).attach(ready)
}

func isReady() error { return nil }

// AttachReadOnly is Attach for a volume that nobody can change through its mount. The kernel may still write to dev as it mounts.
func (h *Host) AttachReadOnly(dev Device, size int64) (*Volume, error) {
	v := h.newVolume(dev, size)
	v.readOnly = true
	return v.attach(isReady)
}

func (v *Volume) attach(ready func() error) (*Volume, error) {
	err := v.mountImage(ready)
	if err == nil {
		err = v.openFolders()
	}
	if err != nil {
		err = v.rootCause(err)
		v.Close()
		return nil, fmt.Errorf("attach a volume: %w", err)
	}
	return v, nil
}

func (h *Host) newVolume(dev Device, size int64) *Volume {
	r := &recorder{Device: dev}
	return &Volume{host: h, recorder: r, guard: newGuard(r, size/blockSize*blockSize)}
}

// bind shows dev as a loop device. dev is v.guard, or a layer on top of it.
func (v *Volume) bind(dev Device) error {
	err := v.openLoop()
	if err == nil {
		go v.serve(dev)
	}
	return err
}

// serve passes the loop device's I/O to dev, until the volume is closed.
func (v *Volume) serve(dev Device) {
	v.file.Serve(dev)
	v.guard.fail(fusefile.ErrServerDied) // This does nothing after Close.
}

// openLoop makes the volume's loop device, whose I/O waits for serve.
func (v *Volume) openLoop() (err error) {
	if v.file, err = v.host.addFile(v.guard.size); err != nil {
		return err
	}
	fd, err := v.file.Open()
	if err != nil {
		return fmt.Errorf("open the image: %w", err)
	}
	defer unix.Close(fd)
	v.loop, err = bindLoop(fd)
	return err
}

func (v *Volume) mountImage(ready func() error) (err error) {
	if err := v.openLoop(); err != nil {
		return err
	}
	if err := ready(); err != nil {
		return err
	}
	if v.trimmer, err = newTrimmer(v.guard, v.guard.size); err != nil {
		return err
	}
	var top Device = v.trimmer
	if v.readOnly {
		v.lookups = newLookups(v.trimmer, v.trimmer.head)
		top = v.lookups
	}
	go v.serve(top)
	if v.mount, err = mountExt4(v.loop.Name(), v.readOnly); err != nil {
		return fmt.Errorf("mount %s: %w", v.loop.Name(), err)
	}
	if v.readOnly {
		v.lookups.mounted()
	}
	return nil
}

// mountExt4 returns a mount that is attached to no namespace, and so ends with its last descriptor.
func mountExt4(device string, readOnly bool) (*os.File, error) {
	fs, err := unix.Fsopen("ext4", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fs)
	err = errors.Join(
		unix.FsconfigSetString(fs, "source", device),
		unix.FsconfigSetString(fs, "errors", "remount-ro"),
		// Read and write only what the guest's work calls for.
		unix.FsconfigSetFlag(fs, "no_prefetch_block_bitmaps"),
		unix.FsconfigSetFlag(fs, "noinit_itable"),
		unix.FsconfigSetString(fs, "inode_readahead_blks", "16"),
		// A Device has no cache to flush: what it has acknowledged is in the next cut.
		unix.FsconfigSetFlag(fs, "nobarrier"),
	)
	attributes := unix.MOUNT_ATTR_NOATIME | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	if err == nil && readOnly {
		attributes |= unix.MOUNT_ATTR_RDONLY
		err = unix.FsconfigSetFlag(fs, "ro")
	}
	if err == nil {
		err = unix.FsconfigCreate(fs)
	}
	if err != nil {
		return nil, err
	}
	fd, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, attributes)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "mount"), nil
}

func (v *Volume) openFolders() (err error) {
	if v.Root, err = v.openFolder(rootFolder); err == nil {
		v.Unlinked, err = v.openFolder(unlinkedFolder)
	}
	return err
}

// openFolder follows no symlink: an earlier sandbox could have left one that points at the host.
func (v *Volume) openFolder(name string) (*os.File, error) {
	fd, err := unix.Openat(int(v.mount.Fd()), name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// ReadAhead starts to bring a plan for the volume's own image into the host's page cache.
// The volume may be used, or closed, meanwhile. An error does it no harm.
func (v *Volume) ReadAhead(plan *readahead.Plan) error { return v.pageCache(nil).Read(plan) }

// DropReadAhead evicts from the host's page cache what ReadAhead brought there for a plan.
func (v *Volume) DropReadAhead(plan *readahead.Plan) error { return plan.Drop(v.loop, v.Root) }

// SyncAndTrim writes everything to the device, and discards free space. What is written to the volume meanwhile may be
// left out. It fails if any I/O of this volume has ever failed. It must not be called while writes are held.
func (v *Volume) SyncAndTrim() error {
	v.syncMu.Lock()
	defer v.syncMu.Unlock()
	err := control(v.Root, unix.Syncfs)
	if err == nil {
		err = v.trimmer.trim(func() error { return control(v.Root, emptyJournal) })
	}
	if err = v.rootCause(err); err != nil {
		return fmt.Errorf("settle the volume: %w", err)
	}
	return nil
}

// Flush writes the files' data to the device. It may be called at any time, and waits while writes are held. It has a
// descriptor of its own, because the kernel tells each descriptor of an error only once, and SyncAndTrim must hear it.
func (v *Volume) Flush() error { return control(v.Unlinked, unix.Syncfs) }

// emptyJournal writes the journal's blocks to their final places and discards it, so that it is not stored and the next
// mount replays nothing.
func emptyJournal(fd int) error {
	const ext4Checkpoint = 0x4004662B // This is EXT4_IOC_CHECKPOINT.
	const discard = 1                 // This is EXT4_IOC_CHECKPOINT_FLAG_DISCARD.
	return unix.IoctlSetPointerInt(fd, ext4Checkpoint, discard)
}

// control keeps f's descriptor from being closed, and its number reused, during call.
func control(f *os.File, call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = call(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

// HoldWrites keeps further writes from reaching the device until release is called. The cut then gets the image just as
// SyncAndTrim left it.
func (v *Volume) HoldWrites() (release func()) { return v.guard.hold() }

// OnFailure registers fn, before use. It runs once, with the cause, before the kernel hears of the first failed I/O,
// so that the guest can be killed before it sees an error. It also runs if the volume server dies, which the
// kernel hears of at the same time as we do: see Err. fn must not wait for the sandbox, or call the Volume.
func (v *Volume) OnFailure(fn func(error)) { v.guard.setOnFailure(fn) }

// Err returns the volume's failure, if any. It asks the kernel whether the volume server
// lives, in a microsecond, so a guest's output that was made before a nil Err saw no I/O error.
func (v *Volume) Err() error {
	if v.file != nil && v.file.Broken() {
		v.guard.fail(fusefile.ErrServerDied)
	}
	return v.guard.failure()
}

// rootCause returns the volume's own failure if it has one, since err is then only the kernel's EIO. Otherwise it
// returns err.
func (v *Volume) rootCause(err error) error {
	if cause := v.Err(); cause != nil {
		return cause
	}
	return err
}

// Close unmounts the volume, and drops what has not been synced. It must follow the death of the sandbox. The device is
// not used after it, though a read that is waiting for the store may still be in progress.
func (v *Volume) Close() error {
	v.closeOnce.Do(func() {
		// Each attachment has a file and a socket of its own, so a file system
		// that lingers can never write into another image. There is no need to wait for it.
		v.guard.close()
		if v.file != nil {
			v.file.Close()
		}
		release := v.guard.hold() // This waits for the writes in progress.
		release()
		v.host.closeLater(v.Root, v.Unlinked, v.mount, v.loop)
	})
	return nil
}

// ClearUnlinked frees the deleted files that earlier processes had open. It comes before a boot, when no sandbox uses the volume.
func (v *Volume) ClearUnlinked() error {
	return control(v.Unlinked, func(fd int) error {
		// The folder's contents are an earlier sandbox's work. Only one that was taken over makes a tree there. That is
		// left, since to remove it would take a descriptor for each level, and time without bound.
		path := fmt.Sprintf("/proc/self/fd/%d/", fd)
		folder, err := os.Open(path)
		if err != nil {
			return err
		}
		defer folder.Close()
		for {
			names, err := folder.Readdirnames(1024)
			if err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			for _, name := range names {
				if err := os.Remove(path + name); err != nil && !errors.Is(err, unix.ENOTEMPTY) {
					return err
				}
			}
		}
	})
}
