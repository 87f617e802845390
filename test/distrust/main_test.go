// Package distrust attacks real clusters: from inside a sentry, from the network, and as
// another user of their machine. It needs root, and `make build`. SECURITY.md says what must hold.
package distrust

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/test/rig"
)

const (
	// patience bounds every wait. No test passes or fails by being quick.
	patience = rig.Patience
	diskSize = 64 << 20
)

var (
	poll = rig.Poller{Every: 20 * time.Millisecond, Limit: patience}

	// guestTree is a folder that holds testdata/guest, compiled.
	guestTree string

	// storePassword stands for what an operator keeps in a node's environment.
	storePassword = rand.Text()

	// With namespaces, the processes of three listen on other addresses than loopback, as they do on real machines.
	// one has a single worker, which all its actors reuse.
	one   = &testCluster{Cluster: rig.Cluster{Options: localcluster.Options{Nodes: 1, Workers: 1}}}
	three = &testCluster{Cluster: rig.Cluster{Options: localcluster.Options{Nodes: 3, Workers: 2, Netns: true}}}
)

func TestMain(m *testing.M) {
	// The modes of Torpor's files must not depend on the operator's umask.
	syscall.Umask(0)
	rig.Main(m, func() error {
		guestTree = filepath.Join(rig.Scratch(), "tree")
		return rig.BuildGuest("./testdata/guest", filepath.Join(guestTree, "guest"))
	})
}

// testCluster is a cluster that has the template "guest". Its tests run one after another.
type testCluster struct {
	rig.Cluster
	started sync.Once
	err     error
}

// get launches the cluster, unless an earlier test has.
func (r *testCluster) get(t *testing.T) *testCluster {
	t.Helper()
	r.started.Do(func() { r.err = r.start() })
	rig.Check(t, r.err)
	return r
}

func (r *testCluster) start() error {
	r.Options.Dir = filepath.Join(rig.Scratch(), fmt.Sprint(r.Options.Nodes))
	r.Options.Env = []string{"AWS_SECRET_ACCESS_KEY=" + storePassword}
	r.Options.Args = []string{"--node-memory", "1GiB", "--lease", "1m", "--checkpoint-every", "1h"}
	if err := os.Mkdir(r.Options.Dir, 0o755); err != nil {
		return err
	}
	if err := r.StartShared(); err != nil {
		return err
	}
	return r.createTemplate("guest", nil, "--rootfs", guestTree)
}

func onEach(t *testing.T, test func(*testing.T, *testCluster)) {
	for _, r := range []*testCluster{one, three} {
		t.Run(fmt.Sprint("nodes=", r.Options.Nodes), func(t *testing.T) {
			t.Parallel()
			test(t, r.get(t))
		})
	}
}

// commandLog has all that client commands have printed.
func (r *testCluster) commandLog() string { return filepath.Join(r.Dir(), "commands.log") }

func (r *testCluster) createTemplate(name string, env []string, args ...string) error {
	args = slices.Concat([]string{"template", "create", name, "--disk", fmt.Sprint(diskSize)}, args, []string{"--", "/guest"})
	cmd := exec.Command(rig.Program, args...)
	cmd.Env = append(env, rig.ClientEnv(r.Info())...)
	out, err := cmd.CombinedOutput()
	earlier, _ := os.ReadFile(r.commandLog())
	if err := errors.Join(err, os.WriteFile(r.commandLog(), append(earlier, out...), 0o600)); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (r *testCluster) secret(t *testing.T) (string, *trust.Keys) {
	text, err := os.ReadFile(localcluster.SecretPath(r.Dir()))
	rig.Check(t, err)
	secret := strings.TrimSpace(string(text))
	keys, err := trust.New(secret)
	rig.Check(t, err)
	return secret, keys
}

// serverPIDs lists `torpor up`, and the processes of cluster.json.
func (r *testCluster) serverPIDs() []int {
	info := r.Info()
	pids := []int{info.PID}
	for _, p := range info.Processes {
		pids = append(pids, p.PID)
	}
	return pids
}

// processes lists serverPIDs, and then all that they have started, at any remove.
func (r *testCluster) processes() []int {
	all := r.serverPIDs()
	children := map[int][]int{}
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		var child, parent int
		var state string
		stat, _ := os.ReadFile(path) // The process may have ended.
		fmt.Sscan(string(stat), &child)
		fmt.Sscan(string(stat[strings.LastIndex(string(stat), ")")+1:]), &state, &parent)
		if !slices.Contains(all, child) {
			children[parent] = append(children[parent], child)
		}
	}
	for i := 0; i < len(all); i++ {
		all = append(all, children[all[i]]...)
	}
	return all
}

