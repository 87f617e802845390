package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// restartByArgv kills a process, starts it as cluster.json says, and waits until it has put its own pid there.
func restartByArgv(t *testing.T, r *localcluster.Running, name string) {
	t.Helper()
	p, _ := r.Info().Process(name)
	rig.Check(t, p.Signal(syscall.SIGKILL))
	rig.Check(t, p.Wait(rig.Context(t, patience)))
	started, _ := background(t, p.Argv...)
	waitUntil(t, name+" is in cluster.json", func() bool {
		now, _ := r.Info().Process(name)
		return now.PID == started.Pid
	})
}

func TestUpStopsAndComesBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := launch(t, localcluster.Options{Dir: dir, Args: []string{"--checkpoint-every=1h"}})
	first := r.Info()
	if stat, err := os.Stat(filepath.Join(dir, "cluster.json")); err != nil || stat.Mode() != 0o600 || len(first.Processes) != 1 {
		t.Fatalf("cluster.json is %v, %v, and holds %+v", stat, err, first)
	}
	secret, err := os.ReadFile(localcluster.SecretPath(dir))
	rig.Check(t, err)
	argv := fmt.Sprint(first.Processes[0].Argv)
	if strings.Contains(argv, strings.TrimSpace(string(secret))) || strings.Contains(argv, first.Token) {
		t.Errorf("a secret is in %s", argv)
	}
	sh := clientOf(first)
	sh.fails(t, "is in use by process", "up", "--dir", dir)
	sh.fails(t, "is in use by process", first.Processes[0].Argv[1:]...)
	sh.newActor(t)
	sh.counts(t, 1)
	sh.ok(t, "actor", "pause", "a")

	restartByArgv(t, r, "node-1")
	rig.Check(t, r.Ready(rig.Context(t, patience), "node-1"))
	sh.counts(t, 2) // Only the stop can save this request.
	rig.Check(t, r.Signal("node-1", syscall.SIGSTOP))
	rig.Check(t, r.Stop())
	wantNothingLeft(t, dir, first)

	up, ended := background(t, rig.Program, "up", "--dir", dir)
	var second localcluster.Info
	waitUntil(t, "it is up again", func() bool { second, err = localcluster.Read(dir); return err == nil || len(ended) > 0 })
	if second.Token != first.Token || !slices.Equal(second.Routers, first.Routers) || !slices.Contains(second.Processes[0].Argv, "1h0m0s") {
		t.Fatalf("it came back as %+v, after %+v", second, first)
	}
	if argv := strings.Join(second.Processes[0].Argv, " "); !strings.Contains(argv, "--deny-egress 0.0.0.0/0 --deny-egress ::/0") {
		t.Fatalf("it did not recall the rig's --deny-egress: %s", argv)
	}
	sh.counts(t, 3)
	rig.Check(t, up.Signal(syscall.SIGINT))
	rig.Check(t, <-ended)
	wantNothingLeft(t, dir, second)
}

func TestUpInNamespacesAfterItWasKilled(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 2, Netns: true, Args: []string{"--checkpoint-every=1h"}}
	r := launch(t, options)
	first := r.Info()
	if len(first.Processes) != 2+3+4 {
		t.Errorf("the processes are %+v", first.Processes)
	}
	sh := clientOf(first)
	port := witness(t, first.Host)
	sh.newActor(t, "--allow-egress", first.Host)

	for _, name := range []string{"store-1", "registry-2", "node-2"} {
		restartByArgv(t, r, name)
		rig.Check(t, r.Ready(rig.Context(t, patience), name))
	}
	for _, p := range r.Info().Processes {
		named, err := os.Stat("/run/netns/" + p.Netns)
		rig.Check(t, err)
		if actual, err := os.Stat(fmt.Sprintf("/proc/%d/ns/net", p.PID)); err != nil || !os.SameFile(named, actual) {
			t.Errorf("%s is not in %s (%v)", p.Name, p.Netns, err)
		}
	}
	sh.guestPrints(t, "hello from outside", "curl -sS %s:%d", first.Host, port)
	sh.counts(t, 1) // Only a graceful stop of the survivors can save this request.

	rig.Check(t, syscall.Kill(first.PID, syscall.SIGKILL)) // This is our child, which has not been reaped yet.
	r.Stop()
	r = launch(t, options)
	second := r.Info()
	if second.Token != first.Token || !slices.Equal(second.Routers, first.Routers) {
		t.Fatalf("it came back as %+v, after %+v", second, first)
	}
	sh.counts(t, 2)

	// A store server needs no registry to come back.
	for _, p := range second.Role(localcluster.RoleNode) {
		rig.Check(t, p.Signal(syscall.SIGTERM))
		rig.Check(t, p.Wait(rig.Context(t, patience)))
	}
	for _, p := range second.Role(localcluster.RoleRegistry) {
		rig.Check(t, p.Signal(syscall.SIGSTOP))
	}
	rig.Check(t, r.Restart("store-3"))
	rig.Check(t, r.Ready(rig.Context(t, patience), "store-3"))
	rig.Check(t, r.Stop())
	wantNothingLeft(t, options.Dir, second)
}

