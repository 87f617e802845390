package server

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// withoutDescriptors calls fn while the process can open no file.
func withoutDescriptors(fn func()) {
	var limit unix.Rlimit
	check(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	check(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	defer func() { check(unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
	fn()
}

func TestAMemberOutlivesAShortageOfDescriptors(t *testing.T) {
	t.Parallel()
	const aloneVar = "TORPOR_TEST_ALONE"
	if os.Getenv(aloneVar) == "" { // The limit is the whole process's.
		cmd := exec.Command(must(os.Executable()), "-test.v", "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), aloneVar+"=1")
		cmd.Stdout = t.Output()
		cmd.Stderr = t.Output()
		if err := cmd.Run(); err != nil {
			t.Fatal(err)
		}
		return
	}
	m, r := one(t, t.TempDir())
	for !hasSpares(m) || m.maintenance.Load() == nil {
		time.Sleep(spaceEvery)
	}
	first := m.maintenance.Load()
	withoutDescriptors(func() {
		tick := &maintenance{m: m, s: first.s, snapshotIn: "an earlier segment"}
		tick.snapshot()
		if tick.snapshotAt != 0 {
			t.Error("a tick that cannot read the log's folder has asked for a snapshot")
		}
		if first.s.Cfg.MaxSnapFiles != 0 || first.s.Cfg.MaxWALFiles != 0 {
			t.Error("etcd has a purge of its own, which ends the process if it cannot read a folder")
		}
		// A snapshot may have been asked for just before the shortage.
		for stopped := false; !stopped; {
			first.askForSnapshot()
			select {
			case <-first.s.StopNotify():
				stopped = true
			case <-time.After(spaceEvery):
				go r.Agree(t.Context(), "key", "value") // etcd takes the snapshot after its next write.
			}
		}
	})
	must(r.Agree(t.Context(), "later", "value"))
}
