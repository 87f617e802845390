package tree

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// deviceFlags open a device or a pipe.
const deviceFlags = os.O_WRONLY

// writer makes the entries of a copy that are not folders.
type writer struct {
	root   *os.Root
	manner manner
}

func newWriter(root *os.Root, m manner) *writer { return &writer{root, m} }

func (w *writer) close() {}

// write makes an entry, and renames it to name once it is whole. So it never writes through a link.
func (w *writer) write(name string, h *tar.Header, data io.Reader) error {
	temp := filepath.Join(filepath.Dir(name), tempName())
	defer w.root.Remove(temp)
	err := w.make(temp, h, data)
	if err == nil {
		err = w.root.Rename(temp, name)
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", name, err)
	}
	return nil
}

func (w *writer) make(name string, h *tar.Header, data io.Reader) error {
	switch h.Typeflag {
	case tar.TypeLink:
		return w.root.Link(h.Linkname, name)
	case tar.TypeSymlink:
		return w.root.Symlink(h.Linkname, name)
	case tar.TypeReg:
		f, err := w.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, w.manner.modeOf(h).Perm())
		if err != nil {
			return err
		}
		_, err = io.Copy(f, data)
		return cmp.Or(err, f.Close(), w.root.Chtimes(name, h.ModTime, h.ModTime))
	}
	return errors.New("it is not a file, a folder or a link")
}
