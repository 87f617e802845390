// Command image writes an OCI image of Torpor in OCI's layout. deploy/release.sh runs it.
//
// Usage: image FOLDER VERSION LAYER.tar...
package main

import (
	"fmt"
	"os"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

func main() {
	if len(os.Args) < 4 {
		fmt.Fprintln(os.Stderr, "usage: image FOLDER VERSION LAYER.tar...")
		os.Exit(2)
	}
	if err := write(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		fmt.Fprintln(os.Stderr, "image:", err)
		os.Exit(1)
	}
}

func write(folder, version string, layers []string) error {
	image := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err := mutate.ConfigFile(image, &v1.ConfigFile{
		OS:           "linux",
		Architecture: "amd64",
		RootFS:       v1.RootFS{Type: "layers"},
		Config: v1.Config{
			// tini reaps the processes that outlive their parents, and passes signals on.
			Entrypoint: []string{"/usr/bin/tini", "--", "/opt/torpor/torpor"},
			Cmd:        []string{"up", "--dir", "/var/lib/torpor"},
			Env:        []string{"PATH=/opt/torpor:/usr/sbin:/usr/bin:/sbin:/bin"},
			Volumes:    map[string]struct{}{"/var/lib/torpor": {}},
			Labels:     map[string]string{"org.opencontainers.image.title": "Torpor", "org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return err
	}
	for _, path := range layers {
		layer, err := tarball.LayerFromFile(path, tarball.WithMediaType(types.OCILayer))
		if err != nil {
			return err
		}
		if image, err = mutate.AppendLayers(image, layer); err != nil {
			return err
		}
	}
	out, err := layout.Write(folder, empty.Index)
	if err != nil {
		return err
	}
	tag := strings.ReplaceAll(version, "+", "_") // A tag may have no plus.
	return out.AppendImage(image, layout.WithAnnotations(map[string]string{
		"org.opencontainers.image.ref.name": "localhost/torpor:" + tag,
		"io.containerd.image.name":          "localhost/torpor:" + tag,
	}))
}
