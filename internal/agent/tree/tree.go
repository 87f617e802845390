// Package tree copies a file or a folder as a tar stream. The side that unpacks does not trust the side that packs.
package tree

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Unpack makes what Pack wrote into dst, as cp would: if dst is a folder, the copy goes into it,
// under the last part of src. Nothing outside the copy is written, whatever r holds.
// Owners and setuid bits are not kept. Nothing becomes writable by all, and what exists already keeps its mode.
func Unpack(r io.Reader, src, dst string) error { return guarded.unpack(r, src, dst) }

// UnpackInActor is like Unpack, but everything gets its source's mode.
func UnpackInActor(r io.Reader, src, dst string) error { return exact.unpack(r, src, dst) }

// A manner says how far the side that packs may choose modes.
type manner int

const (
	guarded manner = iota
	exact
)

func (m manner) unpack(r io.Reader, src, dst string) error {
	if info, err := os.Stat(dst); err == nil && info.IsDir() {
		if name := filepath.Base(src); filepath.IsLocal(name) {
			dst += "/" + name
		} else {
			dst += "/."
		}
	} else if dst == "" || os.IsPathSeparator(dst[len(dst)-1]) {
		return fmt.Errorf("there is no folder %q", dst)
	}
	in := tar.NewReader(r)
	top, err := in.Next()
	switch {
	case err != nil:
		return fmt.Errorf("read the copy: %w", err)
	case top.Typeflag == tar.TypeDir:
		return m.unpackFolder(in, top, dst)
	case top.Typeflag != tar.TypeReg:
		return errors.New("the copy is neither a file nor a folder")
	}
	switch info, _ := os.Lstat(dst); {
	case info == nil || info.Mode().IsRegular():
	case info.Mode().Type() == fs.ModeSymlink:
		// It is not followed, since an earlier copy may have planted it. Nor is it replaced, since it may be /dev/stdout.
		return fmt.Errorf("%s is a symlink: name the file that it leads to, or remove it", dst)
	default:
		return writeInto(dst, in)
	}
	folder, name := filepath.Split(dst)
	root, err := os.OpenRoot(cmp.Or(folder, "."))
	if err != nil {
		return err
	}
	defer root.Close()
	if m == exact {
		removeStrays(root, ".")
	}
	w := newWriter(root, m)
	defer w.close()
	return w.write(name, top, in)
}

// writeInto writes to a device or a FIFO.
func writeInto(path string, data io.Reader) error {
	f, err := os.OpenFile(path, deviceFlags, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, data)
	return cmp.Or(err, f.Close())
}

func (m manner) unpackFolder(in *tar.Reader, top *tar.Header, dst string) error {
	err := os.Mkdir(dst, m.whileFilling(top))
	isNew := err == nil
	if info, _ := os.Lstat(dst); !isNew && (info == nil || !info.IsDir()) {
		// A symlink is not followed, since an earlier copy may have planted it.
		return err
	}
	root, err := os.OpenRoot(dst)
	if err != nil {
		return err
	}
	defer root.Close()
	w := newWriter(root, m)
	defer w.close()
	var folders []*tar.Header // These get their modes and times at the end.
	top.Name = "."
	// If only what a folder holds is copied, the folder that takes it is no part of the copy.
	if isNew || m == exact && !strings.HasSuffix(dst, "/.") {
		folders = append(folders, top)
		letOwnerWrite(root, ".")
	}
	if !isNew && m == exact {
		removeStrays(root, ".")
	}
	copied := map[string]bool{} // It has the names that a hard link may lead to.
	for {
		h, err := in.Next()
		switch {
		case err == io.EOF:
			return m.finishFolders(root, folders)
		case err != nil:
			return fmt.Errorf("read the copy: %w", err)
		case !filepath.IsLocal(h.Name) || filepath.ToSlash(filepath.Clean(h.Name)) != h.Name:
			return fmt.Errorf("the copy has the name %q, which leads out of it", h.Name)
		case h.Typeflag == tar.TypeLink && !copied[h.Linkname]:
			return fmt.Errorf("the copy has a hard link to %q, which is not in it", h.Linkname)
		case h.Typeflag != tar.TypeDir:
			err = w.write(h.Name, h, in)
			copied[strings.Clone(h.Name)] = true
		default:
			if err = root.Mkdir(h.Name, m.whileFilling(h)); err == nil {
				folders = append(folders, h)
			} else if info, _ := root.Lstat(h.Name); info != nil && info.IsDir() {
				err = nil
				if m == exact {
					folders = append(folders, h)
					letOwnerWrite(root, h.Name)
					removeStrays(root, h.Name)
				}
			} else if info != nil && info.Mode().Type() == fs.ModeSymlink {
				// To follow it would overwrite files that the copy does not name.
				err = fmt.Errorf("%s is a symlink, and the copy has a folder of that name: remove the link", filepath.Join(dst, h.Name))
			}
		}
		if err != nil {
			return err
		}
	}
}

// letOwnerWrite opens a folder that an earlier copy has left read-only. If that fails, so will any write that needs it.
func letOwnerWrite(root *os.Root, folder string) {
	if info, err := root.Lstat(folder); err == nil && info.Mode()&0o700 != 0o700 {
		_ = root.Chmod(folder, info.Mode()|0o700)
	}
}

// finishFolders sets the modes and times of folders. It comes last, and goes from the inside out, because a
// folder may be read-only.
func (m manner) finishFolders(root *os.Root, folders []*tar.Header) error {
	for _, h := range slices.Backward(folders) {
		info, err := root.Lstat(h.Name)
		if err != nil {
			return err
		}
		mode := m.modeOf(h)
		if m == exact {
			mode |= info.Mode() & fs.ModeSetgid // The copy has no say in that bit.
		}
		err = errors.Join(root.Chtimes(h.Name, h.ModTime, h.ModTime), root.Chmod(h.Name, mode))
		isAnothers := m == exact && errors.Is(err, fs.ErrPermission)
		if err != nil && !isAnothers {
			return err
		}
	}
	return nil
}

// stickyBit is fs.ModeSticky in a tar.
const stickyBit = 0o1000

func (m manner) modeOf(h *tar.Header) fs.FileMode {
	if m == guarded {
		return fs.FileMode(h.Mode) & 0o775
	}
	return h.FileInfo().Mode() & (fs.ModePerm | fs.ModeSticky)
}

// whileFilling returns the mode that a folder has until the end. A copy that is cut leaves it so.
func (m manner) whileFilling(h *tar.Header) fs.FileMode { return m.modeOf(h).Perm() | 0o700 }
