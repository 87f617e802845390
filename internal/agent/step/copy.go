package step

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Copy puts files in place.
type Copy struct {
	// Dest is absolute, or begins with Home. It is a folder if it ends in a slash, or is one already.
	Dest string
	// Mode is for ParseMode, and changes that of every file and folder.
	Mode string `json:",omitzero"`
}

// Unpack reads the files of a copy, and merges them into Dest. If owner is not nil, it owns them, and any folders that are made for them.
//
// It trusts the files, and follows the symlinks that it meets: it runs in the sandbox that they are for.
func (c *Copy) Unpack(files io.Reader, owner *Owner) error {
	modeOf, err := ParseMode(c.Mode)
	if err != nil {
		return err
	}
	u := unpacker{Copy: c, owner: owner, modeOf: modeOf, buf: make([]byte, 256<<10)}
	u.isFolder = strings.HasSuffix(c.Dest, "/") || isFolder(c.Dest)
	c.Dest = followLinks(path.Clean(c.Dest))
	for entries := tar.NewReader(files); ; {
		h, err := entries.Next()
		if err == io.EOF {
			break
		}
		if err == nil {
			err = u.add(h, entries)
		}
		if err != nil {
			return err
		}
	}
	// A folder gets its time last, since each entry in it changes that.
	for _, h := range slices.Backward(u.folders) {
		if err := u.describe(h); err != nil {
			return err
		}
	}
	return nil
}

type unpacker struct {
	*Copy
	owner  *Owner
	modeOf ModeChange
	buf    []byte
	// isFolder says whether Dest is a folder, and isFile whether a source has become Dest.
	isFolder, isFile bool
	// lastParent is a folder that is known to exist. A system call is dear in a sandbox.
	lastParent string
	folders    []*tar.Header
}

func isFolder(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.IsDir()
}

// followLinks returns where a name leads if it is a symlink, although nothing may be there.
func followLinks(name string) string {
	const mostLinks = 40 // Linux follows as many.
	for range mostLinks {
		target, err := os.Readlink(name)
		if err != nil {
			break
		}
		if folder, err := filepath.EvalSymlinks(path.Dir(name)); err == nil && !path.IsAbs(target) {
			target = path.Join(folder, target)
		}
		name = path.Clean(target)
	}
	return name
}

func (u *unpacker) placeOf(name string) string { return path.Join(u.Dest, path.Clean("/"+name)) }

// add makes one entry, whose name it changes to the absolute one.
func (u *unpacker) add(h *tar.Header, data io.Reader) error {
	if u.isFile {
		return fmt.Errorf("there are several sources, so the destination must be a folder: write %s/", u.Dest)
	}
	u.isFile = IsSource(h) && !u.isFolder
	u.isFolder = !u.isFile
	h.Name = u.placeOf(h.Name)
	if u.isFile {
		h.Name = u.Dest
	}
	if top, _, _ := strings.Cut(h.Name[1:], "/"); slices.Contains(ofTheKernel, top) {
		return nil
	}
	if parent := path.Dir(h.Name); parent != u.lastParent {
		if err := makeFolders(parent, u.owner); err != nil {
			return err
		}
		u.lastParent = parent
	}
	if h.Typeflag == tar.TypeDir {
		return u.addFolder(h)
	}
	err := u.create(h, data)
	if errors.Is(err, fs.ErrExist) {
		if err := unix.Unlink(h.Name); err != nil {
			return fmt.Errorf("replace %s with a file: %w", h.Name, err)
		}
		err = u.create(h, data)
	}
	if err != nil || h.Typeflag == tar.TypeLink {
		return err
	}
	return u.describe(h)
}

// addFolder leaves as they are a destination that exists, and a symlink to a folder, such as /bin.
func (u *unpacker) addFolder(h *tar.Header) error {
	err := os.Mkdir(h.Name, 0o755)
	if errors.Is(err, fs.ErrExist) {
		if !isFolder(h.Name) {
			return fmt.Errorf("cannot copy a folder to %s, which is a file", h.Name)
		}
		if info, err := os.Lstat(h.Name); err != nil || !info.IsDir() || h.Name == u.Dest {
			return err
		}
	} else if err != nil {
		return err
	}
	if h.Name == u.Dest && path.Dir(u.Dest) != mountsFolder { // A copy takes only what its source holds, and a mount the source itself.
		h = &tar.Header{Typeflag: tar.TypeDir, Name: h.Name, Mode: 0o755, ModTime: h.ModTime}
	}
	u.folders = append(u.folders, h)
	return nil
}

func (u *unpacker) create(h *tar.Header, data io.Reader) error {
	switch h.Typeflag {
	case tar.TypeSymlink:
		return os.Symlink(h.Linkname, h.Name)
	case tar.TypeLink:
		return os.Link(u.placeOf(h.Linkname), h.Name)
	case tar.TypeFifo:
		return unix.Mkfifo(h.Name, 0o600)
	}
	f, err := os.OpenFile(h.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, data, u.buf) // Behind a plain writer, the file uses our buffer.
	return cmp.Or(err, f.Close())
}

// describe sets an entry's owner, and then what a change of owner would clear.
func (u *unpacker) describe(h *tar.Header) error {
	owner := cmp.Or(u.owner, &Owner{h.Uid, h.Gid})
	err := unix.Lchown(h.Name, owner.UID, owner.GID)
	if err == nil && h.Typeflag != tar.TypeSymlink {
		err = os.Chmod(h.Name, u.modeOf(h))
	}
	for key, value := range h.PAXRecords {
		if name, ok := strings.CutPrefix(key, xattrPrefix); ok && err == nil {
			if err = unix.Lsetxattr(h.Name, name, []byte(value), 0); err == unix.ENOTSUP {
				err = nil // An archive may have attributes of another system's.
			}
		}
	}
	if err == nil {
		at := unix.Timespec{Sec: h.ModTime.Unix(), Nsec: int64(h.ModTime.Nanosecond())}
		err = unix.UtimesNanoAt(unix.AT_FDCWD, h.Name, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil {
		return fmt.Errorf("set the owner, mode and time of %s: %w", h.Name, err)
	}
	return nil
}

// makeFolders is os.MkdirAll, and gives those that it makes to owner, unless that is nil.
func makeFolders(name string, owner *Owner) error {
	if info, err := os.Stat(name); err == nil && info.IsDir() || errors.Is(err, unix.ELOOP) {
		return err
	}
	name = followLinks(name)
	if err := makeFolders(path.Dir(name), owner); err != nil {
		return err
	}
	if err := os.Mkdir(name, 0o755); err != nil || owner == nil {
		return err
	}
	return os.Chown(name, owner.UID, owner.GID)
}
