package rootfs

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// imageFor returns an image whose file "for" names its platform, such as amd64/v3.
func imageFor(t *testing.T, platform string) v1.Image {
	architecture, variant, _ := strings.Cut(platform, "/")
	config := &v1.ConfigFile{OS: "linux", Architecture: architecture, Variant: variant, Config: v1.Config{Cmd: []string{"serve"}}}
	image, err := mutate.ConfigFile(empty.Image, config)
	must(t, err)
	for _, layer := range [][]byte{tarOf("gone=1"), tarOf(".wh.gone=", "for="+platform)} {
		image, err = mutate.AppendLayers(image, static.NewLayer(layer, types.DockerUncompressedLayer))
		must(t, err)
	}
	return image
}

func indexFor(t *testing.T, platforms ...string) (index v1.ImageIndex) {
	index = empty.Index
	for _, text := range platforms {
		platform, err := v1.ParsePlatform("linux/" + text)
		must(t, err)
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: imageFor(t, text), Descriptor: v1.Descriptor{Platform: platform}})
	}
	return index
}

func wantRefusal(t *testing.T, src Source, advice string) {
	t.Helper()
	if _, err := list(t, src); actor.CodeOf(err) != actor.BadRequest || !strings.Contains(err.Error(), advice) {
		t.Errorf("got %v, want a bad request that says %q", err, advice)
	}
}

// serveIndex serves an index from a registry on loopback. cuts says whether to end the answer to a GET half way.
func serveIndex(t *testing.T, index v1.ImageIndex, cuts func(path string) bool) Source {
	whole := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || r.URL.Path == "/v2/" || !cuts(r.URL.Path) {
			whole.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		whole.ServeHTTP(answer, r)
		w.Header().Set("Content-Length", fmt.Sprint(answer.Body.Len()))
		w.Write(answer.Body.Next(answer.Body.Len() / 2))
	}))
	t.Cleanup(server.Close)
	ref, err := name.ParseReference(fmt.Sprint(server.Listener.Addr(), "/test:1"))
	must(t, err)
	must(t, remote.WriteIndex(ref, index))
	return Source{Image: ref.String()}
}

func TestTheVariantThatIsChosenRunsInAGuest(t *testing.T) {
	t.Parallel()
	never := func(string) bool { return false }
	want(t, serveIndex(t, indexFor(t, "arm64", "amd64/v4", "amd64/v3", "amd64"), never), "for=amd64")
	want(t, serveIndex(t, indexFor(t, "amd64/v4", "amd64/v3"), never), "for=amd64/v3")
	wantRefusal(t, serveIndex(t, indexFor(t, "arm64", "amd64/v4"), never), "linux/amd64/v4")
}

func TestAPullOutlastsAnswersThatAreCut(t *testing.T) {
	t.Parallel()
	var asked sync.Map
	onlyAtFirst := func(path string) bool {
		_, again := asked.LoadOrStore(path, true)
		return !again
	}
	want(t, serveIndex(t, indexFor(t, "amd64"), onlyAtFirst), "for=amd64")
	wantRefusal(t, serveIndex(t, indexFor(t, "amd64"), func(path string) bool { return strings.Contains(path, "/blobs/") }), "try again")
}

func TestAVeryLargeConfigurationIsRefused(t *testing.T) {
	t.Parallel()
	image, err := mutate.Config(imageFor(t, "amd64"), v1.Config{Env: []string{"A=" + strings.Repeat("x", 8<<20)}})
	must(t, err)
	index := mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: image})
	wantRefusal(t, serveIndex(t, index, func(string) bool { return false }), "may have 8 MiB")
}

func runTar(t *testing.T, args ...string) {
	if out, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestAnImageThatWasSavedIsImportedAsAnImage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	must(t, tarball.WriteToFile(at("docker.tar"), name.MustParseReference("app:1"), imageFor(t, "amd64")))
	must(t, os.Mkdir(at("docker"), 0o700))
	runTar(t, "-C", at("docker"), "-xf", at("docker.tar"))
	nested := mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: indexFor(t, "arm64", "amd64/v4", "amd64")})
	_, err := layout.Write(at("layout"), nested)
	must(t, err)
	runTar(t, "-C", at("layout"), "-czf", at("oci.tar.gz"), ".")
	for _, saved := range []string{"docker.tar", "docker", "layout", "oci.tar.gz"} {
		if l := want(t, Source{Path: at(saved)}, "for=amd64"); !slices.Equal(l.spec.Command, []string{"serve"}) {
			t.Errorf("the command of %s is %q", saved, l.spec.Command)
		}
	}

	layers, err := imageFor(t, "amd64").Layers()
	must(t, err)
	digest, err := layers[1].Digest()
	must(t, err)
	must(t, os.WriteFile(at("layout/blobs/sha256/"+digest.Hex), tarOf("for=damaged"), 0o600))
	wantRefusal(t, Source{Path: at("layout")}, "does not match its digest")

	other, err := mutate.Config(imageFor(t, "amd64"), v1.Config{})
	must(t, err)
	both := map[name.Reference]v1.Image{name.MustParseReference("app:1"): imageFor(t, "amd64"), name.MustParseReference("app:2"): other}
	must(t, tarball.MultiRefWriteToFile(at("two.tar"), both))
	wantRefusal(t, Source{Path: at("two.tar")}, "several images")
}