func proc(pid int, parts ...any) string {
	path := fmt.Sprint("/proc/", pid)
	for _, part := range parts {
		path += fmt.Sprint("/", part)
	}
	return path
}

// descriptors returns what a process has open.
func descriptors(pid int) map[int]string {
	all := map[int]string{}
	entries, _ := os.ReadDir(proc(pid, "fd"))
	for _, e := range entries {
		if target, err := os.Readlink(proc(pid, "fd", e.Name())); err == nil {
			fd, _ := strconv.Atoi(e.Name())
			all[fd] = target
		}
	}
	return all
}

// actor is one whose every answer asks that it stay awake.
type actor struct {
	*client.Client
	t       *testing.T
	cluster *testCluster
	id      string
}

func newWord() string { return strings.ToLower(rand.Text()) }

func (r *testCluster) newActor(t *testing.T, id, template string) *actor {
	a := &actor{r.Client(0), t, r, id}
	rig.CreateActor(t.Context(), t, a.Client, id, template)
	return a
}

func (a *actor) try(path string) (*client.Response, error) {
	resp, err := a.Call(a.t.Context(), a.id, "GET", path, map[string][]string{"Torpor-Wait": {patience.String()}}, nil)
	if err == nil && resp.Status != 200 {
		err = fmt.Errorf("%s: %d %s", path, resp.Status, resp.Body)
	}
	return resp, err
}

func (a *actor) call(path string) string {
	a.t.Helper()
	resp, err := a.try(path)
	rig.Check(a.t, err)
	return string(resp.Body)
}

func (a *actor) post(call string, wait time.Duration) error {
	resp, err := a.Do(a.t.Context(), "POST", "/v1/actors/"+a.id+"/"+call, map[string][]string{"Torpor-Wait": {wait.String()}}, nil)
	if err != nil {
		return err
	}
	return resp.Err()
}

func (a *actor) pause(drop client.Drop) {
	a.t.Helper()
	rig.Check(a.t, a.post("pause?drop="+string(drop), patience))
}

func (a *actor) resume(node string) {
	a.t.Helper()
	rig.Check(a.t, a.post("resume?node="+node, patience))
}

// sentry wakes the actor, and returns the pid of its kernel.
func (a *actor) sentry() int {
	a.t.Helper()
	name := newWord()
	a.call("/open/" + name)
	for _, pid := range a.cluster.processes() { // Parents come first.
		for _, target := range descriptors(pid) {
			if target == "/root/"+name {
				return pid
			}
		}
	}
	a.t.Fatal("no process has the guest's file open")
	return 0
}

// rootOf returns the descriptor by which a sentry has its own root open, or else its template's, whose mount is read-only.
func rootOf(t *testing.T, pid int, template bool) int {
	t.Helper()
	lowest := -1
	for fd, has := range descriptors(pid) {
		var fs unix.Statfs_t
		if has != "/root" || unix.Statfs(proc(pid, "fd", fd), &fs) != nil || (fs.Flags&unix.ST_RDONLY != 0) != template {
			continue
		}
		if lowest < 0 || fd < lowest {
			lowest = fd
		}
	}
	if lowest < 0 {
		t.Fatalf("process %d does not have that root open", pid)
	}
	return lowest
}
