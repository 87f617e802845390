// Package attack makes attacks from inside real sandboxes, on a real `torpor up`.
//
// It runs in a network namespace of its own, which has no way out. The addresses that
// stand for the internet, a private network and a metadata service are all held by the test.
package attack

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = 5 * time.Minute

const confinedEnv = "TORPOR_ATTACK_SCRATCH"

var (
	guestProgram = flag.String("guest", "", "testdata/guest, if it is already built")
	lease        = flag.String("lease", "1m", "of the nodes. The default outlasts a stall of the machine, which would roll actors back")
	privileged   = flag.Bool("privileged", false, "make every guest privileged")

	scratch = os.Getenv(confinedEnv)
)

func TestMain(m *testing.M) {
	flag.Parse()
	var err error
	if scratch == "" {
		err = runConfined()
	} else if err = setUpNetwork(); err == nil {
		m.Run()
		return
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// runConfined runs the tests again, in new namespaces.
func runConfined() error {
	dir, err := os.MkdirTemp("", "torpor-attack-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if *guestProgram == "" {
		*guestProgram = filepath.Join(dir, "guest")
		if err := rig.BuildGuest("./testdata/guest", *guestProgram); err != nil {
			return err
		}
	}
	runtime.LockOSThread() // Pdeathsig goes by the thread
	cmd := exec.Command(os.Args[0], append(os.Args[1:], "-guest", *guestProgram)...)
	cmd.Env = append(os.Environ(), confinedEnv+"="+dir)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	return cmd.Run()
}

// The attacks hold fixed ports and addresses, so their second run has namespaces of its own.
func TestEveryAttackByAPrivilegedGuest(t *testing.T) {
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-privileged", "-guest", *guestProgram, "-lease", *lease,
		"-test.skip", t.Name(), "-test.parallel=1", "-test.v")
	cmd.Env = append(os.Environ(), confinedEnv+"=")
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS: TestReach ") {
		t.Errorf("%v\n%s", err, out)
	}
}

func ip(args ...string) error {
	if out, err := exec.Command("ip", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip %v: %w: %s", args, err, out)
	}
	return nil
}

// testCluster is a cluster.
type testCluster struct {
	*localcluster.Running
	*client.Client
}

// newCluster starts a cluster whose egress is open, because the egress rules are under attack here.
// The test's network namespace has no way out, so every address that a guest can reach is the test's own.
func newCluster(t *testing.T, o localcluster.Options) testCluster {
	dir, err := os.MkdirTemp(scratch, "")
	rig.Check(t, err)
	t.Cleanup(func() { rig.Check(t, os.RemoveAll(dir)) })
	o.Dir = dir
	o.Args = append(o.Args, "--lease", *lease)
	c := &rig.Cluster{Options: o, StartLimit: patience, OpenEgress: true}
	c.Start(t)
	return testCluster{c.Running, c.Client(0)}
}

func (r testCluster) template(t *testing.T, spec client.Spec) string {
	t.Helper()
	name := rig.NewName("template")
	spec.Privileged = *privileged
	rig.Check(t, rig.CreateProgramTemplate(rig.Context(t, patience), r.Client, name, spec, *guestProgram))
	return name
}

// actor is a test's handle on one actor.
type actor struct {
	testCluster
	t  *testing.T
	id string
}

func (r testCluster) actor(t *testing.T, template string) actor {
	t.Helper()
	a := actor{r, t, rig.NewName("actor")}
	rig.CreateActor(rig.Context(t, patience), t, r.Client, a.id, template)
	return a
}

var waits = http.Header{"Torpor-Wait": {patience.String()}}

// post calls a path under the actor's own. The result is the body, or the runtime's error.
func (a actor) post(path string) (string, error) {
	ctx, cancel := context.WithTimeout(a.t.Context(), 2*patience)
	defer cancel()
	resp, err := a.Do(ctx, http.MethodPost, "/v1/actors/"+a.id+path, waits, nil)
	if err != nil {
		return "", err
	}
	return string(resp.Body), resp.Err()
}

func (a actor) must(path string) string {
	a.t.Helper()
	body, err := a.post(path)
	rig.Check(a.t, err)
	return body
}

// call sends the guest a request, with pairs of names and values.
func (a actor) call(path string, pairs ...string) string {
	a.t.Helper()
	query := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		query.Set(pairs[i], pairs[i+1])
	}
	return a.must("/http" + path + "?" + query.Encode())
}

func contains(t *testing.T, what, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("%s: got %.300q, want %q", what, got, want)
	}
}
