// Package distrust attacks real clusters: from inside a sentry, from the network, and as
// another user of their machine. It needs root, and `make build`. SECURITY.md says what must hold.
package distrust

import (
	"context"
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
	"github.com/torpor-dev/torpor/internal/cluster"
	"github.com/torpor-dev/torpor/internal/trust"
)

const (
	// patience bounds every wait. No test passes or fails by being quick.
	patience = 4 * time.Minute
	diskSize = 64 << 20
)

var (
	program, _ = filepath.Abs("../../bin/torpor")
	scratch    string // removed at the end
	guestTree  string // holds testdata/guest, built

	// storePassword stands for what an operator keeps in a node's environment.
	storePassword = rand.Text()

	// With namespaces, the members of three listen on other addresses than loopback, as they do on real machines.
	// one has a single worker, which all its actors reuse.
	one   = rig{options: cluster.Options{Nodes: 1, Workers: 1}}
	three = rig{options: cluster.Options{Nodes: 3, Workers: 2, Netns: true}}
)

func TestMain(m *testing.M) {
	// Nothing may rest on the operator's care.
	syscall.Umask(0)
	var err error
	if scratch, err = os.MkdirTemp("", "torpor-distrust-"); err != nil {
		panic(err)
	}
	guestTree = filepath.Join(scratch, "tree")
	build := exec.Command("go", "build", "-o", guestTree+"/", "./testdata/guest")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	code := 1
	if err = build.Run(); err == nil {
		code = m.Run()
	}
	for _, r := range []*rig{&one, &three} {
		if r.Running != nil {
			err = errors.Join(err, r.Stop())
			for _, p := range r.Info().Role(cluster.RoleNode) {
				if log, _ := os.ReadFile(p.Log()); code != 0 {
					fmt.Printf("--- the end of %s\n%s", p.Log(), log[max(0, len(log)-3000):])
				}
			}
		}
	}
	if err := errors.Join(err, os.RemoveAll(scratch)); err != nil {
		fmt.Println(err)
		code = 1
	}
	os.Exit(code)
}

// rig is a cluster that has the template "guest". Its tests run one after another.
type rig struct {
	*cluster.Running
	options cluster.Options
	started sync.Once
	err     error
}

func (r *rig) get(t *testing.T) *rig {
	t.Helper()
	r.started.Do(func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		o := r.options
		o.Program, o.Dir, o.Env = program, filepath.Join(scratch, fmt.Sprint(o.Nodes)), []string{"AWS_SECRET_ACCESS_KEY=" + storePassword}
		o.Args = []string{"--node-memory", "1GiB", "--lease", "1m", "--checkpoint-every", "1h"}
		if r.err = os.Mkdir(o.Dir, 0o755); r.err == nil {
			r.Running, r.err = cluster.Launch(ctx, o)
		}
		if r.err == nil {
			r.err = r.createTemplate("guest", nil, "--rootfs", guestTree)
		}
	})
	check(t, r.err)
	return r
}

func onEach(t *testing.T, test func(*testing.T, *rig)) {
	for _, r := range []*rig{&one, &three} {
		t.Run(fmt.Sprint("nodes=", r.options.Nodes), func(t *testing.T) {
			t.Parallel()
			test(t, r.get(t))
		})
	}
}

// commandLog has all that client commands have printed.
func (r *rig) commandLog() string { return filepath.Join(r.Dir(), "commands.log") }

func (r *rig) createTemplate(name string, env []string, args ...string) error {
	info := r.Info()
	cmd := exec.Command(program, slices.Concat([]string{"template", "create", name, "--disk", fmt.Sprint(diskSize)}, args, []string{"--", "/guest"})...)
	cmd.Env = append(env, "TORPOR_URL="+info.Routers[0], "TORPOR_TOKEN="+info.Token)
	out, err := cmd.CombinedOutput()
	earlier, _ := os.ReadFile(r.commandLog())
	if err := errors.Join(err, os.WriteFile(r.commandLog(), append(earlier, out...), 0o600)); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (r *rig) secret(t *testing.T) (string, *trust.Keys) {
	text, err := os.ReadFile(cluster.SecretPath(r.Dir()))
	check(t, err)
	secret := strings.TrimSpace(string(text))
	keys, err := trust.New(secret)
	check(t, err)
	return secret, keys
}

// members lists `torpor up`, and the processes of cluster.json.
func (r *rig) members() []int {
	info := r.Info()
	pids := []int{info.PID}
	for _, p := range info.Processes {
		pids = append(pids, p.PID)
	}
	return pids
}

// processes lists the members, and then all that they have started, at any remove.
func (r *rig) processes() []int {
	all := r.members()
	children := map[int][]int{}
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		var child, parent int
		var state string
		stat, _ := os.ReadFile(path) // it may have ended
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
	t   *testing.T
	rig *rig
	id  string
}

func newWord() string { return strings.ToLower(rand.Text()) }

func (r *rig) newActor(t *testing.T, id, template string) *actor {
	a := &actor{r.Client(0), t, r, id}
	check(t, a.CreateActor(t.Context(), id, template))
	t.Cleanup(func() { a.DeleteActor(context.Background(), id) })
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
	check(a.t, err)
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
	check(a.t, a.post("pause?drop="+string(drop), patience))
}

func (a *actor) resume(node string) {
	a.t.Helper()
	check(a.t, a.post("resume?node="+node, patience))
}

// sentry wakes the actor, and returns the pid of its kernel.
func (a *actor) sentry() int {
	a.t.Helper()
	name := newWord()
	a.call("/open/" + name)
	for _, pid := range a.rig.processes() { // parents come first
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

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, unmet func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		err := unmet()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
	}
}
