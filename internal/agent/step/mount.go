package step

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// A Mount shows files to one command, and leaves nothing in the step's result.
//
// A guest cannot mount in its first namespace, and a command in another could not use every account. So the files are renamed
// into the place of the target, and back. They come from MountFolder, where an earlier Op has put them, and a later one finds them.
type Mount struct {
	// Target is absolute. It is empty if the command gets only Variable.
	Target string `json:",omitzero"`
	// Variable, if it is set, is given the contents of the mount's file.
	Variable string `json:",omitzero"`
	// Owner and Mode are those of the empty folder that the command gets if there are no files.
	Owner Owner  `json:",omitzero"`
	Mode  uint32 `json:",omitzero"`
	// ReadOnly makes each write to the files fail.
	ReadOnly bool `json:",omitzero"`
}

const mountsFolder = protocol.Program + "-mounts"

// MountFolder returns where the files of a command's mount are, before and after it runs.
func MountFolder(index int) string { return fmt.Sprintf("%s/%d", mountsFolder, index) }

// mounting is the work of putting a command's mounts in place.
type mounting struct {
	// env has the variables that they add.
	env  []string
	undo []func() error
}

// add puts one mount in place. One that is inside another must come after it.
func (m *mounting) add(mount Mount, files string) error {
	if _, err := os.Lstat(files); err != nil {
		err := cmp.Or(makeFolders(files, nil), os.Chown(files, mount.Owner.UID, mount.Owner.GID), unix.Chmod(files, mount.Mode))
		if err != nil {
			return err
		}
	}
	if mount.Variable != "" {
		value, err := os.ReadFile(files)
		if err != nil {
			return err
		}
		m.env = append(m.env, mount.Variable+"="+string(value))
	}
	if mount.Target == "" {
		return nil
	}
	target := mount.Target
	if resolved, err := filepath.EvalSymlinks(target); err == nil {
		target = resolved
	}
	if err := m.makeParent(target); err != nil {
		return err
	}
	return m.cover(target, files)
}

// makeParent makes the folders above a target. They go again, unless the command has put something else in them.
func (m *mounting) makeParent(name string) error {
	parent := path.Dir(name)
	if isFolder(parent) {
		return nil
	}
	if err := m.makeParent(parent); err != nil {
		return err
	}
	m.undo = append(m.undo, func() error {
		_ = unix.Rmdir(parent)
		return nil
	})
	return os.Mkdir(parent, 0o755)
}

// cover puts files in the place of target. Its undoing goes by the open folder, since the command may rename that or one above it.
func (m *mounting) cover(target, files string) error {
	folder, err := unix.Open(path.Dir(target), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	mounted, err := unix.Open(files, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil && err != unix.ELOOP { // A symlink cannot be held open, and has no contents to carry off.
		return err
	}
	name, covered := path.Base(target), files+"-covered"
	if err := os.Rename(target, covered); err == nil {
		m.undo = append(m.undo, func() error {
			if err := unix.Renameat(unix.AT_FDCWD, covered, folder, name); err != unix.ENOENT {
				return err
			}
			// The command has deleted the folder.
			return cmp.Or(os.RemoveAll(target), makeFolders(path.Dir(target), nil), os.Rename(covered, target))
		})
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.undo = append(m.undo, func() error {
		if err := unix.Renameat(folder, name, unix.AT_FDCWD, files); err != nil && err != unix.ENOENT {
			return err
		}
		if isElsewhere(mounted, files) {
			return fmt.Errorf("the command has moved the mount %s, which would then stay in the template: copy it instead", target)
		}
		return nil
	})
	return os.Rename(files, target)
}

// isElsewhere reports whether an open file has a name, and not the given one.
func isElsewhere(fd int, name string) bool {
	var open, named unix.Stat_t
	if unix.Fstat(fd, &open) != nil || open.Nlink == 0 {
		return false
	}
	return unix.Lstat(name, &named) != nil || named.Ino != open.Ino
}

// end puts back what the mounts have covered.
func (m *mounting) end() (err error) {
	for _, undo := range slices.Backward(m.undo) {
		err = cmp.Or(err, undo())
	}
	return err
}
