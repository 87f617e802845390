package agent

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// An upload takes its target's place by a rename, so that no program reads a part of it. Only where a rename cannot do is the
// target overwritten: if it is a mount point, or is a setting in /proc or /sys.
//
// Nothing here calls fsync, which would have every upload's answer wait for a checkpoint.

// putInPlace gives the file at path the contents of gathered.
// It keeps its mode, its attributes, its links and, but for takeOver, its owner.
func (u *upload) putInPlace(path string, gathered *os.File) error {
	old, err := os.Stat(path)
	if hasLinks(old) {
		u.uploads.relinking.Lock()
		defer u.uploads.relinking.Unlock()
		old, err = os.Stat(path)
	}
	switch {
	case isNotFound(err):
		err = u.makeFolders(filepath.Dir(path))
	case err == nil && !old.Mode().IsRegular():
		err = notAFile(path)
	}
	if err != nil {
		return err
	}
	path = endOfLinks(path)
	names := []string{path}
	if hasLinks(old) {
		if names = allNames(path, old); names == nil {
			return protocol.Errorf(protocol.AlreadyExists, "%s has hard links that were not found, since they are under a mount "+
				"or have just changed: try again, or remove the file first", path)
		}
	}
	err = u.renameOver(gathered, names, old)
	if errors.Is(err, syscall.EXDEV) {
		var beside *os.File
		if beside, err = os.CreateTemp(filepath.Dir(path), ".upload-"); err != nil && old != nil && !errors.Is(err, syscall.ENOSPC) {
			return u.overwriteWith(path, gathered)
		}
		if err == nil {
			err = u.copyAndRename(gathered, beside, names, old)
		}
	}
	if errors.Is(err, syscall.EBUSY) {
		return u.overwriteWith(path, gathered)
	}
	return err
}

func hasLinks(file fs.FileInfo) bool { return file != nil && file.Sys().(*syscall.Stat_t).Nlink > 1 }

// endOfLinks returns the name that path leads to, which need not exist.
func endOfLinks(path string) string {
	const maxLinks = 40
	for range maxLinks {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			folder, _ := filepath.Split(path) // Dir and Join would drop a "..", which may follow a symlink.
			target = folder + target
		}
		path = target
	}
	return path
}

// copyAndRename is renameOver for a target on another file system, where beside is.
func (u *upload) copyAndRename(gathered, beside *os.File, names []string, old fs.FileInfo) error {
	defer beside.Close()
	_, err := gathered.Seek(0, io.SeekStart)
	if err == nil {
		err = copyAt(beside, 0, gathered)
	}
	if err == nil {
		err = u.renameOver(beside, names, old)
	}
	if err != nil {
		_ = os.Remove(beside.Name())
	}
	return err
}

// renameOver gives a file each of names, of which none is a symlink. old describes the file that has them, or is nil.
func (u *upload) renameOver(f *os.File, names []string, old fs.FileInfo) error {
	var err error
	if old == nil {
		err = cmp.Or(f.Chown(u.uid, u.gid), f.Chmod(0o644))
	} else {
		owner := old.Sys().(*syscall.Stat_t)
		err = cmp.Or(f.Chown(int(owner.Uid), int(owner.Gid)), f.Chmod(old.Mode()), copyAttributes(names[0], f.Name()), u.takeOver(f, old))
	}
	if err == nil {
		err = setMetadata(f.Name(), u.metadata)
	}
	if err != nil {
		return err
	}
	if old == nil && u.throughE2B {
		return u.createAsE2B(f, names[0])
	}
	from := f.Name()
	if old != nil {
		from += overwriteMark
		if err := os.Rename(f.Name(), from); err != nil {
			return err
		}
	}
	if err = renameToAll(from, names); err != nil {
		_ = os.Rename(from, f.Name()) // The caller removes it by that name.
	}
	return err
}

// createAsE2B gives a file a name that is new. A watch then reports a creation, a change of attributes and a write, as at E2B.
func (u *upload) createAsE2B(f *os.File, name string) error {
	if err := os.Rename(f.Name(), name); err != nil {
		return err
	}
	// These two are only for their events, and the file may be gone again.
	_ = f.Chown(-1, u.gid)
	_ = unix.UtimesNanoAt(unix.AT_FDCWD, name, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_NOW}}, unix.AT_SYMLINK_NOFOLLOW)
	return nil
}

// overwriteMark is in the name that an upload has just before it replaces a file. A watch tells that from a creation by it.
const overwriteMark = ".torpor-overwrite"

// takeOver gives a file to the user who writes it, if the call has come through E2B's API. That clears its setuid bit.
func (u *upload) takeOver(f *os.File, old fs.FileInfo) error {
	if owner := old.Sys().(*syscall.Stat_t); !u.throughE2B || int(owner.Uid) == u.uid && int(owner.Gid) == u.gid {
		return nil
	}
	return f.Chown(u.uid, u.gid)
}

func copyAttributes(from, to string) error {
	if size, _ := unix.Listxattr(from, nil); size <= 0 {
		return nil
	}
	buffer := make([]byte, 64<<10) // No attribute is larger, and no list of them.
	size, _ := unix.Listxattr(from, buffer)
	for name := range strings.SplitSeq(string(buffer[:max(size, 0)]), "\x00") {
		if size, err := unix.Getxattr(from, name, buffer); err == nil {
			if err := unix.Setxattr(to, name, buffer[:size], 0); err != nil {
				return &fs.PathError{Op: "keep the attributes of", Path: from, Err: err}
			}
		}
	}
	return nil
}

// overwriteWith copies gathered into the file at path.
func (u *upload) overwriteWith(path string, gathered *os.File) error {
	size, err := gathered.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	target, info, err := openFile(path, os.O_WRONLY)
	if err != nil {
		return err
	}
	err = u.transfers.overwrite(info, func() error { return overwrite(target, gathered, size) })
	if err == nil && hasLinks(info) { // Any other file here is a mount point or a setting.
		err = u.takeOver(target, info)
	}
	if err = cmp.Or(err, target.Close()); err != nil {
		return err
	}
	return setMetadata(path, u.metadata)
}

// overwrite replaces the contents of a file. What needs new room is written first, so a full disk leaves the file as it was.
func overwrite(target *os.File, content io.ReaderAt, size int64) error {
	// The length is taken only now, since this upload may have waited for another.
	info, err := target.Stat()
	if err != nil {
		return err
	}
	oldSize := info.Size()
	if size > oldSize {
		if err := copyAt(target, oldSize, io.NewSectionReader(content, oldSize, size-oldSize)); err != nil {
			_ = target.Truncate(oldSize)
			return err
		}
	}
	if err := copyAt(target, 0, io.NewSectionReader(content, 0, min(size, oldSize))); err != nil || size >= oldSize {
		return err
	}
	return target.Truncate(size)
}
