package unpack

import (
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// remove carries out a removal of a clean, absolute name. It does nothing if the way there has a symlink or a file,
// since a layer that puts a folder in the place of those does not mean what they lead to.
func (t tree) remove(name string, what tarstream.Removal) error {
	folder := name
	if what == tarstream.RemoveName {
		folder = path.Dir(name)
	}
	fd, err := t.openResolving(folder, unix.O_RDONLY|unix.O_DIRECTORY, unix.RESOLVE_NO_SYMLINKS)
	if err == unix.ENOENT || err == unix.ENOTDIR || err == unix.ELOOP {
		return nil
	}
	if err != nil {
		return err
	}
	dir := os.NewFile(uintptr(fd), folder)
	defer dir.Close()
	names := []string{path.Base(name)}
	if folder == name {
		if names, err = dir.Readdirnames(0); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := os.RemoveAll(dirEntry{fd, name}.path()); err != nil {
			return err
		}
	}
	return nil
}
