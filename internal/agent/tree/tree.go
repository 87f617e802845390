// Package tree copies a file or a folder as a tar stream. The side that unpacks does not trust the side that packs.
package tree

import (
	"archive/tar"
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// maxUnsized bounds a file that does not know its size, and so is read into memory.
const maxUnsized = 64 << 20

// Pack writes src as an entry called ".", and then what it holds. It follows src itself if that is a
// symlink, and no other. Devices, FIFOs and sockets are left out.
func Pack(w io.Writer, src string) error {
	info, err := os.Stat(src)
	if err != nil {
		return err
	}
	if !info.IsDir() && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is neither a file nor a folder", src)
	}
	out := tar.NewWriter(w)
	if err := pack(out, src, ".", info); err != nil {
		return err
	}
	return out.Close()
}

// pack writes the file at path as the entry name, and then anything that it holds.
func pack(out *tar.Writer, path, name string, info fs.FileInfo) (err error) {
	h := &tar.Header{Name: name, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime().Truncate(time.Second)}
	switch info.Mode().Type() {
	case 0: // A regular file has no type bits.
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		h.Typeflag = tar.TypeReg
		h.Size = info.Size()
		var content io.Reader = f
		if h.Size == 0 {
			// The files of /proc claim to be empty.
			text, err := io.ReadAll(io.LimitReader(f, maxUnsized+1))
			if err != nil {
				return err
			}
			if len(text) > maxUnsized {
				return fmt.Errorf("%s claims to be empty, and has over %d MiB", path, maxUnsized>>20)
			}
			h.Size = int64(len(text))
			content = bytes.NewReader(text)
		}
		if err := out.WriteHeader(h); err != nil {
			return err
		}
		if _, err = io.CopyN(out, content, h.Size); err == io.EOF {
			err = fmt.Errorf("%s shrank while it was being copied", path)
		}
		return err
	case fs.ModeSymlink:
		h.Typeflag = tar.TypeSymlink
		if h.Linkname, err = os.Readlink(path); err != nil {
			return err
		}
		return out.WriteHeader(h)
	case fs.ModeDir:
		h.Typeflag = tar.TypeDir
		files, err := os.ReadDir(path)
		if err != nil {
			return err
		}
		if err := out.WriteHeader(h); err != nil {
			return err
		}
		for _, file := range files {
			info, err := file.Info()
			if err != nil {
				return err
			}
			if err := pack(out, path+"/"+info.Name(), filepath.Join(name, info.Name()), info); err != nil {
				return err
			}
		}
	}
	return nil
}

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
	return unpack(root, name, top, in)
}

// writeInto writes to a device or a FIFO.
func writeInto(path string, data io.Reader) error {
	f, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NOCTTY, 0)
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
	order := []string{"."}
	for {
		h, err := in.Next()
		switch {
		case err == io.EOF:
			return finishFolders(root, order, made)
		case err != nil:
			return fmt.Errorf("read the copy: %w", err)
		case !filepath.IsLocal(h.Name) || filepath.Clean(h.Name) != h.Name:
			return fmt.Errorf("the copy has the name %q, which leads out of it", h.Name)
		case h.Typeflag != tar.TypeDir:
			err = unpack(root, h.Name, h, in)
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

// unpack replaces a file only once the new one is whole, and never writes through a link.
// A file that replaces another gets its mode, and its owner if this user may give that.
func unpack(root *os.Root, name string, h *tar.Header, data io.Reader) error {
	err := create(root, name, h, data)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	old, err := root.Lstat(name)
	if err != nil {
		return err
	}
	if !old.Mode().IsRegular() && old.Mode().Type() != fs.ModeSymlink {
		return fmt.Errorf("%q is in the way, and is neither a file nor a symlink", name)
	}
	inherits := old.Mode().IsRegular() && h.Typeflag == tar.TypeReg
	if inherits {
		h.Mode = 0o600 // Nobody else may open it while it is written.
	}
	temp := filepath.Join(filepath.Dir(name), ".copy-"+rand.Text())
	if err := create(root, temp, h, data); err != nil {
		return err
	}
	if inherits {
		owner := old.Sys().(*syscall.Stat_t)
		_ = root.Lchown(temp, int(owner.Uid), int(owner.Gid))
		err = root.Chmod(temp, old.Mode().Perm())
	}
	if err == nil {
		err = root.Rename(temp, name)
	}
	if err != nil {
		_ = root.Remove(temp)
	}
	return err
}

func create(root *os.Root, name string, h *tar.Header, data io.Reader) error {
	if h.Typeflag == tar.TypeSymlink {
		return root.Symlink(h.Linkname, name)
	}
	if h.Typeflag != tar.TypeReg {
		return fmt.Errorf("the copy has %q, which is not a file, a folder or a symlink", h.Name)
	}
	f, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, modeOf(h))
	if err != nil {
		return err
	}
	_, err = io.Copy(f, data)
	if err = cmp.Or(err, f.Close()); err != nil {
		_ = root.Remove(name)
		return fmt.Errorf("write %q: %w", name, err)
	}
	return root.Chtimes(name, h.ModTime, h.ModTime)
}
