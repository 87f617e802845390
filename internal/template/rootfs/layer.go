package rootfs

import (
	"archive/tar"
	"context"
	"io"
	"os"
	"path"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// Layer is one layer of an image in a registry.
type Layer struct {
	// Digest is that of its download, which is checked against it.
	Digest string
	from   remoteImage
	layer  v1.Layer
}

// Walk downloads the layer, and shows visit the entries that make it out of the layers below. Its whiteouts come first,
// as tarstream's removals, since they spare what their own layer adds.
func (l Layer) Walk(ctx context.Context, visit func(*tar.Header, io.Reader) error) error {
	f, err := retryIfCut(ctx, func() (*os.File, error) { return download(l.layer) })
	if err != nil {
		return l.from.explain(err)
	}
	alone := &layers{blobs: []blob{f}, memory: nameMemory}
	defer alone.Close()
	err = alone.scan(0, func(_ position, h *tar.Header, _ io.Reader) error {
		if err := checkEntry(h, &alone.memory); err != nil {
			return err
		}
		if removal := removalOf(h); removal != nil {
			return visit(removal, nil)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return alone.scan(0, func(_ position, h *tar.Header, data io.Reader) error {
		if removalOf(h) != nil {
			return nil
		}
		h.Name = tarstream.Clean(h.Name)
		h.PAXRecords = escapeXattrs(h.PAXRecords)
		if h.Typeflag != tar.TypeReg {
			h.Size = 0
		}
		return visit(h, data)
	})
}

// removalOf returns nil for an entry that is no whiteout.
func removalOf(h *tar.Header) *tar.Header {
	dir, name := path.Split(tarstream.Clean(h.Name))
	if name == opaqueWhiteout {
		return tarstream.RemoveContents.Of(dir)
	}
	if removed, ok := strings.CutPrefix(name, whiteoutPrefix); ok {
		return tarstream.RemoveName.Of(dir + removed)
	}
	return nil
}
