package main

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// These tests run the program that `make build` made, as a user would.

// patience bounds every wait. No test passes or fails by being quick.
const patience = 5 * time.Minute

var poll = rig.Poller{Every: 20 * time.Millisecond, Limit: patience}

func TestMain(m *testing.M) {
	rig.Isolate()
	m.Run()
}

// waitUntil ends the test if something has not happened in time.
func waitUntil(t *testing.T, what string, happened func() bool) {
	t.Helper()
	if !poll.Until(happened) {
		t.Fatal("still waiting until", what)
	}
}

// shell runs commands with nothing in the environment but itself.
type shell []string

func clientOf(info localcluster.Info) shell {
	return rig.ClientEnv(info)
}

func (s shell) run(t *testing.T, args ...string) (stdout, stderr string, err error) {
	var out, errs bytes.Buffer
	cmd := exec.CommandContext(rig.Context(t, patience), rig.Program, args...)
	cmd.Env = append([]string{}, s...)
	cmd.Stdout = &out
	cmd.Stderr = &errs
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	err = cmd.Run()
	return strings.TrimSpace(out.String()), errs.String(), err
}

func (s shell) ok(t *testing.T, args ...string) string {
	t.Helper()
	out, errs, err := s.run(t, args...)
	if err != nil {
		t.Fatalf("torpor %q: %v\n%s", args, err, errs)
	}
	return out
}

func (s shell) prints(t *testing.T, want string, args ...string) {
	t.Helper()
	if got := s.ok(t, args...); !strings.Contains(got, want) {
		t.Errorf("torpor %q printed %q, want %q in it", args, got, want)
	}
}

func (s shell) fails(t *testing.T, want string, args ...string) {
	t.Helper()
	if _, errs, err := s.run(t, args...); err == nil || !strings.Contains(errs, want) || strings.Contains(errs, "goroutine ") {
		t.Errorf("torpor %q gave %v and %q, want a failure with %q in it", args, err, errs, want)
	}
}

// newActor makes a template of testdata/shell.py, and an actor "a" of it.
func (s shell) newActor(t *testing.T, flags ...string) {
	t.Helper()
	args := append([]string{"template", "create", "shell", "--rootfs", rig.PythonRootfs, "--copy", "testdata/shell.py:/shell.py"}, flags...)
	s.ok(t, append(args, "--", "python3", "/shell.py")...)
	s.ok(t, "actor", "create", "a", "--template", "shell")
}

const longWait = "--header=Torpor-Wait: 4m"

// counts checks the next number that the actor counts.
func (s shell) counts(t *testing.T, want int) {
	t.Helper()
	if got := s.ok(t, "actor", "call", "a", longWait); got != fmt.Sprint(want) {
		t.Errorf("the actor counted %s, want %d", got, want)
	}
}

// guestPrints runs a script in the actor.
func (s shell) guestPrints(t *testing.T, want, script string, args ...any) {
	t.Helper()
	s.prints(t, want, "actor", "call", "a", longWait, "--data", fmt.Sprintf(script, args...))
}

// launch starts a cluster with one worker on each node. It need not stop cleanly, because some tests kill it.
func launch(t *testing.T, o localcluster.Options) *localcluster.Running {
	t.Helper()
	o.Workers = 1
	c := rig.Cluster{Options: o, StartLimit: patience}
	rig.Check(t, c.Launch())
	t.Cleanup(func() { c.Stop() })
	return c.Running
}

// background starts a process from another folder, with no environment, and stops it when the test ends.
func background(t *testing.T, argv ...string) (*os.Process, <-chan error) {
	t.Helper()
	cmd := exec.Command(argv[0], argv[1:]...)
	var log bytes.Buffer
	cmd.Dir = "/proc"
	cmd.Env = []string{}
	cmd.Stderr = &log
	cmd.WaitDelay = time.Second
	rig.Check(t, cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait(); close(ended) }()
	t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		<-ended
		if t.Failed() {
			t.Logf("the log of %q ends:\n%s", argv, log.Bytes()[max(0, log.Len()-2000):])
		}
	})
	return cmd.Process, ended
}

// witness serves a greeting on host, and returns its port.
func witness(t *testing.T, host string) int {
	l, err := net.Listen("tcp4", host+":0")
	rig.Check(t, err)
	t.Cleanup(func() { l.Close() })
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "hello from outside") }))
	return l.Addr().(*net.TCPAddr).Port
}

// wantNothingLeft looks for any process, mount, namespace or cluster.json of a cluster that has stopped.
func wantNothingLeft(t *testing.T, dir string, info localcluster.Info) {
	t.Helper()
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range append(files, "/proc/self/mountinfo") {
		if text, _ := os.ReadFile(file); bytes.Contains(text, []byte(dir)) {
			t.Errorf("%s still names the cluster's folder: %.300q", file, text)
		}
	}
	paths := []string{filepath.Join(dir, "cluster.json")}
	for _, p := range info.Processes {
		if p.Netns != "" {
			paths = append(paths, "/run/netns/"+p.Netns)
			if bridge, err := net.InterfaceByName(strings.TrimSuffix(p.Netns, "-"+p.Name)); err == nil {
				t.Errorf("the bridge %s is left", bridge.Name)
			}
		}
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			t.Errorf("%s is left", path)
		}
	}
}
