package rootfs

import (
	"archive/tar"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"strings"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// spooledTar is a plain tar in a file, whose entries can be read in any order. An image's manifest may come after its layers.
type spooledTar struct {
	file *os.File
	// users counts the open entries, and the tar itself. The last to be closed closes the file.
	users atomic.Int64

	names    []string
	contents map[string]*io.SectionReader
	// links has the target of each symlink and hard link. `docker save` links a layer that an image has twice.
	links map[string]string
}

// spoolTar copies all of a tar. It lists the entries up to the first that shows that the tar is no saved image.
func spoolTar(r io.Reader) (*spooledTar, error) {
	file, err := spool(r)
	if err != nil {
		return nil, actor.Errorf(actor.BadRequest, "it cannot be copied to %s (%v): make room there, or save it again", os.TempDir(), err)
	}
	t := &spooledTar{file: file, contents: map[string]*io.SectionReader{}, links: map[string]string{}}
	t.users.Store(1)
	whole := t.reader()
	entries := tarstream.NewReader(whole)
	for memory := tarstream.Budget(nameMemory); ; {
		h, err := entries.Next()
		if err == io.EOF {
			return t, nil
		}
		if err == nil {
			err = checkEntry(h, &memory)
		}
		if err != nil {
			t.Close()
			return nil, err
		}
		name := strings.Clone(tarstream.Clean(h.Name))
		t.names = append(t.names, name)
		switch {
		case !mayBeOfSavedImage(name):
			return t, nil
		case h.Typeflag == tar.TypeReg:
			offset, _ := whole.Seek(0, io.SeekCurrent) // A SectionReader cannot fail at this.
			t.contents[name] = io.NewSectionReader(file, offset, h.Size)
		case h.Typeflag == tar.TypeSymlink:
			t.links[name] = strings.Clone(h.Linkname)
		case h.Typeflag == tar.TypeLink:
			t.links[name] = tarstream.Clean(h.Linkname)
		}
	}
}

func (t *spooledTar) reader() *io.SectionReader { return io.NewSectionReader(t.file, 0, math.MaxInt64) }

func (t *spooledTar) open(name string) (blob, error) {
	content := t.contents[resolve(name, func(name string) string { return t.links[name] })]
	if content == nil {
		return nil, fmt.Errorf("%.200s: %w", name, fs.ErrNotExist)
	}
	t.users.Add(1)
	return struct {
		io.ReaderAt
		io.Closer
	}{content, t}, nil
}

func (t *spooledTar) Close() error {
	if t.users.Add(-1) > 0 {
		return nil
	}
	return t.file.Close()
}
