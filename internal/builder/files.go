package builder

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Files are what a step copies in from the machine that builds.
type Files struct {
	walk func(step.Visitor) error
	// Digest covers names, kinds, modes, owners and contents. It leaves times out, since a fresh checkout changes all of those.
	Digest string
}

// NewFiles reads the files once, for their digest. They are read again only if their step is not cached.
func NewFiles(walk func(step.Visitor) error) (f *Files, err error) {
	f = &Files{walk: walk}
	f.Digest, err = f.send(io.Discard)
	return f, err
}

// OneFile returns the Files of a source that has these contents, and the name, mode and owner of h.
func OneFile(h tar.Header, contents []byte) (*Files, error) {
	return NewFiles(func(visit step.Visitor) error { return VisitFile(h, contents, visit) })
}

// VisitFile shows visit such a source.
func VisitFile(h tar.Header, contents []byte, visit step.Visitor) error {
	h.Typeflag = tar.TypeReg
	h.Size = int64(len(contents))
	h.ModTime = time.Now()
	step.MarkAsSource(&h)
	return visit(&h, bytes.NewReader(contents))
}

// writeTo writes the files as a tar. It fails before the tar's end if they have changed, so that they are not cached as the old ones.
func (f *Files) writeTo(w io.Writer) error {
	digest, err := f.send(w)
	if err == nil && digest != f.Digest {
		err = errors.New("its files have changed since the build began: build again")
	}
	return err
}

func (f *Files) send(w io.Writer) (digest string, _ error) {
	sum := sha256.New()
	out := tar.NewWriter(w)
	write := step.Into(out)
	err := f.walk(func(h *tar.Header, data io.Reader) error {
		describe(sum, h)
		return write(h, io.TeeReader(data, sum))
	})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%x", sum.Sum(nil)), out.Close()
}

func describe(sum hash.Hash, h *tar.Header) {
	fmt.Fprintf(sum, "%q %q %c %o %d %d %d %q\n", h.Name, h.Linkname, h.Typeflag, h.Mode, h.Uid, h.Gid, h.Size, h.PAXRecords)
}

// WalkTar shows visit the entries of a tar, which may be compressed, but for its devices.
// If r does not begin like a tar, isTar is false, and visit has seen nothing.
func WalkTar(r io.Reader, visit step.Visitor) (isTar bool, _ error) {
	plain, err := rootfs.Decompress(r)
	if err != nil {
		return false, err
	}
	return walkPlainTar(plain, visit)
}

func walkPlainTar(plain io.Reader, visit step.Visitor) (isTar bool, _ error) {
	for entries := tarstream.NewReader(plain); ; isTar = true {
		h, err := entries.Next()
		if err == io.EOF {
			return isTar, nil
		}
		if err != nil {
			return isTar, err
		}
		if h.Typeflag == tar.TypeChar || h.Typeflag == tar.TypeBlock {
			continue
		}
		if err := visit(h, entries); err != nil {
			return true, err
		}
	}
}
