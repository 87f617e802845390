package rootfs

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/torpor-dev/torpor/internal/actor"
)

// openImage downloads an image, with the credentials that `docker login` stored.
func openImage(ctx context.Context, reference string) (*layers, actor.Spec, error) {
	ref, err := name.ParseReference(reference)
	if err != nil {
		return nil, actor.Spec{}, actor.Errorf(actor.BadRequest,
			"--image %q is no image reference: give one such as python:3.13-slim or HOST/NAME:TAG", reference)
	}
	files := newLayers()
	config, err := pull(ctx, ref, files)
	if err != nil {
		files.Close()
		return nil, actor.Spec{}, actor.Errorf(actor.BadRequest,
			"cannot pull %s (%v): check the name and tag, and run `docker login` if it is private", ref, err)
	}
	spec, err := specOf(config, files)
	if err != nil {
		files.Close()
		return nil, actor.Spec{}, err
	}
	return files, spec, nil
}

func pull(ctx context.Context, ref name.Reference, into *layers) (*v1.ConfigFile, error) {
	image, err := remote.Image(ref, remote.WithContext(ctx), remote.WithAuthFromKeychain(authn.DefaultKeychain),
		remote.WithPlatform(v1.Platform{OS: "linux", Architecture: runtime.GOARCH}))
	if err != nil {
		return nil, err
	}
	list, err := image.Layers()
	if err != nil {
		return nil, err
	}
	for i, layer := range list {
		f, err := download(layer)
		if err == nil {
			err = into.push(f)
		}
		if err != nil {
			return nil, fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return image.ConfigFile()
}

// download checks a layer against its digest, and keeps it in a file that has no name.
func download(layer v1.Layer) (*os.File, error) {
	blob, err := layer.Compressed()
	if err != nil {
		return nil, err
	}
	defer blob.Close()
	f, err := os.CreateTemp("", "torpor-layer-")
	if err != nil {
		return nil, err
	}
	os.Remove(f.Name())
	if _, err := io.Copy(f, blob); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// specOf returns the command, environment, working folder and user that an image asks for.
func specOf(file *v1.ConfigFile, files *layers) (actor.Spec, error) {
	if file.Architecture != "" && file.Architecture != runtime.GOARCH {
		return actor.Spec{}, actor.Errorf(actor.BadRequest, "the image is for %s: use one built for linux/%s", file.Architecture, runtime.GOARCH)
	}
	c := file.Config
	spec := actor.Spec{Command: slices.Concat(c.Entrypoint, c.Cmd), Env: c.Env, Workdir: c.WorkingDir}
	if c.User == "" {
		return spec, nil
	}
	passwd, err := files.readFile("/etc/passwd")
	if err != nil {
		return spec, err
	}
	group, err := files.readFile("/etc/group")
	if err != nil {
		return spec, err
	}
	spec.User, err = numericUser(c.User, string(passwd), string(group))
	spec.Groups = otherGroups(c.User, string(passwd), string(group))
	return spec, err
}
