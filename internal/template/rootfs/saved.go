package rootfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// A folder or a tar may hold an image that was saved, and not a root file system: `docker save` writes one format, and OCI's
// layout is the other. It is told by its names, of which no root file system has only these.

const (
	dockerManifest = "manifest.json"
	ociIndex       = "index.json"
	// maxDocument bounds a manifest or a configuration.
	maxDocument = 16 << 20
)

var savedName = regexp.MustCompile(
	`^(blobs|ingest|oci-layout|index\.json|manifest\.json|repositories|version|(sha256:)?[0-9a-f]{64}(\.[a-z.]+)?)$`)

// mayBeOfSavedImage reports whether an image that was saved can have an entry. macOS's tar adds ._NAME beside each NAME.
func mayBeOfSavedImage(entry string) bool {
	top, _, _ := strings.Cut(tarstream.Clean(entry)[1:], "/")
	return top == "" || top == ".DS_Store" || strings.HasPrefix(top, "._") || savedName.MatchString(top)
}

// isSavedImage takes all the entries of a tar, or those at the top of a folder.
func isSavedImage(entries []string) bool {
	has := func(pattern string) bool {
		return slices.ContainsFunc(entries, func(entry string) bool {
			matches, _ := path.Match(pattern, tarstream.Clean(entry)[1:]) // The patterns below are sound.
			return matches
		})
	}
	hasBlobs := has("oci-layout") || has("blobs") || has("blobs/*/*") || has("*"+strings.Repeat("[0-9a-f]", 64)+"*")
	hasOthers := slices.ContainsFunc(entries, func(entry string) bool { return !mayBeOfSavedImage(entry) })
	return hasBlobs && (has(dockerManifest) || has(ociIndex)) && !hasOthers
}

// savedFiles opens the files of an image that was saved.
type savedFiles func(name string) (blob, error)

// savedImage is one of the images that were saved together.
type savedImage struct {
	names  []string
	config *v1.ConfigFile
	// configFile and layers are paths.
	configFile string
	layers     []string
}

// openSaved reads the image in the folder or the tar that is called source.
func openSaved(source string, files savedFiles) (*layers, Image, error) {
	return assemble(func(into *layers) (*v1.ConfigFile, error) {
		image, err := files.choose()
		for i := 0; err == nil && i < len(image.layers); i++ {
			var layer blob
			if layer, err = files.openChecked(image.layers[i]); err == nil {
				err = into.push(layer)
			}
		}
		if _, explained := err.(*actor.Error); err != nil && !explained {
			err = actor.Errorf(actor.BadRequest,
				"%s holds an image that cannot be read (%v): save it again, with `docker save` or as an OCI archive", source, err)
		}
		return image.config, err
	})
}

// choose returns the one image that suits a guest. Docker writes both lists, and only its own is sure to name no missing file.
func (files savedFiles) choose() (savedImage, error) {
	images, err := files.dockerImages()
	if errors.Is(err, fs.ErrNotExist) {
		images, err = files.ociImages(ociIndex, nil, deepestIndex)
	}
	for i := 0; err == nil && i < len(images); i++ {
		err = files.decode(images[i].configFile, &images[i].config)
		if err == nil && images[i].config == nil {
			err = fmt.Errorf("%s is empty", images[i].configFile)
		}
	}
	if err == nil && len(images) == 0 {
		err = errors.New("it lists no image for linux/" + runtime.GOARCH + " whose files it has")
	}
	if err == nil {
		images, err = bestSuited(images, func(image savedImage) *v1.Platform { return platformOfConfig(image.config) })
	}
	if err != nil {
		return savedImage{}, err
	}
	var names []string
	several := false
	for _, image := range images {
		names = append(names, image.names...)
		several = several || image.configFile != images[0].configFile
	}
	if several {
		return savedImage{}, actor.Errorf(actor.BadRequest, "--rootfs holds several images, %.100q: save only one", names[:min(len(names), 10)])
	}
	return images[0], nil
}

func (files savedFiles) dockerImages() (images []savedImage, err error) {
	var list tarball.Manifest
	err = files.decode(dockerManifest, &list)
	for _, entry := range list {
		images = append(images, savedImage{names: entry.RepoTags, configFile: entry.Config, layers: entry.Layers})
	}
	return images, err
}

// ociImages lists the images that an index leads to. A layout may lack the files of other platforms, and those are left out.
func (files savedFiles) ociImages(indexFile string, names []string, depth int) (images []savedImage, _ error) {
	var index v1.IndexManifest
	if err := files.decode(indexFile, &index); err != nil {
		return nil, err
	}
	for _, entry := range index.Manifests {
		names := names
		if name := entry.Annotations["org.opencontainers.image.ref.name"]; name != "" {
			names = []string{name}
		}
		var more []savedImage
		var err error
		switch {
		case rankOf(entry.Platform) < 0:
		case entry.MediaType.IsIndex() && depth > 1:
			more, err = files.ociImages(blobPath(entry), names, depth-1)
		case entry.MediaType.IsImage():
			more, err = files.ociImage(blobPath(entry), names)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		images = append(images, more...)
	}
	return images, nil
}

// ociImage returns the image of a manifest, or none if that describes something else, such as a signature.
func (files savedFiles) ociImage(manifestFile string, names []string) ([]savedImage, error) {
	var manifest v1.Manifest
	if err := files.decode(manifestFile, &manifest); err != nil || !manifest.Config.MediaType.IsConfig() {
		return nil, err
	}
	image := savedImage{names: names, configFile: blobPath(manifest.Config)}
	for _, layer := range manifest.Layers {
		image.layers = append(image.layers, blobPath(layer))
	}
	return []savedImage{image}, nil
}

func blobPath(entry v1.Descriptor) string {
	return path.Join("blobs", entry.Digest.Algorithm, entry.Digest.Hex)
}

func (files savedFiles) decode(name string, into any) error {
	f, err := files.openChecked(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := json.NewDecoder(io.NewSectionReader(f, 0, maxDocument)).Decode(into); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// openChecked compares a file with the digest in its name, if it has one.
func (files savedFiles) openChecked(name string) (blob, error) {
	f, err := files(name)
	want, hasDigest := strings.CutPrefix(name, "blobs/sha256/")
	if err != nil || !hasDigest {
		return f, err
	}
	got, _, err := v1.SHA256(io.NewSectionReader(f, 0, math.MaxInt64))
	if err == nil && got.Hex != want {
		err = fmt.Errorf("%s does not match its digest", name)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
