// Package attack makes attacks from inside real sandboxes, on a real `torpor up`.
//
// It runs in a network namespace of its own, which has no way out. The addresses that
// stand for the internet, a private network and a metadata service are all held by the test.
package attack

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/cluster"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = 5 * time.Minute

const confinedEnv = "TORPOR_ATTACK_SCRATCH"

var (
	guestProgram = flag.String("guest", "", "testdata/guest, if it is already built")
	lease        = flag.String("lease", "1m", "of the nodes. The default outlasts a stall of the machine, which would roll actors back")

	program, _ = filepath.Abs("../../bin/torpor")
	scratch    = os.Getenv(confinedEnv)
)

func TestMain(m *testing.M) {
	flag.Parse()
	var err error
	if scratch == "" {
		err = runConfined()
	} else if err = furnish(); err == nil {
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
		build := exec.Command("go", "build", "-o", *guestProgram, "./testdata/guest")
		build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
		if err := build.Run(); err != nil {
			return err
		}
	}
	runtime.LockOSThread() // Pdeathsig goes by the thread
	cmd := exec.Command(os.Args[0], append(os.Args[1:], "-guest", *guestProgram)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), confinedEnv+"="+dir), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	return cmd.Run()
}

func ip(args ...string) error {
	if out, err := exec.Command("ip", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip %v: %w: %s", args, err, out)
	}
	return nil
}

// rig is a cluster.
type rig struct {
	*cluster.Running
	*client.Client
}

func newRig(t *testing.T, o cluster.Options) rig {
	dir, err := os.MkdirTemp(scratch, "")
	check(t, err)
	if o.Dir, o.Args = dir, append(o.Args, "--lease", *lease); o.Program == "" {
		o.Program = program
	}
	running, err := cluster.Launch(patient(t), o)
	check(t, err)
	t.Cleanup(func() {
		for _, p := range running.Info().Role(cluster.RoleNode) {
			if log, _ := os.ReadFile(p.Log()); t.Failed() {
				t.Logf("the end of %s:\n%s", p.Log(), log[max(0, len(log)-6000):])
			}
		}
		check(t, errors.Join(running.Stop(), os.RemoveAll(dir)))
	})
	return rig{running, running.Client(0)}
}

var names atomic.Int64

func newName(prefix string) string { return fmt.Sprint(prefix, "-", names.Add(1)) }

func (r rig) template(t *testing.T, spec client.Spec) string {
	t.Helper()
	text, err := os.ReadFile(*guestProgram)
	check(t, err)
	var tree bytes.Buffer // writes to it cannot fail
	w := tar.NewWriter(&tree)
	w.WriteHeader(&tar.Header{Name: "guest", Mode: 0o755, Size: int64(len(text))})
	w.Write(text)
	w.Close()
	name := newName("template")
	spec.Command = []string{"/guest"}
	_, err = r.CreateTemplate(patient(t), name, spec, &tree)
	check(t, err)
	return name
}

// actor is a test's handle on one actor.
type actor struct {
	rig
	t  *testing.T
	id string
}

func (r rig) actor(t *testing.T, template string) actor {
	t.Helper()
	a := actor{r, t, newName("actor")}
	check(t, r.CreateActor(patient(t), a.id, template))
	t.Cleanup(func() { r.DeleteActor(context.Background(), a.id) })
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
	check(a.t, err)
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

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contains(t *testing.T, what, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("%s: got %.300q, want %q", what, got, want)
	}
}
