// Package test drives Torpor from outside, as a user does: through bin/torpor and
// HTTP, with real sandboxes. It needs root, and `make build rootfs`.
//
// Tests that only use actors share two clusters. Those that harm a cluster start their own.
package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/strict"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = rig.Patience

var poll = rig.Poller{Every: 100 * time.Millisecond, Limit: patience}

func TestMain(m *testing.M) { rig.Main(m, nil) }

// testCluster is a cluster, and the templates that tests have asked of it.
type testCluster struct {
	rig.Cluster
	started   sync.Once // started launches a shared cluster.
	err       error     // err is the result of that launch.
	templates sync.Map  // templates maps each name to a func() error that creates the template once.
}

// newCluster returns a cluster that has not been launched.
func newCluster(o localcluster.Options) *testCluster {
	return &testCluster{Cluster: rig.Cluster{Options: o}}
}

// rarely puts periodic checkpoints off, so that a test knows what is unsaved.
var rarely = []string{"--checkpoint-every", "1h"}

// unharmed is for a cluster in which no node fails. Its lease outlasts a stall of the machine, which would roll actors back.
var unharmed = append([]string{"--lease", "1m"}, rarely...)

// withMemory is unharmed with less than the default memory, with which a few nodes' caches would fill a machine of 8 GiB.
func withMemory(size string) []string { return append([]string{"--node-memory", size}, unharmed...) }

// sharedArgs is withMemory for a shared cluster. In a strict run it has the default lease, which a stall of a node can end.
func sharedArgs(memory string) []string {
	if strict.On() {
		return append([]string{"--node-memory", memory}, rarely...)
	}
	return withMemory(memory)
}

// The shared clusters. Each starts when a test first needs it. Each node has about a worker for
// every test that can run at once, because a busy node rightly passes an actor on, to a colder tier.
var (
	one  = newCluster(localcluster.Options{Nodes: 1, Workers: 12, Args: sharedArgs("4GiB")})
	four = newCluster(localcluster.Options{Nodes: 4, Workers: 8, Args: sharedArgs("3GiB")})
)

// get launches a shared cluster, unless an earlier test has.
func (r *testCluster) get(t *testing.T) *testCluster {
	t.Helper()
	r.started.Do(func() { r.err = r.StartShared() })
	rig.Check(t, r.err)
	return r
}

// ownCluster starts a cluster for one test.
func ownCluster(t *testing.T, o localcluster.Options) *testCluster {
	t.Helper()
	r := newCluster(o)
	r.Start(t)
	return r
}

// onEach runs a test on one node and on four.
func onEach(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	for _, r := range []*testCluster{one, four} {
		t.Run(fmt.Sprint("nodes=", r.Options.Nodes), func(t *testing.T) {
			t.Parallel()
			test(t, r.get(t))
		})
	}
}

// onEachOwn is onEach for a test that takes every worker, and so would get in the others' way.
func onEachOwn(t *testing.T, workers int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	for _, nodes := range []int{1, 4} {
		t.Run(fmt.Sprint("nodes=", nodes), func(t *testing.T) {
			t.Parallel()
			test(t, ownCluster(t, localcluster.Options{Nodes: nodes, Workers: workers, Args: withMemory("1GiB")}))
		})
	}
}

// torpor runs a client command against the cluster.
func (r *testCluster) torpor(t *testing.T, args ...string) (stdout string, err error) {
	return torpor(t, rig.ClientEnv(r.Info()), args...)
}

// torpor runs the program. The error has what it wrote to stderr.
func torpor(t *testing.T, env []string, args ...string) (stdout string, err error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), rig.Program, args...)
	cmd.Env = append(append(os.Environ(), "TORPOR_URL="), env...)
	cmd.Stderr = &stderr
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
	spec   client.Spec // spec leaves the command out.
}

func testdata(name string) func() ([]byte, error) {
	return func() ([]byte, error) { return os.ReadFile(filepath.Join("testdata", name)) }
}

var (
	probe = guest{name: "probe", script: testdata("probe.py")}
	// Its database syncs at each step, and its tests need steps that no checkpoint holds.
	awkward = guest{name: "awkward", script: testdata("awkward.py"), spec: client.Spec{IgnoreSync: true}}
	big     = guest{"big", func() ([]byte, error) { return model.Python, nil }, client.Spec{Memory: 4 << 30, Disk: 8 << 30}}
)

func (r *testCluster) template(t *testing.T, g guest) string {
	t.Helper()
	create, _ := r.templates.LoadOrStore(g.name, sync.OnceValue(func() error {
		script, err := g.script()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		return rig.CreatePythonTemplate(ctx, r.Client(0), g.name, g.spec, script)
	}))
	rig.Check(t, create.(func() error)())
	return g.name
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
