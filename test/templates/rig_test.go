// Package templates tests builds of templates, through the command line, in a real cluster.
// It needs root, and `make build rootfs`.
package templates

import (
	"bytes"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var poll = rig.Poller{Every: 50 * time.Millisecond, Limit: rig.Patience}

// clusterOptions give a lease that outlasts a stall of the machine.
func clusterOptions(workers int) localcluster.Options {
	return localcluster.Options{Nodes: 1, Workers: workers, Args: []string{"--lease", "1m", "--node-memory", "3GiB"}}
}

// shared is the cluster of the tests that leave the others' cached steps alone.
var shared = &rig.Cluster{Options: clusterOptions(8)}

// image is a small Debian with python3, in a registry that this process serves.
var image string

func TestMain(m *testing.M) {
	rig.Main(m, func() error {
		images := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
		image = images.Listener.Addr().String() + "/debian:1"
		if err := push(image, v1.Config{Env: []string{"FROM_IMAGE=yes"}, Cmd: []string{"bash"}}); err != nil {
			return err
		}
		return shared.StartShared()
	})
}

// push makes an image of a small Debian, and of more layers above that.
func push(reference string, config v1.Config, more ...[]byte) error {
	files, err := os.ReadFile(rig.PythonRootfs)
	if err != nil {
		return err
	}
	made, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: "amd64", Config: config})
	for _, layer := range slices.Insert(more, 0, files) {
		if err == nil {
			made, err = mutate.AppendLayers(made, static.NewLayer(layer, types.DockerUncompressedLayer))
		}
	}
	if err != nil {
		return err
	}
	ref, err := name.ParseReference(reference)
	if err != nil {
		return err
	}
	return remote.Write(ref, made)
}

// project is a folder to build from, and the template that it is built as.
type project struct {
	t         *testing.T
	cluster   *rig.Cluster
	dir, name string
}

func newProject(t *testing.T, files ...string) *project {
	p := &project{t: t, cluster: shared, dir: t.TempDir(), name: rig.NewName("built")}
	p.write(files...)
	return p
}

// write takes pairs of a name and contents. IMAGE in those stands for the image.
func (p *project) write(files ...string) {
	for pair := range slices.Chunk(files, 2) {
		name := filepath.Join(p.dir, pair[0])
		rig.Check(p.t, os.MkdirAll(filepath.Dir(name), 0o755))
		rig.Check(p.t, os.WriteFile(name, []byte(strings.ReplaceAll(pair[1], "FROM IMAGE", "FROM "+image)), 0o644))
	}
}

func (p *project) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(rig.Context(p.t, rig.Patience), program, args...)
	cmd.Env = append(os.Environ(), rig.ClientEnv(p.cluster.Info())...)
	cmd.Dir = p.dir
	return cmd
}

// succeeds returns all that a program prints.
func (p *project) succeeds(program string, args ...string) string {
	p.t.Helper()
	out, err := p.command(program, args...).CombinedOutput()
	if err != nil {
		p.t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func (p *project) torpor(args ...string) string {
	p.t.Helper()
	return p.succeeds(rig.Program, args...)
}

func (p *project) buildArgs(flags ...string) []string {
	return append([]string{"template", "build", p.name, "."}, flags...)
}

func (p *project) build(flags ...string) string {
	p.t.Helper()
	return p.torpor(p.buildArgs(flags...)...)
}

// buildFails returns all that the build prints.
func (p *project) buildFails(flags ...string) string {
	p.t.Helper()
	out, err := p.command(rig.Program, p.buildArgs(flags...)...).CombinedOutput()
	if err == nil {
		p.t.Fatalf("the build succeeded:\n%s", out)
	}
	return string(out)
}

// box is an actor of a project's template.
type box struct {
	*agent.Client
	t *testing.T
}

func (p *project) newBox() box {
	b := box{agent.New(p.cluster.Client(0), rig.NewName("box")), p.t}
	rig.Check(p.t, b.API.CreateActor(p.t.Context(), b.Actor, p.name))
	return b
}

// sh returns what a script that succeeds prints.
func (b box) sh(script string) string {
	b.t.Helper()
	var out bytes.Buffer
	end, err := b.Run(rig.Context(b.t, rig.Patience), agent.Config{Cmd: "sh", Args: []string{"-ec", script}}, nil, &out, &out)
	if err != nil || end.ExitCode != 0 {
		b.t.Fatalf("%s: %v, %+v: %s", script, err, end, &out)
	}
	return strings.TrimSpace(out.String())
}

func contains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

// output returns the stdout of a client command.
func (p *project) output(args ...string) string {
	out, err := p.command(rig.Program, args...).Output()
	rig.Check(p.t, err)
	return string(out)
}
