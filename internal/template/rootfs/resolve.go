package rootfs

import (
	"context"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// Resolved is an image as its registry has it now.
type Resolved struct {
	// Layers has the lowest first.
	Layers []Layer
	Config v1.Config
}

// Resolve reads the manifest and the configuration of src.Image, and none of its layers.
func Resolve(ctx context.Context, src Source) (Resolved, error) {
	from, err := parseImage(src)
	if err != nil {
		return Resolved{}, err
	}
	image, config, _, err := from.find(ctx)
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
	resolved := Resolved{Config: config.Config}
	for _, layer := range layers {
		digest, err := layer.Digest()
		if err != nil {
			return Resolved{}, from.explain(err)
		}
		resolved.Layers = append(resolved.Layers, Layer{digest.String(), from, layer})
	}
	return resolved, nil
}
