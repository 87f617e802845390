package rootfs

import (
	"archive/tar"
	"cmp"
	"context"
	"io"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// Resolved is an image as its registry has it now.
type Resolved struct {
	// Layers has the lowest first.
	Layers []Layer
	Config v1.Config

	file *v1.ConfigFile
	// pinned is the image's reference by its digest.
	pinned name.Digest
}

// Resolve reads the manifest and the configuration of src.Image, and none of its layers.
func Resolve(ctx context.Context, src Source) (Resolved, error) {
	from, err := parseImage(src)
	if err != nil {
		return Resolved{}, err
	}
	image, config, digest, err := from.find(ctx)
	if err == nil {
		err = checkPlatform(config)
	}
	var layers []v1.Layer
	if err == nil {
		layers, err = image.Layers()
	}
	if err != nil {
		return Resolved{}, from.explain(err)
	}
	resolved := Resolved{Config: config.Config, file: config, pinned: from.ref.Context().Digest(digest)}
	for _, layer := range layers {
		digest, err := layer.Digest()
		if err != nil {
			return Resolved{}, from.explain(err)
		}
		resolved.Layers = append(resolved.Layers, Layer{digest.String(), from, layer})
	}
	return resolved, nil
}

// OpenRest is Open for a caller that has the image's layers already. The tar has only what goes over those, and first removes some names.
// The layers are downloaded only if they are needed to find the image's user, or where a copy goes.
func (r Resolved) OpenRest(ctx context.Context, src Source, remove ...string) (io.ReadCloser, Image, error) {
	copies, err := parseCopies(src.Copies)
	if err != nil {
		return nil, Image{}, err
	}
	var files *layers
	var image Image
	if r.Config.User == "" && len(copies) == 0 {
		files, image, err = assemble(func(*layers) (*v1.ConfigFile, error) { return r.file, nil })
	} else {
		src.Image = r.pinned.String()
		files, image, err = openImage(ctx, src)
	}
	if err != nil {
		return nil, Image{}, err
	}
	image.Digest = r.pinned.DigestStr()
	return stream(ctx, stored{files, remove}, image.folders, copies), image, nil
}

// stored is files that are in a template already. They are only remembered, for the copies.
type stored struct {
	sourceTree
	remove []string
}

func (s stored) writeTo(out *output) error {
	kept := out.tar
	out.tar = tar.NewWriter(io.Discard)
	err := s.sourceTree.writeTo(out)
	out.tar = kept
	if err == nil { // A tar may not be empty.
		err = kept.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: tarstream.IfMissing("/")})
	}
	for _, name := range s.remove {
		err = cmp.Or(err, kept.WriteHeader(tarstream.RemoveName.Of(name)))
	}
	return err
}
