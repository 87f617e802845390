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
// Owners and setuid bits are not kept.
func Unpack(r io.Reader, src, dst string) error {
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
		return unpackFolder(in, top, dst)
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
	w := newWriter(root)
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

func unpackFolder(in *tar.Reader, top *tar.Header, dst string) error {
	made := map[string]*tar.Header{} // It holds only the new folders, since those that existed keep their modes.
	if err := os.Mkdir(dst, 0o700); err == nil {
		made["."] = top
	} else if info, _ := os.Lstat(dst); info == nil || !info.IsDir() {
		// A symlink is not followed, since an earlier copy may have planted it.
		return err
	}
	root, err := os.OpenRoot(dst)
	if err != nil {
		return err
	}
	defer root.Close()
	w := newWriter(root)
	defer w.close()
	order := []string{"."}
	copied := map[string]bool{} // It has the names that a hard link may lead to.
	for {
		h, err := in.Next()
		switch {
		case err == io.EOF:
			return finishFolders(root, order, made)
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
			if err = root.Mkdir(h.Name, 0o700); err == nil {
				order = append(order, h.Name)
				made[h.Name] = h
			} else if info, _ := root.Lstat(h.Name); info != nil && info.IsDir() {
				err = nil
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

// finishFolders sets the modes and times of the new folders. It comes last, and goes from the inside out, because a
// folder may be read-only.
func finishFolders(root *os.Root, order []string, made map[string]*tar.Header) error {
	for _, name := range slices.Backward(order) {
		if h := made[name]; h != nil {
			if err := errors.Join(root.Chtimes(name, h.ModTime, h.ModTime), root.Chmod(name, modeOf(h))); err != nil {
				return err
			}
		}
	}
	return nil
}

// modeOf returns an entry's mode, without the bit that would let every user of this machine write.
func modeOf(h *tar.Header) fs.FileMode { return fs.FileMode(h.Mode) & 0o775 }
