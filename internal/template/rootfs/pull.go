package rootfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// A part of an image is asked for this often, with a pause that begins at firstPause and doubles. Both are judgements.
	mostTries  = 5
	firstPause = 100 * time.Millisecond
	// deepestIndex bounds the indexes that lead to other indexes.
	deepestIndex = 4
	// largestConfig bounds an image's configuration, which is read into memory. It is twice what OCI asks registries to take for a manifest.
	largestConfig = 8 << 20
)

// errCut marks a layer whose answer began, and then failed.
var errCut = errors.New("the download was cut or damaged")

// remoteImage is an image in a registry, and the way to reach that and log in.
type remoteImage struct {
	ref     name.Reference
	options []remote.Option
}

func parseImage(src Source) (remoteImage, error) {
	ref, err := name.ParseReference(src.Image)
	if err != nil {
		return remoteImage{}, actor.Errorf(actor.BadRequest,
			"%q is no image reference: give one such as python:3.13-slim or HOST/NAME:TAG", src.Image)
	}
	login := remote.WithAuthFromKeychain(authn.DefaultKeychain)
	if src.Login != nil {
		login = remote.WithAuth(src.Login)
	}
	options := []remote.Option{login}
	if src.Dial != nil {
		direct := remote.DefaultTransport.(*http.Transport).Clone()
		direct.DialContext = src.Dial
		direct.Proxy = nil
		options = append(options, remote.WithTransport(direct))
	}
	return remoteImage{ref, options}, nil
}

// openImage downloads an image.
func openImage(ctx context.Context, src Source) (*layers, Image, error) {
	from, err := parseImage(src)
	if err != nil {
		return nil, Image{}, err
	}
	var digest string
	files, image, err := assemble(func(into *layers) (config *v1.ConfigFile, err error) {
		var image v1.Image
		if image, config, digest, err = from.find(ctx); err == nil {
			err = pullLayers(ctx, image, into)
		}
		return config, from.explain(err)
	})
	image.Digest = digest
	return files, image, err
}

func (from remoteImage) explain(err error) error {
	if _, explained := err.(*actor.Error); err != nil && !explained {
		return actor.Errorf(actor.BadRequest, "cannot pull %s (%v): %s", from.ref, err, adviceFor(err))
	}
	return err
}

func adviceFor(err error) string {
	refusal, refused := errors.AsType[*transport.Error](err)
	_, local := errors.AsType[*fs.PathError](err)
	switch {
	case refused && refusal.StatusCode < 500 && refusal.StatusCode != http.StatusTooManyRequests:
		return "check the name and tag, and run `docker login` if it is private"
	case local:
		return "its layers need room in " + os.TempDir()
	}
	return "check the registry's name and the way to it, and try again"
}

// find returns the image with its configuration and its digest.
func (from remoteImage) find(ctx context.Context) (image v1.Image, config *v1.ConfigFile, digest string, err error) {
	// Each try begins afresh, since an image remembers the part that it got of its configuration.
	image, err = retryIfCut(ctx, func() (v1.Image, error) {
		image, err := findImage(ctx, from.ref, from.options)
		if err == nil {
			config, err = configOf(image)
		}
		return image, err
	})
	if err != nil {
		return nil, nil, "", err
	}
	hash, err := image.Digest()
	return image, config, hash.String(), err
}

func configOf(image v1.Image) (*v1.ConfigFile, error) {
	manifest, err := image.Manifest()
	if err != nil {
		return nil, err
	}
	// The library reads no more than this size, but takes a negative one for no bound.
	if size := manifest.Config.Size; size < 0 || size > largestConfig {
		return nil, actor.Errorf(actor.BadRequest, "the image's configuration has %d bytes, and may have %d MiB", size, largestConfig>>20)
	}
	return image.ConfigFile()
}

func pullLayers(ctx context.Context, image v1.Image, into *layers) error {
	list, err := image.Layers()
	if err != nil {
		return err
	}
	for i, layer := range list {
		f, err := retryIfCut(ctx, func() (*os.File, error) { return download(layer) })
		if err == nil {
			err = into.push(f)
		}
		if err != nil {
			return fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return nil
}

// findImage follows indexes to the image for a guest. The library's own choice is the first of the architecture, whatever its variant.
func findImage(ctx context.Context, ref name.Reference, options []remote.Option) (v1.Image, error) {
	for range deepestIndex {
		found, err := remote.Get(ref, append(slices.Clip(options), remote.WithContext(ctx))...)
		if err != nil {
			return nil, err
		}
		if !found.MediaType.IsIndex() {
			return found.Image()
		}
		index, err := v1.ParseIndexManifest(bytes.NewReader(found.Manifest))
		if err != nil {
			return nil, err
		}
		best, err := bestSuited(index.Manifests, platformOfEntry)
		if err != nil {
			return nil, err
		}
		ref = ref.Context().Digest(best[0].Digest.String())
	}
	return nil, errors.New("its indexes lead to no image")
}

// retryIfCut tries again if an answer ends early. The library does so only for one that has not begun.
func retryIfCut[Part any](ctx context.Context, get func() (Part, error)) (Part, error) {
	for tries := 1; ; tries++ {
		part, err := get()
		cut := errors.Is(err, errCut) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
		if !cut || tries == mostTries || wait.Sleep(ctx, firstPause<<(tries-1)) != nil {
			return part, err
		}
	}
}

// download checks a layer against its digest, and keeps it in a file that has no name.
func download(layer v1.Layer) (*os.File, error) {
	blob, err := layer.Compressed()
	if err != nil {
		return nil, err
	}
	defer blob.Close()
	f, err := spool(blob)
	if _, local := errors.AsType[*fs.PathError](err); err != nil && !local {
		err = fmt.Errorf("%w: %w", errCut, err)
	}
	return f, err
}

// spool copies r to a file that has no name.
func spool(r io.Reader) (*os.File, error) {
	f, err := os.CreateTemp("", "torpor-image-")
	if err != nil {
		return nil, err
	}
	os.Remove(f.Name())
	// Behind a plain writer, the file does not put its own name on an error of r's.
	if _, err := io.Copy(struct{ io.Writer }{f}, r); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
