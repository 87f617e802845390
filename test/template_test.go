package test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-containerregistry/pkg/crane"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// tinyProgram returns testdata/tiny, compiled.
var tinyProgram = rig.Once(func() ([]byte, error) {
	path := filepath.Join(rig.Scratch(), "tiny")
	if err := rig.BuildGuest("./testdata/tiny", path); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
})

// tinyTree returns a folder that holds the program /tiny, and /etc/motd.
func tinyTree(t *testing.T) string {
	tiny := tinyProgram(t)
	dir := rig.TempDir(t)
	rig.Check(t, os.Chmod(dir, 0o755))
	write(t, filepath.Join(dir, "tiny"), tiny)
	write(t, filepath.Join(dir, "etc/motd"), []byte("first"))
	return dir
}

func tarOf(t *testing.T, dir string) string {
	path := filepath.Join(rig.TempDir(t), "tree.tar")
	rig.Check(t, exec.Command("tar", "-C", dir, "-cf", path, ".").Run())
	return path
}

func (r *testCluster) createTemplate(t *testing.T, args ...string) (name string, err error) {
	name = rig.NewName("template")
	_, err = r.torpor(t, append([]string{"template", "create", name}, args...)...)
	return name, err
}

// fromCommand makes a template with `torpor template create`, and an actor of it.
func (r *testCluster) fromCommand(t *testing.T, args ...string) *actor {
	t.Helper()
	name, err := r.createTemplate(t, args...)
	rig.Check(t, err)
	return r.actorOf(t, name)
}

func (a *actor) serves(path, want string) {
	a.t.Helper()
	rig.Equal(a.t, path, string(a.do(http.MethodGet, "/http"+path, nil).Body), want)
}

func TestTemplateFromFolder(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		extra := rig.TempDir(t)
		write(t, filepath.Join(extra, "motd"), []byte("second"))
		write(t, filepath.Join(extra, "app/deep/file"), []byte("deep"))
		a := r.fromCommand(t, "--rootfs", tinyTree(t), "--copy", extra+"/motd:/etc/motd", "--copy", extra+"/app:/srv/app",
			"--port", "9000", "--", "/tiny", "9000")
		a.serves("/etc/motd", "second")
		a.pause(client.DropAll)
		a.serves("/srv/app/deep/file", "deep")
	})
}

func TestTemplateFromTar(t *testing.T) {
	t.Parallel()
	one.get(t).fromCommand(t, "--rootfs", tarOf(t, tinyTree(t)), "--", "/tiny", "8080").serves("/etc/motd", "first")
}

func TestTemplateFromImage(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	top := rig.TempDir(t)
	rig.Check(t, os.Chmod(top, 0o755))
	write(t, filepath.Join(top, "etc/.wh.motd"), nil)
	write(t, filepath.Join(top, "etc/issue"), []byte("top"))
	image, err := crane.Append(empty.Image, tarOf(t, tinyTree(t)), tarOf(t, top))
	rig.Check(t, err)
	image, err = mutate.Config(image, v1.Config{Env: []string{"GREETING=hello"}, WorkingDir: "/etc", User: "1000:1000"})
	rig.Check(t, err)
	ref := strings.TrimPrefix(server.URL, "http://") + "/tiny"
	rig.Check(t, crane.Push(image, ref+":1"))

	a := one.get(t).fromCommand(t, "--image", ref+":1", "--", "/tiny", "8080")
	a.serves("/self", "1000 /etc hello")
	a.serves("/etc/issue", "top")
	a.serves("/etc/motd", "404 page not found\n")

	_, err = one.createTemplate(t, "--image", ref+":2", "--", "/tiny", "8080")
	mentions(t, err, ref+":2")
}

func TestWarmTemplate(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		name, err := r.createTemplate(t, "--rootfs", rig.Rootfs, "--copy", "testdata/probe.py:/probe.py", "--warm", "--", "python3", "/probe.py")
		rig.Check(t, err)
		for template, warm := range map[string]bool{name: true, r.template(t, probe): false} {
			a := r.actorOf(t, template)
			b := r.actorOf(t, template)
			woke := a.call("/a")
			rig.Equal(t, "Torpor-Woke-From", woke.wokeFrom(), "template")
			first, second := woke.seen(), b.call("/b").seen()
			rig.Equal(t, "they share a boot", first.Boot == second.Boot, warm)
			rig.Equal(t, "they share the kernel's random bytes", first.Random == second.Random, false)
			a.pause(client.DropAll)
			a.noted("a")
			b.noted("b")
		}
	})
}

func TestTemplateThatCannotServe(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ command, words []string }{
		"never listens":   {[]string{"/tiny", "deaf"}, []string{"8080", "port"}},
		"exits":           {[]string{"/tiny", "exit"}, []string{"exit", "tiny gives up"}},
		"no such program": {[]string{"/missing"}, []string{"/missing"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			name, err := one.get(t).createTemplate(t, append([]string{"--rootfs", tinyTree(t), "--"}, c.command...)...)
			mentions(t, err, c.words...)
			mentions(t, one.Client(0).CreateActor(t.Context(), rig.NewName("actor"), name), name)
		})
	}
}

func TestMistakesGetAdvice(t *testing.T) {
	t.Parallel()
	tree := tinyTree(t)
	for command, words := range map[string][]string{
		"template create Bad_Name --rootfs TREE -- /tiny 8080":        {"Bad_Name", "lower-case"},
		"template create t -- /tiny 8080":                             {"--rootfs", "--image"},
		"template create t --rootfs TREE":                             {"command", "--"},
		"template create t --rootfs /nowhere -- /tiny 8080":           {"/nowhere"},
		"template create t --rootfs TREE/etc/motd -- /tiny 8080":      {"tar"},
		"template create t --image No::Image -- /tiny 8080":           {"No::Image"},
		"template create t --rootfs TREE --copy x -- /tiny 8080":      {"SRC:DST"},
		"template create t --rootfs TREE --memory lots -- /tiny 8080": {"--memory", "GiB"},
		"template create t --rootfs TREE --disk 1KiB -- /tiny 8080":   {"disk"},
		"template create t --rootfs TREE --port 70000 -- /tiny 8080":  {"port"},
		"template create t --roofs TREE -- /tiny 8080":                {"--roofs", "--help"},
		"up":                               {"dir"},
		"up --dir TREE/up --workers 0":     {"workers"},
		"bench full --tiers store,nowhere": {"nowhere", "memory"},
	} {
		t.Run(command, func(t *testing.T) {
			_, err := one.get(t).torpor(t, strings.Fields(strings.ReplaceAll(command, "TREE", tree))...)
			mentions(t, err, words...)
		})
	}
}

func TestMissingPrivilege(t *testing.T) {
	t.Parallel()
	// The program is run through a descriptor, since its folder may be closed to other users.
	file, err := os.Open(rig.Program)
	rig.Check(t, err)
	defer file.Close()
	const nobody = 65534
	dir, err := os.MkdirTemp("", "torpor-test-") // The scratch folder is closed to other users too.
	rig.Check(t, err)
	defer os.RemoveAll(dir)
	rig.Check(t, os.Chown(dir, nobody, nobody))
	cmd := exec.CommandContext(t.Context(), "/proc/self/fd/3", "up", "--dir", dir)
	cmd.Dir, cmd.ExtraFiles = "/", []*os.File{file}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "need root") || !strings.Contains(string(out), "sudo") {
		t.Errorf("got %v and %q, want advice to run it as root", err, out)
	}
}
