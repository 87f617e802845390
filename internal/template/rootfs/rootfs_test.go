package rootfs

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Entries are written "folder/", "file=data", "symlink->target" and "link=>target".
func tarOf(entries ...string) []byte {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	for _, e := range entries {
		if name, target, ok := strings.Cut(e, "->"); ok {
			w.WriteHeader(&tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target})
		} else if name, target, ok := strings.Cut(e, "=>"); ok {
			w.WriteHeader(&tar.Header{Typeflag: tar.TypeLink, Name: name, Linkname: target})
		} else {
			name, data, _ := strings.Cut(e, "=")
			w.WriteHeader(&tar.Header{Name: name, Size: int64(len(data))})
			io.WriteString(w, data)
		}
	}
	w.Close()
	return buf.Bytes()
}

type listing struct {
	entries []string
	headers map[string]*tar.Header
	spec    actor.Spec
	ports   []int
}

func list(t *testing.T, src Source) (listing, error) {
	stream, image, err := Open(t.Context(), src)
	if err != nil {
		return listing{}, err
	}
	defer stream.Close()
	l := listing{headers: map[string]*tar.Header{}, spec: image.Spec, ports: image.Ports}
	for r := tar.NewReader(stream); ; {
		h, err := r.Next()
		if err == io.EOF {
			return l, nil
		} else if err != nil {
			return l, err
		}
		data, err := io.ReadAll(r)
		if err != nil {
			return l, err
		}
		l.headers[h.Name] = h
		l.entries = append(l.entries, strings.TrimSuffix(h.Name, "/")+map[byte]string{
			tar.TypeDir:     "/",
			tar.TypeReg:     "=" + string(data),
			tar.TypeSymlink: "->" + h.Linkname,
			tar.TypeLink:    "=>" + h.Linkname,
		}[h.Typeflag])
	}
}

func want(t *testing.T, src Source, entries ...string) listing {
	t.Helper()
	l, err := list(t, src)
	must(t, err)
	if !slices.Equal(l.entries, entries) {
		t.Errorf("got  %q\nwant %q", l.entries, entries)
	}
	return l
}

func writeFile(t *testing.T, name string, data []byte) string {
	name = filepath.Join(t.TempDir(), name)
	must(t, os.MkdirAll(filepath.Dir(name), 0o755))
	must(t, os.WriteFile(name, data, 0o644))
	return name
}

func TestFolder(t *testing.T) {
	file := writeFile(t, "root/sub/a", []byte("data"))
	dir := filepath.Dir(filepath.Dir(file))
	must(t, os.Chown(file, 1000, 2000))
	must(t, unix.Chmod(file, 0o4750))
	must(t, unix.Setxattr(file, "trusted.k", []byte("v"), 0))
	must(t, os.Link(file, dir+"/z"))
	must(t, os.Symlink("/etc", dir+"/link"))
	must(t, os.Symlink(dir, dir+"/../alias"))
	info, err := os.Stat(file)
	must(t, err)

	h := want(t, Source{Path: dir + "/../alias"}, "./", "link->/etc", "sub/", "sub/a=data", "z=>sub/a").headers["sub/a"]
	if h.Uid != 1000 || h.Gid != 2000 || h.Mode != 0o4750 || !h.ModTime.Equal(info.ModTime()) ||
		h.PAXRecords[tarstream.XattrPrefix+"trusted.k"] != "v" {
		t.Errorf("%+v", h)
	}
}

func TestArchives(t *testing.T) {
	for _, compress := range []func(io.Writer) (io.WriteCloser, error){
		func(w io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(w), nil },
		func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w) },
		func(w io.Writer) (io.WriteCloser, error) { return xz.NewWriter(w) },
	} {
		var buf bytes.Buffer
		w, err := compress(&buf)
		must(t, err)
		w.Write(tarOf("d/", "d/a=data"))
		must(t, w.Close())
		want(t, Source{Path: writeFile(t, "whole", buf.Bytes())}, "d/", "d/a=data")
		if _, err := list(t, Source{Path: writeFile(t, "cut", buf.Bytes()[:buf.Len()-2])}); actor.CodeOf(err) != actor.BadRequest {
			t.Errorf("%T, cut short: %v", w, err)
		}
	}
}

