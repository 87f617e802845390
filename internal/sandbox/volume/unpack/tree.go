package unpack

import (
	"crypto/rand"
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// tree is the folder that is being filled. Every path goes through open, for
// which the kernel treats that folder as /, whatever symlinks and ".." say.
// Nothing else changes the tree meanwhile.
type tree struct{ root int }

func (t tree) open(name string, flags int) (int, error) {
	return t.openResolving(name, flags, unix.RESOLVE_NO_MAGICLINKS)
}

func (t tree) openResolving(name string, flags int, resolve uint64) (int, error) {
	how := &unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: unix.RESOLVE_IN_ROOT | resolve}
	for {
		// Any rename or mount on the machine makes a lookup with ".." ask to be repeated.
		if fd, err := unix.Openat2(t.root, name, how); err != unix.EAGAIN && err != unix.EINTR {
			return fd, err
		}
	}
}

// dirEntry is a name in an open folder. Calls on it do not follow a symlink of that name.
type dirEntry struct {
	dir  int
	name string
}

func (p dirEntry) close() { unix.Close(p.dir) }

// path returns a path to the entry, for the system calls that take no folder.
func (p dirEntry) path() string { return fmt.Sprintf("/proc/self/fd/%d/%s", p.dir, p.name) }

// stat returns the entry's status, or zeros if it does not exist.
func (p dirEntry) stat() (st unix.Stat_t) {
	_ = unix.Fstatat(p.dir, p.name, &st, unix.AT_SYMLINK_NOFOLLOW)
	return st
}

func (p dirEntry) isFolder() bool { return p.stat().Mode&unix.S_IFMT == unix.S_IFDIR }

// replace calls create, and if something is in its way, removes that and calls it again.
func (p dirEntry) replace(create func() error) error {
	err := create()
	if err != unix.EEXIST {
		return err
	}
	if err := os.RemoveAll(p.path()); err != nil {
		return err
	}
	return create()
}

// moveFolderAside renames the folder at a clean, absolute name, if there is one. A guest can make a folder of any depth
// and size, and to remove it would take a descriptor for each level, and time without bound.
func (t tree) moveFolderAside(name string) error {
	p, err := t.find(name)
	if err != nil {
		return nil // Whoever goes on to create the entry makes its parents, or reports what is wrong with them.
	}
	defer p.close()
	if !p.isFolder() {
		return nil
	}
	return unix.Renameat(p.dir, p.name, p.dir, p.name+".was-"+rand.Text())
}

// find opens the parent of a clean, absolute name.
func (t tree) find(name string) (dirEntry, error) {
	dir, base := path.Split(name)
	if base == "" {
		base = "."
	}
	fd, err := t.open(dir, unix.O_PATH|unix.O_DIRECTORY)
	return dirEntry{fd, base}, err
}

// prepare is find, but makes the parents that are missing.
func (t tree) prepare(name string) (dirEntry, error) {
	p, err := t.find(name)
	if err != unix.ENOENT {
		return p, err
	}
	links := 0
	if err := t.makeFolders(path.Dir(name), &links); err != nil {
		return p, err
	}
	return t.find(name)
}

// makeFolders is `mkdir -p`, and also makes what a dangling symlink points at.
// name is not cleaned, because what ".." means depends on the symlinks before it.
func (t tree) makeFolders(name string, links *int) error {
	if fd, err := t.open(name, unix.O_PATH|unix.O_DIRECTORY); err == nil {
		return unix.Close(fd)
	} else if err != unix.ENOENT {
		return err
	}
	dir, base := path.Split(strings.TrimRight(name, "/"))
	if err := t.makeFolders(dir, links); err != nil || base == "." || base == ".." {
		return err
	}
	parent, err := t.open(dir, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	p := dirEntry{parent, base}
	defer p.close()
	if err := unix.Mkdirat(p.dir, p.name, 0o700); err == nil {
		return unix.Fchmodat(p.dir, p.name, 0o755, 0)
	} else if err != unix.EEXIST {
		return err
	}
	target, err := os.Readlink(p.path())
	if err != nil {
		return nil // Making its parents has made it.
	}
	const maxLinks = 40
	*links++
	if *links > maxLinks {
		return unix.ELOOP
	}
	if !path.IsAbs(target) {
		target = dir + target
	}
	return t.makeFolders(target, links)
}
