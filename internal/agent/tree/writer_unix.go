//go:build unix

package tree

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/inode"
)

// deviceFlags open a device or a FIFO.
const deviceFlags = os.O_WRONLY | syscall.O_NOFOLLOW | syscall.O_NOCTTY

// writer makes the entries of a copy that are not folders.
//
// Only root finds a folder, which keeps the copy inside it. Each call after that takes the folder's descriptor and a name with no
// slash, and follows no symlink. Root's own calls would walk the whole path again, at several times the cost.
type writer struct {
	root   *os.Root
	manner manner
	// folder is that of the last entry, or nil. folderName is its name in root.
	folder     *os.File
	folderName string
	// temp is the name that each entry has until it is whole.
	temp   string
	buffer []byte
}

func newWriter(root *os.Root, m manner) *writer {
	return &writer{root: root, manner: m, temp: tempName(), buffer: make([]byte, 256<<10)}
}

func (w *writer) close() {
	if w.folder != nil {
		w.folder.Close()
		w.folder = nil
	}
}

// enter returns the descriptor of a folder, which is valid until the next call.
func (w *writer) enter(name string) (_ int, err error) {
	if w.folder == nil || name != w.folderName {
		w.close()
		if w.folder, err = w.root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0); err != nil {
			return 0, err
		}
		w.folderName = name
	}
	return int(w.folder.Fd()), nil
}

// write makes an entry, and renames it to name once it is whole. So it never writes through a link.
func (w *writer) write(name string, h *tar.Header, data io.Reader) error {
	folder, err := w.enter(filepath.Dir(name))
	if err == nil {
		err = w.replace(folder, filepath.Base(name), h, data)
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", name, err)
	}
	return nil
}

// replace gives a file that replaces another its owner, if this user may give that. A guarded copy gives it its mode too.
func (w *writer) replace(folder int, name string, h *tar.Header, data io.Reader) error {
	var old unix.Stat_t
	exists := unix.Fstatat(folder, name, &old, unix.AT_SYMLINK_NOFOLLOW) == nil
	kind := old.Mode & unix.S_IFMT
	replacesFIFO := kind == unix.S_IFIFO && (h.Typeflag == tar.TypeFifo || h.Typeflag == tar.TypeLink)
	if exists && kind != unix.S_IFREG && kind != unix.S_IFLNK && !replacesFIFO {
		return errors.New("something is in the way that is neither a file nor a symlink")
	}
	var err error
	switch h.Typeflag {
	case tar.TypeLink:
		err = w.root.Link(h.Linkname, filepath.Join(w.folderName, w.temp))
	case tar.TypeSymlink:
		err = unix.Symlinkat(h.Linkname, folder, w.temp)
	case tar.TypeFifo:
		mode := w.manner.modeOf(h).Perm()
		if err = makeFIFO(folder, w.temp, mode); err == nil && w.manner == exact {
			err = unix.Fchmodat(folder, w.temp, uint32(mode), 0)
		}
	case tar.TypeReg:
		err = w.makeFile(folder, h, data, old)
	default:
		err = errors.New("it is not a file, a folder, a link or a FIFO")
	}
	if err == nil && h.Typeflag != tar.TypeLink {
		err = setTimes(folder, w.temp, h)
	}
	if err == nil && w.manner == exact && kind == unix.S_IFREG && h.Typeflag == tar.TypeReg {
		err = inode.Replace(folder, w.temp, name, h.ModTime)
	} else if err == nil {
		err = unix.Renameat(folder, w.temp, folder, name)
	}
	if err != nil || h.Typeflag == tar.TypeLink { // A rename leaves both names if they were of one file.
		_ = unix.Unlinkat(folder, w.temp, 0)
	}
	return err
}

// makeFile writes a regular file. old describes what it will replace, or is zero.
func (w *writer) makeFile(folder int, h *tar.Header, data io.Reader, old unix.Stat_t) error {
	inherits := old.Mode&unix.S_IFMT == unix.S_IFREG
	mode := w.manner.modeOf(h).Perm()
	if inherits {
		mode = 0o600 // Nobody else may open it while it is written.
	}
	fd, err := unix.Openat(folder, w.temp, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, uint32(mode))
	if err != nil {
		return err
	}
	f := os.NewFile(uintptr(fd), w.temp)
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, data, w.buffer)
	if err == nil && inherits {
		_ = f.Chown(int(old.Uid), int(old.Gid))
	}
	if err == nil && w.manner == exact {
		err = f.Chmod(w.manner.modeOf(h))
	} else if err == nil && inherits {
		err = f.Chmod(os.FileMode(old.Mode).Perm())
	}
	return cmp.Or(err, f.Close())
}

func setTimes(folder int, name string, h *tar.Header) error {
	modified, err := unix.TimeToTimespec(h.ModTime)
	if err != nil {
		return err
	}
	return unix.UtimesNanoAt(folder, name, []unix.Timespec{modified, modified}, unix.AT_SYMLINK_NOFOLLOW)
}