func TestAStopSavesActorsEvenWithTheServersDead(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 3, Args: []string{"--checkpoint-every=1h"}}
	r := launch(t, options)
	info := r.Info()
	sh := clientOf(info)
	sh.newActor(t)
	sh.counts(t, 1)
	sh.counts(t, 2)
	for _, p := range append(info.Role(localcluster.RoleRegistry), info.Role(localcluster.RoleStore)...) {
		rig.Check(t, p.Signal(syscall.SIGKILL))
		rig.Check(t, p.Wait(rig.Context(t, patience)))
	}
	rig.Check(t, r.Stop())
	wantNothingLeft(t, options.Dir, info)
	clientOf(launch(t, options).Info()).counts(t, 3)
}

func TestUpSaysWhatToDo(t *testing.T) {
	t.Parallel()
	var sh shell
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Check(t, err)
	defer busy.Close()
	for flags, want := range map[string]string{
		"--nodes=0": "--nodes must be", "--workers=0": "--workers must be", "--port=70000": "--port must be",
		"--node-memory=lots": "such as 512MiB", "--lease=1ms": "--lease must be", "--store=ftp://x": "s3://BUCKET",
		"--store=s3://key:secret@bucket": "credentials", "--nodse=2": "torpor up --help", "extra": "Usage: torpor up",
		fmt.Sprint("--port=", busy.Addr().(*net.TCPAddr).Port): "choose another --port",
	} {
		sh.fails(t, want, "up", "--dir", t.TempDir(), flags)
	}
	sh.fails(t, "give --dir", "up")

	dir := t.TempDir()
	sh.fails(t, "node-1 could not start", "up", "--dir", dir, "--port=0", "--store=/dev/null/store")
	wantNothingLeft(t, dir, localcluster.Info{})
	// The mistake made no data, so it must not bind the folder.
	rig.Check(t, launch(t, localcluster.Options{Dir: dir}).Stop())
}

func TestUpWithoutPrivilegeSaysSo(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("", "torpor") // Only root can enter t.TempDir's parent.
	rig.Check(t, err)
	defer os.RemoveAll(dir)
	rig.Check(t, os.Chmod(dir, 0o777))
	file, err := os.Open(rig.Program) // The repository may be closed to other users too, so the program is passed as a descriptor.
	rig.Check(t, err)
	defer file.Close()
	cmd := exec.CommandContext(rig.Context(t, patience), "/proc/self/fd/3", "up", "--dir", dir, "--port=0")
	cmd.ExtraFiles = []*os.File{file}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "root") {
		t.Errorf("got %v and %q", err, out)
	}
}

// The node's lease may lapse, but nobody takes its actor over, so it can be saved once its link is back.
func TestAStopReconnectsNodesThatWereLeftCutOff(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 2, Netns: true, Args: []string{"--checkpoint-every=1h"}}
	r := launch(t, options)
	info := r.Info()
	sh := clientOf(info)
	sh.newActor(t)
	sh.counts(t, 1)
	for _, p := range info.Role(localcluster.RoleNode) {
		rig.Check(t, exec.Command("ip", "-netns", p.Netns, "link", "set", "dev", "eth0", "down").Run())
	}
	rig.Check(t, r.Stop())
	wantNothingLeft(t, options.Dir, info)
	clientOf(launch(t, options).Info()).counts(t, 2)
}

func TestUpCanBeRunAgainOnceItsOnlyNodeHasDied(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
	first := launch(t, options)
	sh := clientOf(first.Info())
	sh.newActor(t)
	sh.counts(t, 1)
	sh.ok(t, "actor", "pause", "a")
	end(t, first, syscall.SIGKILL, "node-1")
	clientOf(launch(t, options).Info()).counts(t, 2)
}
