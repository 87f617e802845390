package rootfs

import (
	"context"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// Resolved is an image as its registry has it now.
type Resolved struct {
	// Reference names the image by its digest, so it always leads to the same files.
	Reference string
	Config    v1.Config
}

// Resolve reads the manifest and the configuration of src.Image, and none of its layers.
func Resolve(ctx context.Context, src Source) (Resolved, error) {
	from, err := parseImage(src)
	if err != nil {
		return Resolved{}, err
	}
	_, config, digest, err := from.find(ctx)
	if err == nil {
		err = checkPlatform(config)
	}
	if err != nil {
		return Resolved{}, from.explain(err)
	}
	return Resolved{Reference: from.ref.Context().Digest(digest).String(), Config: config.Config}, nil
}