func TestDockersOlderFormatMayLinkALayer(t *testing.T) {
	t.Parallel()
	first, second := strings.Repeat("a", 64), strings.Repeat("b", 64)
	var saved bytes.Buffer
	w := tar.NewWriter(&saved)
	for _, file := range [][2]string{
		{first + "/layer.tar", string(tarOf("file=1"))},
		{first + ".json", `{"architecture": "amd64"}`},
		{"manifest.json", fmt.Sprintf(`[{"Config": "%s.json", "Layers": ["%s/layer.tar"]}]`, first, second)},
	} {
		must(t, w.WriteHeader(&tar.Header{Name: file[0], Size: int64(len(file[1]))}))
		io.WriteString(w, file[1])
	}
	must(t, w.WriteHeader(&tar.Header{Typeflag: tar.TypeSymlink, Name: second + "/layer.tar", Linkname: "../" + first + "/layer.tar"}))
	must(t, w.Close())
	want(t, Source{Path: writeFile(t, "saved.tar", saved.Bytes())}, "file=1")
}

func TestARootFileSystemMayHaveTheNamesOfAnImage(t *testing.T) {
	t.Parallel()
	for _, entries := range [][]string{{"manifest.json={}"}, {"blobs/", "index.json={}", "oci-layout={}", "bin/sh=1"}} {
		want(t, Source{Path: writeFile(t, "root.tar", tarOf(entries...))}, entries...)
	}
}

func TestAnImageHasItsVolumesAndPorts(t *testing.T) {
	t.Parallel()
	config := v1.Config{
		Volumes:      map[string]struct{}{"/data": {}},
		ExposedPorts: map[string]struct{}{"443/tcp": {}, "80": {}, "53/udp": {}},
	}
	if l := want(t, Source{Image: push(t, config, tarOf("a=1"))}, "a=1", "data/./"); !slices.Equal(l.ports, []int{80, 443}) {
		t.Errorf("the ports are %v", l.ports)
	}
}

func TestAnACLThatDeniesMoreThanTheModeIsRefused(t *testing.T) {
	t.Parallel()
	const shutsOutAUser = "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x00\x00\xe8\x03\x00\x00" +
		"\x04\x00\x04\x00\xff\xff\xff\xff" + "\x10\x00\x04\x00\xff\xff\xff\xff" + "\x20\x00\x04\x00\xff\xff\xff\xff"
	for _, c := range []struct {
		key, acl string
		mode     int64
		refused  bool
	}{
		{tarstream.XattrPrefix + "system.posix_acl_access", shutsOutAUser, 0o644, true},
		{tarstream.XattrPrefix + "system.posix_acl_default", shutsOutAUser, 0o644, true},
		{"SCHILY.acl.access", "user::rw-\nuser:bob:rw-\ngroup::r--\nmask::rw-\nother::r--\n", 0o664, true}, // The group could write.
		{"SCHILY.acl.access", "user::rw-,group::r--,group:guests:---:7,mask::r--,other::r--", 0o644, true},
		{"SCHILY.acl.access", "user::rwx,group::r-x,group:adm:r-x,mask::r-x,other::r-x", 0o2755, false},
		{"SCHILY.acl.access", "user::rw-,user:bob:r--,group::r--,mask::r--,other::---", 0o640, false},
	} {
		var files bytes.Buffer
		w := tar.NewWriter(&files)
		must(t, w.WriteHeader(&tar.Header{Name: "file", Mode: c.mode, PAXRecords: map[string]string{c.key: c.acl}}))
		must(t, w.Close())
		src := Source{Path: writeFile(t, "root.tar", files.Bytes())}
		if c.refused {
			wantRefusal(t, src, "setfacl")
		} else {
			want(t, src, "file=")
		}
	}
}
