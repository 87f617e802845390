// Package rootfs turns a folder, a tar or an OCI image into the one flat tar
// that a template is built from.
package rootfs

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

const (
	// maxPath is the longest path that Linux takes.
	maxPath = 4096
	// nameMemory bounds the bytes that are spent on remembering names. It is enough for three million of them.
	nameMemory = 1 << 30
)

// Source says where a template's files come from. It has a Path or an Image.
type Source struct {
	// Path is a folder, or a tar that is plain or compressed with gzip, zstd, bzip2 or xz.
	// It holds a root file system, or an image in the format of `docker save` or in OCI's layout.
	Path string
	// Image is an OCI reference.
	Image string
	// Login is for the registry of Image. If it is nil, the credentials that `docker login` stored are used.
	Login authn.Authenticator
	// Dial, if it is not nil, makes every connection of the pull, with no proxy.
	Dial Dialer
	// Over has further tars, plain or compressed, which are unpacked in order before the copies.
	Over []io.Reader
	// Copies are SRC:DST pairs, added in order and owned by root. A folder's
	// contents are merged into DST. A file becomes DST, or goes into it if DST
	// is a folder or ends in a slash.
	Copies []string
}

// Dialer is as in http.Transport.
type Dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// Open returns the files as one tar, in which later entries replace earlier
// ones. An error that is found only on the way comes from Read.
func Open(ctx context.Context, src Source) (io.ReadCloser, Image, error) {
	copies, err := parseCopies(src.Copies)
	if err != nil {
		return nil, Image{}, err
	}
	var files sourceTree
	var image Image
	switch {
	case (src.Path == "") == (src.Image == ""):
		err = actor.Errorf(actor.BadRequest, "give either --rootfs or --image")
	case src.Image != "":
		files, image, err = openImage(ctx, src)
	default:
		files, image, err = openPath(src.Path)
	}
	if err != nil {
		return nil, Image{}, err
	}
	if len(src.Over) > 0 {
		files = overlaid{files, src.Over}
	}
	return stream(ctx, files, image.folders, copies), image, nil
}

// stream returns the tar that write makes, and closes files once that has ended.
func stream(ctx context.Context, files sourceTree, folders []string, copies []copyRule) io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		defer files.Close()
		defer context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })()
		w.CloseWithError(write(w, files, folders, copies))
	}()
	return r
}

// sourceTree is a folder, an archive or an image: the files that the copies are added to.
type sourceTree interface {
	writeTo(*output) error
	io.Closer
}

func openPath(name string) (sourceTree, Image, error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, Image{}, actor.Errorf(actor.BadRequest, "--rootfs needs a folder or a tar: %v", err)
	}
	if info.IsDir() {
		return openFolder(name)
	}
	return openArchive(name)
}

// write writes the whole tar: the files, then the folders that must exist, and then the copies.
func write(w io.Writer, files sourceTree, folders []string, copies []copyRule) error {
	buf := bufio.NewWriterSize(w, 256<<10)
	out := &output{
		tar:      tar.NewWriter(buf),
		folders:  map[string]bool{"/": true},
		symlinks: map[string]string{},
		memory:   nameMemory,
	}
	if err := files.writeTo(out); err != nil {
		return err
	}
	for _, name := range folders {
		if err := out.add(&tar.Header{Typeflag: tar.TypeDir, Name: tarstream.IfMissing(name), Mode: 0o755}, nil); err != nil {
			return err
		}
	}
	// The unpacker makes these last, but a copy must find them.
	for _, name := range tarstream.EssentialFolders {
		if err := out.remember(&tar.Header{Typeflag: tar.TypeDir, Name: tarstream.IfMissing(name)}); err != nil {
			return err
		}
	}
	for _, c := range copies {
		if err := c.writeTo(out); err != nil {
			return err
		}
	}
	if err := out.tar.Close(); err != nil {
		return err
	}
	return buf.Flush()
}

