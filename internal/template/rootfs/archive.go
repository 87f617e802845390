package rootfs

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// archive is a tar that holds a root file system.
type archive struct {
	io.Closer
	name string
	tar  *tarstream.Reader
}

// mostPeeked is how much of a tar is held in memory while its first entries are looked at.
const mostPeeked = 4 << 20

// openArchive returns a tar's own files, or those of the image that it holds. The tar may be a pipe.
func openArchive(name string) (_ sourceTree, _ Image, err error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, Image{}, actor.Errorf(actor.BadRequest, "--rootfs needs a folder or a tar: %v", err)
	}
	plain, err := Decompress(f)
	if err != nil {
		f.Close()
		return nil, Image{}, actor.Errorf(actor.BadRequest, "%s cannot be decompressed (%v): make or download it again", name, err)
	}
	var head bytes.Buffer
	mayBeImage, err := beginsLikeAnImage(plain, &head)
	whole := io.MultiReader(&head, plain)
	if err == nil && !mayBeImage {
		return &archive{f, name, tarstream.NewReader(whole)}, Image{}, nil
	}
	defer f.Close()
	var spooled *spooledTar
	if err == nil {
		spooled, err = spoolTar(whole)
	}
	if err != nil {
		return nil, Image{}, fmt.Errorf("%s: %w", name, err)
	}
	if !isSavedImage(spooled.names) {
		return &archive{spooled, name, tarstream.NewReader(spooled.reader())}, Image{}, nil
	}
	defer spooled.Close()
	return openSaved(name, spooled.open)
}

// beginsLikeAnImage reads a tar up to its first file, and keeps in head what it has read.
// It also refuses early a file that is no tar.
func beginsLikeAnImage(r io.Reader, head *bytes.Buffer) (bool, error) {
	for entries := tarstream.NewReader(io.TeeReader(r, head)); head.Len() < mostPeeked; {
		h, err := entries.Next()
		switch {
		case err == io.EOF:
			return false, nil
		case err != nil:
			return false, err
		case h.Typeflag != tar.TypeDir || !mayBeOfSavedImage(h.Name):
			return mayBeOfSavedImage(h.Name), nil
		}
	}
	return true, nil
}

func (a *archive) writeTo(out *output) error {
	for {
		h, err := a.tar.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = out.add(h, a.tar)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", a.name, err)
		}
	}
}

// overlaid is a tree, and then some tars.
type overlaid struct {
	sourceTree
	over []io.Reader
}

func (o overlaid) writeTo(out *output) error {
	if err := o.sourceTree.writeTo(out); err != nil {
		return err
	}
	for _, r := range o.over {
		plain, err := Decompress(r)
		if err != nil {
			return err
		}
		if err := (&archive{name: "the added files", tar: tarstream.NewReader(plain)}).writeTo(out); err != nil {
			return err
		}
	}
	return nil
}
