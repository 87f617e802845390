package rootfs

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/torpor-dev/torpor/test/strict"
)

func TestAFolderThatChangesLeadsNowhereElse(t *testing.T) {
	outside := filepath.Dir(writeFile(t, "b", []byte("the host's own")))
	sub := filepath.Dir(writeFile(t, "sub/a", make([]byte, 2<<20))) // The file is larger than what Open buffers.
	must(t, os.WriteFile(filepath.Join(sub, "b"), nil, 0o644))
	stream, _, err := Open(t.Context(), Source{Path: filepath.Dir(sub)})
	must(t, err)
	defer stream.Close()
	_, err = stream.Read(make([]byte, 1))
	must(t, err)
	must(t, os.Rename(sub, sub+".old"))
	must(t, os.Symlink(outside, sub))
	if rest, err := io.ReadAll(stream); err == nil || bytes.Contains(rest, []byte("the host's own")) {
		t.Errorf("the import followed the link, and ended with %v", err)
	}
}

func TestAnImageReadsNoFileOfTheHost(t *testing.T) {
	passwd := writeFile(t, "passwd", []byte("app:x:7:7::/:"))
	for _, link := range []string{
		"etc/passwd->" + passwd,
		"etc->" + strings.Repeat("../", 20) + filepath.Dir(passwd),
		"etc/passwd=>" + passwd,
	} {
		if l, err := list(t, Source{Image: push(t, v1.Config{User: "app"}, tarOf(link))}); err == nil {
			t.Errorf("with %s, the image runs as %q", link, l.spec.User)
		}
	}
}

func TestNamesAreBounded(t *testing.T) {
	deep := strings.Repeat("d/", 2000)
	for name, layer := range map[string][]byte{
		"one long name":   tarOf(strings.Repeat(deep, 10) + "x=1"),
		"links that grow": tarOf("a->"+deep, "a/b->"+deep, "a/b/x=1"),
	} {
		if _, err := list(t, Source{Image: push(t, v1.Config{}, layer)}); err == nil || !strings.Contains(err.Error(), "bytes long") {
			t.Errorf("%s: %.200v", name, err)
		}
	}

	// Each of these costs an image a few bytes, and us 2,000 folders.
	entries := 500
	files := newLayers()
	out := &output{tar: tar.NewWriter(io.Discard), folders: map[string]bool{"/": true}, memory: nameMemory}
	if !strict.On() { // The product's own bound takes gigabytes to reach.
		entries = 20
		files.memory = 16 << 20
		out.memory = 16 << 20
	}
	for name, add := range map[string]func(*tar.Header) error{
		"image": func(h *tar.Header) error { return files.apply(position{}, h) },
		"tar":   func(h *tar.Header) error { return out.add(h, nil) },
	} {
		var err error
		for i := 0; i < entries && err == nil; i++ {
			err = add(&tar.Header{Name: fmt.Sprint(i, "/", deep, "x")})
		}
		if err == nil || !strings.Contains(err.Error(), "too many names") {
			t.Errorf("%d folders in one %s: %.200v", 2000*entries, name, err)
		}
	}
}

// FuzzLayers flattens two layers, whose entries are written as for tarOf, with spaces between them.
func FuzzLayers(f *testing.F) {
	f.Add("a/ a/x=1 l->a h=>a/x", "l/.wh.x= ../../y=2 a/.wh..wh..opq= .wh...= z=>l/../h")
	f.Add("a->b b->a a/x=1 etc/passwd->/", ".wh.= /->a .=>a")
	f.Fuzz(func(t *testing.T, lower, upper string) {
		files := newLayers()
		defer files.Close()
		for _, layer := range []string{lower, upper} {
			blob, err := os.Open(writeFile(t, "layer", tarOf(strings.Fields(layer)...)))
			must(t, err)
			if files.push(blob) != nil {
				return
			}
		}
		files.readFile("/etc/passwd")
		var flat bytes.Buffer
		write(&flat, files, nil, nil)
		for r := tar.NewReader(&flat); ; {
			h, err := r.Next()
			if err != nil {
				return
			}
			if !filepath.IsLocal(h.Name) {
				t.Fatalf("the flat tar has %q", h.Name)
			}
		}
	})
}
