package storetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// SmallDisk returns a folder on a file system of its own, which holds size bytes.
func SmallDisk(t testing.TB, size int) string {
	dir := t.TempDir()
	Must(t, unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", size)))
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

// Disk is an ext4 file system whose power can be cut.
type Disk struct {
	Dir   string
	image string
	t     testing.TB
}

// NewDisk mounts a new one.
func NewDisk(t testing.TB) *Disk { return NewDiskIn(t, t.TempDir()) }

// NewDiskIn is NewDisk with its sparse image in a folder. While that is full, the disk takes writes, and fails to sync them.
func NewDiskIn(t testing.TB, folder string) *Disk {
	d := &Disk{Dir: t.TempDir(), image: filepath.Join(folder, "image"), t: t}
	Run(t, "mkfs.ext4", "-q", "-b", "4096", d.image, "1G")
	t.Cleanup(func() { unix.Unmount(d.Dir, unix.MNT_DETACH) })
	Run(t, "mount", "-o", "loop", d.image, d.Dir)
	return d
}

// CutPower fails all further I/O, and loses what has not been synced.
func (d *Disk) CutPower() {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	f, err := os.Open(d.Dir)
	Must(d.t, err)
	defer f.Close()
	Must(d.t, unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush))
}

// Stall blocks all writes until the test ends. Start what uses the disk first, so that it can be killed afterwards.
func (d *Disk) Stall() {
	const freeze, thaw = 0xc0045877, 0xc0045878 // FIFREEZE, FITHAW
	f, err := os.Open(d.Dir)
	Must(d.t, err)
	Must(d.t, unix.IoctlSetInt(int(f.Fd()), freeze, 0))
	d.t.Cleanup(func() {
		unix.IoctlSetInt(int(f.Fd()), thaw, 0)
		f.Close()
	})
}

// RestorePower mounts the disk again.
func (d *Disk) RestorePower() {
	// A copy, because a mount namespace that was made meanwhile may still hold the old one.
	Must(d.t, unix.Unmount(d.Dir, unix.MNT_DETACH))
	Run(d.t, "cp", "--sparse=always", d.image, d.image+".new")
	Must(d.t, os.Rename(d.image+".new", d.image))
	Run(d.t, "mount", "-o", "loop", d.image, d.Dir)
}

// RefuseWrites fails every write to a file on a Disk, even through a descriptor that is already open.
func RefuseWrites(t testing.TB, path string) {
	const immutable = 0x10 // FS_IMMUTABLE_FL
	f, err := os.Open(path)
	Must(t, err)
	defer f.Close()
	flags, err := unix.IoctlGetInt(int(f.Fd()), unix.FS_IOC_GETFLAGS)
	Must(t, err)
	Must(t, unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, flags|immutable))
}

// Run runs a command, which must succeed.
func Run(t testing.TB, name string, args ...string) {
	t.Helper()
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", name, err, out)
	}
}

// LoseWrite leaves what a failed sync does: the page cache has the first block of a file, and takes it for written, while the
// disk has zeros from off to the end of that block. The file must have been synced.
func (d *Disk) LoseWrite(path string, off int64) {
	const blockSize, blockOf = 4096, 1 // FIBMAP
	f, err := os.Open(path)
	Must(d.t, err)
	defer f.Close()
	block, err := unix.IoctlGetInt(int(f.Fd()), blockOf)
	Must(d.t, err)
	image, err := os.OpenFile(d.image, os.O_WRONLY, 0)
	Must(d.t, err)
	defer image.Close()
	_, err = image.WriteAt(make([]byte, blockSize-off), int64(block)*blockSize+off)
	Must(d.t, err)
}

// RotInode makes a file's inode fail its checksum. The file can then be neither opened nor removed. It mounts the disk anew.
func (d *Disk) RotInode(path string) {
	var file unix.Stat_t
	Must(d.t, unix.Stat(path, &file))
	Run(d.t, "mount", "-o", "remount,ro", d.Dir) // This empties the journal.
	Run(d.t, "debugfs", "-w", "-n", "-R", fmt.Sprintf("set_inode_field <%d> checksum 1", file.Ino), d.image)
	d.RestorePower()
}