func TestCopies(t *testing.T) {
	sourceTree := []string{"usr/bin/sh=", "bin->usr/bin", "etc/motd=old"}
	file := writeFile(t, "app/main.py", []byte("x"))
	must(t, os.Chown(file, 1000, 1000))
	l := want(t, Source{
		Path: writeFile(t, "base", tarOf(sourceTree...)),
		Copies: []string{
			file + ":/etc/motd", file + ":/new/", file + ":/bin", filepath.Dir(file) + ":/srv/app", filepath.Dir(file) + ":/",
		},
	}, append(sourceTree, "etc/motd=x", "new/main.py=x", "bin/main.py=x", "srv/app/./", "srv/app/main.py=x", "././", "main.py=x")...)
	if uid := l.headers["main.py"].Uid; uid != 0 {
		t.Errorf("a copy belongs to %d", uid)
	}
}

// push serves an image from a registry on loopback, and returns its reference.
func push(t *testing.T, config v1.Config, layers ...[]byte) string {
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	t.Cleanup(server.Close)
	image, err := mutate.Config(empty.Image, config)
	must(t, err)
	for _, data := range layers {
		layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil })
		must(t, err)
		image, err = mutate.AppendLayers(image, layer)
		must(t, err)
	}
	ref, err := name.ParseReference(fmt.Sprint(server.Listener.Addr(), "/test:1"))
	must(t, err)
	must(t, remote.Write(ref, image))
	return ref.String()
}

func TestImage(t *testing.T) {
	ref := push(t, v1.Config{
		Entrypoint: []string{"sh"},
		Cmd:        []string{"-c", "x"},
		Env:        []string{"A=1"},
		WorkingDir: "/srv",
		User:       "app",
	},
		tarOf("etc/passwd=app:x:1:1::/:", "gone/", "gone/a=1", "opaque/old=1", "opaque/sub/old=1", "first=shared", "second=>first",
			"swapped/x=1", "usr/bin/", "bin->usr/bin", "kept=1"),
		tarOf("etc/passwd=app:x:1000:1001::/:", ".wh.gone=", "opaque/sub/new=2", "opaque/.wh..wh..opq=",
			"third=>first", "swapped=2", "bin/tool=2"),
		tarOf(".wh.first=", "gone/b=3"))
	l := want(t, Source{Image: ref}, "second=shared", "third=>second", "usr/bin/", "bin->usr/bin", "kept=1",
		"etc/passwd=app:x:1000:1001::/:", "opaque/sub/new=2", "swapped=2", "usr/bin/tool=2", "gone/b=3", "srv/./")
	if spec := (actor.Spec{
		Command: []string{"sh", "-c", "x"},
		Env:     []string{"A=1"},
		Workdir: "/srv",
		User:    "1000:1001",
	}); !reflect.DeepEqual(l.spec, spec) {
		t.Errorf("got %+v, want %+v", l.spec, spec)
	}
}

func TestNumericUser(t *testing.T) {
	for user, want := range map[string]string{
		"app":       "10:20",
		"10":        "10:20",
		"app:staff": "10:50",
		"app:7":     "10:7",
		"99":        "99:0",
		"99:98":     "99:98",
		"nobody":    "",
		"app:none":  "",
	} {
		if got, err := numericUser(user, "root:x:0:0::/:\napp:x:10:20::/:\n", "staff:x:50:\n"); got != want || (err != nil) != (want == "") {
			t.Errorf("%s: got %q, %v; want %q", user, got, err, want)
		}
	}
}

func TestErrorsSayWhatToDo(t *testing.T) {
	whole := tarOf("a=1", "b=2")
	good := writeFile(t, "good", whole)
	for advice, src := range map[string]Source{
		"either --rootfs or --image": {},
		"a folder or a tar":          {Path: good + ".missing"},
		"not a tar":                  {Path: writeFile(t, "text", []byte("hello"))},
		"truncated":                  {Path: writeFile(t, "cut", whole[:1024])},
		"SRC:DST":                    {Path: good, Copies: []string{good + ":relative"}},
		"a file or a folder":         {Path: good, Copies: []string{good + ".missing:/x"}},
		"no image reference":         {Image: "Not An Image"},
		"check the name and tag":     {Image: push(t, v1.Config{}) + "0"},
		"numeric USER":               {Image: push(t, v1.Config{User: "ghost"}, whole)},
	} {
		if _, err := list(t, src); actor.CodeOf(err) != actor.BadRequest || !strings.Contains(err.Error(), advice) {
			t.Errorf("got %v, want a bad request that says %q", err, advice)
		}
	}
}
