package distrust

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/test/rig"
)

var (
	imagePassword = rand.Text()
	imageLogin    = base64.StdEncoding.EncodeToString([]byte("user:" + imagePassword))
)

func tarOf(t *testing.T, entries ...tar.Header) []byte {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	for _, h := range entries {
		rig.Check(t, w.WriteHeader(&h))
	}
	rig.Check(t, w.Close())
	return buf.Bytes()
}

// importImage makes a template of the guest and some layers, from a private registry on loopback.
func (r *testCluster) importImage(t *testing.T, template string, config v1.Config, layers [][]byte, args ...string) error {
	images := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Header.Get("Authorization") == "Basic "+imageLogin {
			images.ServeHTTP(w, req)
			return
		}
		w.Header().Set("WWW-Authenticate", "Basic")
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer server.Close()
	image, err := mutate.Config(empty.Image, config)
	rig.Check(t, err)
	for _, layer := range layers {
		image, err = mutate.AppendLayers(image, static.NewLayer(layer, types.DockerUncompressedLayer))
		rig.Check(t, err)
	}
	ref, err := name.ParseReference(fmt.Sprint(server.Listener.Addr(), "/image:1"))
	rig.Check(t, err)
	rig.Check(t, remote.Write(ref, image, remote.WithAuth(&authn.Basic{Username: "user", Password: imagePassword})))

	docker := t.TempDir()
	login := fmt.Appendf(nil, `{"auths":{"%s":{"auth":%q}}}`, server.Listener.Addr(), imageLogin)
	rig.Check(t, os.WriteFile(filepath.Join(docker, "config.json"), login, 0o600))
	flags := append([]string{"--image", ref.String(), "--copy", guestTree + ":/"}, args...)
	return r.createTemplate(template, []string{"DOCKER_CONFIG=" + docker}, flags...)
}

// Most attacks on the unpacker are in package volume, and on layers in package rootfs. These go all the way.
func TestAHostileRootFileSystemStaysInItsVolume(t *testing.T) {
	t.Parallel()
	r := one.get(t)
	outside, word := t.TempDir(), newWord()
	secret := filepath.Join(outside, "secret")
	up := strings.Repeat("../", 20)
	rig.Check(t, os.WriteFile(secret, []byte("root:x:0:0::/"+word+":/bin/sh\n"), 0o644))
	state := func() (st [2]unix.Stat_t) {
		unix.Lstat(outside, &st[0])
		unix.Lstat(secret, &st[1])
		return st
	}
	before := state()

	links := map[string]string{
		"etc/passwd": secret,
		"etc/hosts":  secret,
		"etc/group":  up + secret,
		"out":        outside,
		"climb":      up + outside,
		"magic":      "/proc/self/root" + outside,
	}
	folder := t.TempDir()
	rig.Check(t, os.Mkdir(filepath.Join(folder, "etc"), 0o755))
	rig.Check(t, unix.Mknod(filepath.Join(folder, "disk"), unix.S_IFBLK|0o666, int(unix.Mkdev(7, 0))))
	var lower []tar.Header
	for name, target := range links {
		rig.Check(t, os.Symlink(target, filepath.Join(folder, name)))
		lower = append(lower, tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target})
	}
	upper := []tar.Header{
		{Name: "out/new"}, {Name: "climb/.wh.secret"}, {Name: "out/.wh..wh..opq"}, {Name: up + outside + "/dots"},
		{Typeflag: tar.TypeDir, Name: "climb/.", Mode: 0o777}, {Typeflag: tar.TypeLink, Name: "hard", Linkname: "etc/passwd"},
		{Typeflag: tar.TypeBlock, Name: "disk", Devmajor: 7, Mode: 0o666},
	}
	archive := filepath.Join(t.TempDir(), "tar")
	rig.Check(t, os.WriteFile(archive, tarOf(t, append(lower, upper...)...), 0o600))

	copies := []string{"--copy", archive + ":/out/copied", "--copy", archive + ":/" + up + outside + "/copied2"}
	run := newWord()
	layers := [][]byte{tarOf(t, lower...), tarOf(t, upper...)}
	rig.Check(t, r.importImage(t, run+"image", v1.Config{WorkingDir: "/climb/work"}, layers, copies...))
	rig.Check(t, r.createTemplate(run+"tar", nil, append(copies, "--copy", guestTree+":/", "--rootfs", archive)...))
	rig.Check(t, r.createTemplate(run+"folder", nil, append(copies, "--copy", guestTree+":/", "--rootfs", folder)...))

	for _, template := range []string{"image", "tar", "folder"} {
		a := r.newActor(t, newWord(), run+template)
		if a.call("/read/out/copied") == "" {
			t.Errorf("the %s's link does not lead to its own files", template)
		}
		for _, name := range []string{"etc/passwd", "etc/hosts", "etc/group", "out/secret", "climb/secret", "magic/secret", "hard", "disk"} {
			a.call("/read/" + name)
		}
		if places := a.placesOf(word); places != nil {
			t.Errorf("the %s has brought the host's file into %q", template, places)
		}
		if state() != before {
			t.Fatalf("the %s has changed the host's files", template)
		}
		rig.Check(t, a.DeleteActor(t.Context(), a.id))
	}
}
