package ops

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// systemd-analyze only warns of a setting that it does not know, so it must say nothing at all.
func TestSystemdAcceptsTheUnits(t *testing.T) {
	units, err := filepath.Glob("../../deploy/systemd/*.service")
	rig.Check(t, err)
	if len(units) != 4 {
		t.Fatalf("the units are %q", units)
	}
	dir := t.TempDir()
	// systemd sees these, and none of the machine's own units.
	for _, target := range []string{"sysinit", "basic", "shutdown", "network-online"} {
		rig.Check(t, os.WriteFile(filepath.Join(dir, target+".target"), []byte("[Unit]\nDefaultDependencies=no\n"), 0o644))
	}
	verify := []string{"sh", "-c", `systemd-analyze verify "$@" 2>&1`, "sh"}
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		rig.Check(t, err)
		installed := strings.ReplaceAll(string(text), "/opt/torpor/", bin+"/")
		verify = append(verify, filepath.Join(dir, filepath.Base(unit)))
		rig.Check(t, os.WriteFile(verify[len(verify)-1], []byte(installed), 0o644))

		for line := range strings.Lines(installed) {
			if _, command, ok := strings.Cut(line, "="); ok && strings.HasPrefix(line, "ExecStart") {
				_, err := run(t, nil, "sh", "-c", strings.TrimSpace(command)+" --help") // The program fails on a flag that it does not know.
				rig.Check(t, err)
			}
		}
	}
	if out, err := run(t, []string{"SYSTEMD_UNIT_PATH=" + dir}, verify...); err != nil || out != "" {
		t.Errorf("%v\n%s", err, out)
	}
}

// This goes through what docs/deploy.md has an operator do, with no actors.
func TestEachRoleSaysWhenItIsReady(t *testing.T) {
	dir := rig.TempDir(t)
	running := &rig.Cluster{StartLimit: patience, Options: localcluster.Options{
		Dir:     dir,
		Nodes:   3,
		Workers: 1,
		Args:    []string{"--node-memory", "512MiB", "--lease", "1m"},
	}}
	running.Start(t)
	info := running.Info()
	torpor := func(args ...string) (string, error) {
		return run(t, rig.ClientEnv(info), append([]string{rig.Program}, args...)...)
	}
	prints := func(want string, args ...string) {
		t.Helper()
		if out, err := torpor(args...); err != nil || !strings.Contains(out, want) {
			t.Fatalf("%q: want %q, got %q, %v", args, want, out, err)
		}
	}
	fails := func(want string, args ...string) {
		t.Helper()
		_, err := torpor(args...)
		// The call is not delivered until the registry has a leader.
		for ctx := rig.Context(t, patience); err != nil && strings.Contains(err.Error(), "not_delivered") && ctx.Err() == nil; {
			_, err = torpor(args...)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("%q: want %q, got %v", args, want, err)
		}
	}
	systemd, err := net.ListenPacket("unixgram", filepath.Join(dir, "notify"))
	rig.Check(t, err)
	defer systemd.Close()

	missing := map[string]string{"registry-2": "registry registry-2", "store-2": "store store-2", "node-2": "nodes take actors"}
	for name, missed := range missing {
		prints("leading", "ready", "--nodes", "3", "--wait", "4m")
		p, _ := running.Info().Process(name)
		rig.Check(t, p.Signal(syscall.SIGTERM))
		rig.Check(t, p.Wait(rig.Context(t, patience)))
		fails(missed, "ready", "--nodes", "3")
		rig.Check(t, running.Restart(name, "NOTIFY_SOCKET="+systemd.LocalAddr().String()))
		if p.Role == localcluster.RoleStore {
			prints("", "store", "await", "--dir", p.Dir, "--secret-file", localcluster.SecretPath(dir))
			continue
		}
		said := make([]byte, 64)
		rig.Check(t, systemd.SetReadDeadline(time.Now().Add(4*time.Minute)))
		if n, _, err := systemd.ReadFrom(said); err != nil || string(said[:n]) != "READY=1" {
			t.Fatalf("%s said %q, %v", name, said, err)
		}
	}

	prints("leading", "ready", "--nodes", "3", "--wait", "4m")
	fails("no live node", "node", "drain", "node-9")
	prints("node-2 is drained", "node", "drain", "node-2")
	for name, want := range map[string]int{"node-1": 200, "node-2": 503} {
		p, _ := info.Process(name)
		if resp, err := client.New(p.Router, "").Do(rig.Context(t, patience), "GET", "/readyz", nil, nil); err != nil || resp.Status != want {
			t.Errorf("/readyz of %s gave %+v, %v", name, resp, err)
		}
	}
	fails("nodes take actors", "ready", "--nodes", "3")
	prints("takes actors again", "node", "undrain", "node-2")
	prints("leading", "ready", "--nodes", "3", "--wait", "4m")
}
