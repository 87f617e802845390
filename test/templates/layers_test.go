package templates

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/torpor-dev/torpor/test/rig"
)

// layerOf takes pairs of a name and contents. A name that ends in a slash is a folder's, and "->" begins the target of a symlink.
func layerOf(t *testing.T, files ...string) []byte {
	var layer bytes.Buffer
	w := tar.NewWriter(&layer)
	for pair := range slices.Chunk(files, 2) {
		h := &tar.Header{Name: pair[0], Mode: 0o755, Size: int64(len(pair[1]))}
		if target, ok := strings.CutPrefix(pair[1], "->"); ok {
			h = &tar.Header{Name: pair[0], Typeflag: tar.TypeSymlink, Linkname: target}
		}
		rig.Check(t, w.WriteHeader(h))
		_, err := w.Write([]byte(pair[1][:h.Size]))
		rig.Check(t, err)
	}
	rig.Check(t, w.Close())
	return layer.Bytes()
}

func TestUpperLayersDeleteAndReplaceWhatLowerOnesHave(t *testing.T) {
	t.Parallel()
	reference := image + "-whiteouts"
	rig.Check(t, push(reference, v1.Config{WorkingDir: "/l/work"},
		layerOf(t, "l/gone", "", "l/opaque/old", "", "l/again/old", "", "l/real/kept", "", "l/link", "->real", "l/file", ""),
		layerOf(t),
		layerOf(t, "l/opaque/new", "", "l/opaque/.wh..wh..opq", "", "l/again/new", "", "l/.wh.again", "", "l/.wh.gone", "",
			"l/link/", "", "l/link/.wh..wh..opq", "", "l/file/", "", "l/file/.wh.x", "", ".wh..torpor", "")))
	p := newProject(t, "Dockerfile", "FROM "+reference)
	p.build()
	rig.Equal(t, "the files", p.newBox().sh("cd ..; echo $(find * -printf '%p:%y\n' | LC_ALL=C sort)"),
		"again/new:f again:d file:d link:d opaque/new:f opaque:d real/kept:f real:d work:d")
}

// It measures the shared store, and so does not run beside others.
func TestImagesThatShareLayersStoreThemOnce(t *testing.T) {
	noise := make([]byte, 30<<20)
	rand.Read(noise)
	common := layerOf(t, "noise", string(noise))
	var grown int64
	for _, tag := range []string{"-one", "-other"} {
		rig.Check(t, push(image+tag, v1.Config{}, common, layerOf(t, "own", tag)))
		p := newProject(t, "Dockerfile", "FROM "+image+tag)
		before := storedMiB()
		p.build()
		grown = storedMiB() - before
		rig.Equal(t, "its files", p.newBox().sh("wc -c </noise; cat /own"), "31457280\n"+tag)
	}
	if grown > 8 {
		t.Errorf("the second image has a few bytes of its own, and took %d MiB", grown)
	}
}

// It measures the shared store, and so does not run beside others.
func TestCreatedTemplatesShareLayersToo(t *testing.T) {
	noise := make([]byte, 30<<20)
	rand.Read(noise)
	common := layerOf(t, "noise", string(noise))
	p := newProject(t)
	var grown int64
	for _, tag := range []string{"-created", "-created-too"} {
		rig.Check(t, push(image+tag, v1.Config{}, common, layerOf(t, "own", tag)))
		name := rig.NewName("created")
		before := storedMiB()
		p.torpor("template", "create", name, "--image", image+tag, "--", "python3", "-m", "http.server", "8080")
		grown = storedMiB() - before
		p.torpor("actor", "create", name, "--template", name)
		contains(t, p.torpor("actor", "call", name, "/own", "--wait", "3m"), tag)
		files := p.torpor("actor", "call", name, "/", "--wait", "3m")
		if !strings.Contains(files, "noise") || strings.Contains(files, ".torpor") {
			t.Errorf("it should have the lower layer, and no guest agent: %s", files)
		}
	}
	if grown > 8 {
		t.Errorf("the second image has a few bytes of its own, and took %d MiB", grown)
	}
	t.Logf("the second image took %d MiB", grown)
}
