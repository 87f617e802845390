package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

// root is a folder that is held open from the moment at which it is first found. Every name is looked up from that
// descriptor, so a mount, an unmount or a rename cannot put another folder in its place.
//
// It is not an os.Root, which can neither rename without replacing nor follow a link to another disk.
type root struct {
	path string // path is absolute.

	mu   sync.Mutex
	held *os.File // held is guarded by mu. It is nil while there is no folder at path.
}

// hold returns the folder. The error is fs.ErrNotExist if there has been none yet.
func (r *root) hold() (*os.File, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held != nil {
		return r.held, nil
	}
	dir, err := pagecache.Open(r.path, unix.O_RDONLY|unix.O_DIRECTORY)
	r.held = dir
	return dir, err
}

// isDisplaced reports whether another folder than the one that is held is at the path.
func (r *root) isDisplaced() bool {
	dir, err := r.hold()
	if err != nil {
		return false
	}
	held, heldErr := dir.Stat()
	now, err := os.Stat(r.path)
	return heldErr == nil && err == nil && !os.SameFile(held, now)
}

// use calls fn with the folder's descriptor, which stays open until fn has returned.
func (r *root) use(fn func(dir int) error) error {
	dir, err := r.hold()
	if err != nil {
		return err
	}
	raw, err := dir.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = fn(int(fd)) }); closed != nil {
		return fmt.Errorf("use %s: %w", r.path, closed)
	}
	return err
}

// call makes a system call on a name in the folder. op names the call in an error.
func (r *root) call(op, name string, syscall func(dir int) error) error {
	return r.use(func(dir int) error {
		err := syscall(dir)
		for err == unix.EINTR {
			err = syscall(dir)
		}
		if err != nil {
			return &fs.PathError{Op: op, Path: filepath.Join(r.path, name), Err: err}
		}
		return nil
	})
}

// create makes the folder itself if there is none, and syncs its name.
func (r *root) create() error {
	if _, err := r.hold(); errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(r.path, 0o700); err != nil {
			return err
		}
	}
	return r.syncDir("..")
}

func (r *root) open(name string, flags int) (file *os.File, err error) {
	err = r.call("open", name, func(dir int) error {
		fd, err := unix.Openat(dir, name, flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			file = os.NewFile(uintptr(fd), filepath.Join(r.path, name))
		}
		return err
	})
	return file, err
}

// mkdir makes a folder, unless it exists.
func (r *root) mkdir(name string) error {
	err := r.call("mkdir", name, func(dir int) error { return unix.Mkdirat(dir, name, 0o700) })
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// find returns fs.ErrNotExist if nothing has the name.
func (r *root) find(name string) error {
	return r.call("stat", name, func(dir int) error { return unix.Fstatat(dir, name, new(unix.Stat_t), 0) })
}

func (r *root) remove(name string) error {
	return r.call("remove", name, func(dir int) error { return unix.Unlinkat(dir, name, 0) })
}

// rename gives a file a name that no file has. The error is fs.ErrExist if one does.
func (r *root) rename(from, to string) error {
	err := r.call("rename", to, func(dir int) error { return unix.Renameat2(dir, from, dir, to, unix.RENAME_NOREPLACE) })
	if !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOSYS) {
		return err
	}
	// Some file systems, such as NFS, have no such rename. A link never replaces a file either.
	if err := r.call("link", to, func(dir int) error { return unix.Linkat(dir, from, dir, to, 0) }); err != nil {
		return err
	}
	_ = r.remove(from) // If this fails, the next start removes it.
	return nil
}

// list returns the names in a folder.
func (r *root) list(name string) ([]string, error) {
	dir, err := r.open(name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(-1)
}

func (r *root) syncDir(name string) error {
	dir, err := r.open(name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

func (r *root) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held == nil {
		return nil
	}
	return r.held.Close()
}