// output is the flat tar. It remembers enough to tell whether a copy's DST is a folder.
type output struct {
	tar *tar.Writer
	// folders says of each name so far whether it is a folder, and symlinks has the targets of the links.
	// Their keys come from placeOf.
	folders  map[string]bool
	symlinks map[string]string
	memory   tarstream.Budget
}

// add writes one entry. data is read only for a regular file.
func (o *output) add(h *tar.Header, data io.Reader) error {
	if err := checkEntry(h, &o.memory); err != nil {
		return err
	}
	if err := cmp.Or(tarstream.CheckACLs(h), o.remember(h)); err != nil {
		return err
	}
	name := tarstream.Clean(h.Name)

	h.Format = tar.FormatPAX // PAX is the only format that holds nanoseconds and extended attributes.
	if h.Typeflag != tar.TypeReg {
		h.Size = 0
	}
	if err := o.tar.WriteHeader(h); err != nil {
		return fmt.Errorf("add %s: %w", name, err)
	}
	if h.Size > 0 {
		if _, err := io.CopyN(o.tar, data, h.Size); err != nil {
			return fmt.Errorf("add %s: %w", name, err)
		}
	}
	return nil
}

// remember notes what an entry leaves in the tree, in the place where the unpacker will put it.
func (o *output) remember(h *tar.Header) error {
	if h.Typeflag == tar.TypeDir && tarstream.IsIfMissing(h.Name) && o.isFolder(h.Name) {
		return nil
	}
	name := o.placeOf(h.Name)
	// The caller has paid for the entry's own name, but symlinks can lead to a longer one.
	if more := len(name) - len(tarstream.Clean(h.Name)); more > 0 {
		if err := o.memory.Spend(more); err != nil {
			return err
		}
	}
	for dir := path.Dir(name); !o.folders[dir]; dir = path.Dir(dir) {
		if err := o.memory.Spend(len(dir)); err != nil {
			return err
		}
		o.folders[dir] = true
	}
	o.folders[name] = h.Typeflag == tar.TypeDir || name == "/"
	if h.Typeflag == tar.TypeSymlink {
		o.symlinks[name] = strings.Clone(h.Linkname) // Without a copy, the string would keep the whole header in memory.
	} else {
		delete(o.symlinks, name)
	}
	return nil
}

// checkEntry refuses an entry that could not be unpacked, or remembered.
func checkEntry(h *tar.Header, memory *tarstream.Budget) error {
	if max(len(h.Name), len(h.Linkname)) > maxPath {
		return tooLong(h)
	}
	return memory.Spend(len(h.Name) + len(h.Linkname))
}

func tooLong(h *tar.Header) error {
	return actor.Errorf(actor.BadRequest, "the path of %.200q, or what it links to, is over %d bytes long: remove that entry", h.Name, maxPath)
}

func (o *output) isFolder(name string) bool { return o.folders[resolve(name, o.readlink)] }

// placeOf follows the symlinks in all of an entry's name but its last part.
func (o *output) placeOf(name string) string {
	name = tarstream.Clean(name)
	if len(o.symlinks) == 0 {
		return name
	}
	return path.Join(resolve(path.Dir(name), o.readlink), path.Base(name))
}

func (o *output) readlink(name string) string { return o.symlinks[name] }

// resolve follows the symlinks in a path. readlink must return "" for a name that is no symlink. resolve gives up at a
// path that is longer than maxPath, and returns that path.
func resolve(name string, readlink func(string) string) string {
	const maxLinks = 40
	at, rest := "/", strings.Split(name, "/")
	for links := 0; len(rest) > 0 && len(at) <= maxPath; {
		next := path.Join(at, rest[0])
		rest = rest[1:]
		target := readlink(next)
		if target == "" || links == maxLinks {
			at = next
			continue
		}
		links++
		if path.IsAbs(target) {
			at = "/"
		}
		rest = append(strings.Split(target, "/"), rest...)
	}
	return at
}
