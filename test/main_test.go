// Package test drives Torpor from outside, as a user does: through bin/torpor and
// HTTP, with real sandboxes. It needs root, and `make build rootfs`.
//
// Tests that only use actors share two clusters. Those that harm a cluster start their own.
package test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/bench/model"
	"github.com/torpor-dev/torpor/internal/cluster"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = 4 * time.Minute

var (
	program, _ = filepath.Abs("../bin/torpor")
	rootfs, _  = filepath.Abs("../build/rootfs.tar")
	scratch    string // removed at the end
)

func TestMain(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "torpor-test-"); err != nil {
		panic(err)
	}
	code := m.Run()
	for _, r := range []*rig{&one, &four} {
		if r.Running != nil {
			err = errors.Join(err, r.Stop())
			if code != 0 {
				fmt.Print(r.logs())
			}
		}
	}
	if err := errors.Join(err, os.RemoveAll(scratch)); err != nil {
		fmt.Println(err)
		code = 1
	}
	os.Exit(code)
}

// rig is a cluster, and the templates that tests have asked of it.
type rig struct {
	*cluster.Running
	options   cluster.Options
	started   sync.Once
	err       error
	templates sync.Map // by name, a func() error that creates it once
}

// rarely puts periodic checkpoints off, so that a test knows what is unsaved.
var rarely = []string{"--checkpoint-every", "1h"}

// unharmed is for a cluster in which no node fails. Its lease outlasts a stall of the machine, which would roll actors back.
var unharmed = append([]string{"--lease", "1m"}, rarely...)

// withMemory is unharmed with less than the default memory, with which a few nodes' caches would fill a machine of 8 GiB.
func withMemory(size string) []string { return append([]string{"--node-memory", size}, unharmed...) }

// The shared clusters. Each starts when a test first needs it. Each node has about a worker for
// every test that can run at once, because a busy node rightly passes an actor on, to a colder tier.
var (
	one  = rig{options: cluster.Options{Nodes: 1, Workers: 12, Args: withMemory("4GiB")}}
	four = rig{options: cluster.Options{Nodes: 4, Workers: 8, Args: withMemory("3GiB")}}
)

func (r *rig) get(t *testing.T) *rig {
	t.Helper()
	r.started.Do(func() {
		r.options.Dir = filepath.Join(scratch, fmt.Sprint("shared-", r.options.Nodes))
		r.err = r.launch()
	})
	check(t, r.err)
	return r
}

func (r *rig) launch() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	r.options.Program = cmp.Or(r.options.Program, program)
	r.Running, err = cluster.Launch(ctx, r.options)
	return err
}

// ownRig starts a cluster for one test.
func ownRig(t *testing.T, o cluster.Options) *rig {
	t.Helper()
	if o.Dir == "" {
		o.Dir = tempDir(t)
	}
	r := &rig{options: o}
	check(t, r.launch())
	t.Cleanup(func() {
		if r.Running == nil {
			return
		}
		if err := r.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Log(r.logs())
		}
	})
	return r
}

// tempDir is t.TempDir with a short name, since the paths of sockets are limited.
func tempDir(t *testing.T) string {
	dir, err := os.MkdirTemp(scratch, "")
	check(t, err)
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	return dir
}

// onEach runs a test on one node and on four.
func onEach(t *testing.T, test func(*testing.T, *rig)) {
	t.Parallel()
	for _, r := range []*rig{&one, &four} {
		t.Run(fmt.Sprint("nodes=", r.options.Nodes), func(t *testing.T) {
			t.Parallel()
			test(t, r.get(t))
		})
	}
}

// onEachOwn is onEach for a test that takes every worker, and so would get in the others' way.
func onEachOwn(t *testing.T, workers int, test func(*testing.T, *rig)) {
	t.Parallel()
	for _, nodes := range []int{1, 4} {
		t.Run(fmt.Sprint("nodes=", nodes), func(t *testing.T) {
			t.Parallel()
			test(t, ownRig(t, cluster.Options{Nodes: nodes, Workers: workers, Args: withMemory("1GiB")}))
		})
	}
}

// logs returns the end of each node's log.
func (r *rig) logs() string {
	var b strings.Builder
	for _, p := range r.Info().Role(cluster.RoleNode) {
		log, _ := os.ReadFile(p.Log())
		fmt.Fprintf(&b, "--- the end of %s\n%s", p.Log(), log[max(0, len(log)-6000):])
	}
	return b.String()
}

// torpor runs a client command against the cluster.
func (r *rig) torpor(t *testing.T, args ...string) (stdout string, err error) {
	info := r.Info()
	return torpor(t, []string{"TORPOR_URL=" + info.Routers[0], "TORPOR_TOKEN=" + info.Token}, args...)
}

// torpor runs the program. The error has what it wrote to stderr.
func torpor(t *testing.T, env []string, args ...string) (stdout string, err error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env, cmd.Stderr = append(append(os.Environ(), "TORPOR_URL="), env...), &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return string(out), err
}

// guest is a template: one script on top of the root file system.
type guest struct {
	name   string
	script func() ([]byte, error)
	spec   client.Spec // without the command
}

func testdata(name string) func() ([]byte, error) {
	return func() ([]byte, error) { return os.ReadFile(filepath.Join("testdata", name)) }
}

var (
	probe   = guest{name: "probe", script: testdata("probe.py")}
	awkward = guest{name: "awkward", script: testdata("awkward.py")}
	big     = guest{"big", func() ([]byte, error) { return model.Python, nil }, client.Spec{Memory: 4 << 30, Disk: 8 << 30}}
)

func (r *rig) template(t *testing.T, g guest) string {
	t.Helper()
	create, _ := r.templates.LoadOrStore(g.name, sync.OnceValue(func() error {
		script, err := g.script()
		if err != nil {
			return err
		}
		tree, err := os.Open(rootfs)
		if err != nil {
			return err
		}
		defer tree.Close()
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		g.spec.Command = []string{"python3", "/guest.py"}
		_, err = r.Client(0).CreateTemplate(ctx, g.name, g.spec, io.MultiReader(model.TarEntry("guest.py", script), tree))
		return err
	}))
	check(t, create.(func() error)())
	return g.name
}

var names atomic.Int64

func newName(prefix string) string { return fmt.Sprint(prefix, "-", names.Add(1)) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// mentions checks that a message for a user has each of some words.
func mentions(t *testing.T, err error, words ...string) {
	t.Helper()
	if err == nil {
		t.Fatalf("got no error, want one that mentions %q", words)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			t.Errorf("the error does not mention %q: %v", word, err)
		}
	}
}

// eventually waits for something that the system does in its own time.
func eventually(t *testing.T, unmet func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := unmet()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
	}
}
