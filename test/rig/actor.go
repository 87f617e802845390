package rig

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

// NeedsWholeRootfs is the first line of a Python script that runs on top of Rootfs.
const NeedsWholeRootfs = "# This guest needs the whole root file system.\n"

// CreatePythonTemplate makes a template that runs a Python script on top of PythonRootfs, unless it begins with NeedsWholeRootfs.
// It sets spec.Command.
func CreatePythonTemplate(ctx context.Context, c *client.Client, name string, spec client.Spec, script []byte) error {
	path := PythonRootfs
	if bytes.HasPrefix(script, []byte(NeedsWholeRootfs)) {
		path = Rootfs
	}
	tree, err := os.Open(path)
	if err != nil {
		return err
	}
	defer tree.Close()
	spec.Command = []string{"python3", "/guest.py"}
	_, err = c.CreateTemplate(ctx, name, spec, io.MultiReader(model.TarEntry("guest.py", script), tree))
	return err
}

// CreateProbeTemplate makes the template "probe", which runs test/testdata/probe.py.
func CreateProbeTemplate(ctx context.Context, c *client.Client) error {
	script, err := os.ReadFile(filepath.Join(Root, "test", "testdata", "probe.py"))
	if err != nil {
		return err
	}
	return CreatePythonTemplate(ctx, c, "probe", client.Spec{}, script)
}

// BuildGuest compiles a Go package into a static program at path, which can run with no other file beside it.
func BuildGuest(pkg, path string) error {
	build := exec.Command("go", "build", "-o", path, pkg)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", pkg, err, out)
	}
	return nil
}

// CreateProgramTemplate makes a template whose only file, /guest, is the static program at path. It sets spec.Command.
func CreateProgramTemplate(ctx context.Context, c *client.Client, name string, spec client.Spec, path string) error {
	program, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var tree bytes.Buffer
	w := tar.NewWriter(&tree)
	if err := w.WriteHeader(&tar.Header{Name: "guest", Mode: 0o755, Size: int64(len(program))}); err != nil {
		return err
	}
	_, err = w.Write(program)
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	spec.Command = []string{"/guest"}
	_, err = c.CreateTemplate(ctx, name, spec, &tree)
	return err
}

// CreateActor makes an actor, and deletes it when the test ends, to make room for the next test.
func CreateActor(ctx context.Context, t testing.TB, c *client.Client, id, template string) {
	t.Helper()
	Check(t, c.CreateActor(ctx, id, template))
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), Patience)
		defer cancel()
		_ = c.DeleteActor(ctx, id) // The test may have deleted it already.
	})
}

// Header turns lines such as "Torpor-Wait: 1s" into a header.
func Header(lines ...string) http.Header {
	header := http.Header{}
	for _, line := range lines {
		name, value, _ := strings.Cut(line, ": ")
		header.Set(name, value)
	}
	return header
}
