package main

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestEachCallerIsWarnedOfARollbackOnce(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir(), Args: []string{"--lease", "1m", "--checkpoint-every", "1h"}})
	sh := append(clientOf(r.Info()), "XDG_CACHE_HOME="+t.TempDir())
	sh.newActor(t)
	sh.counts(t, 1)
	sh.failsAs(t, statusUnknown, client.Interrupted, "actor", "call", "a", "-d", "kill -9 $PPID", longWait)

	other := exec.CommandContext(rig.Context(t, patience), rig.Program, "actor", "call", "a", longWait)
	other.Env = sh
	other.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if out, err := other.CombinedOutput(); err != nil || !strings.Contains(string(out), "rolled back") {
		t.Errorf("the first caller after the crash got %v and %q", err, out)
	}
	for i, warns := range []bool{true, false} {
		if _, errs, err := sh.run(t, "actor", "call", "a", longWait); err != nil || strings.Contains(errs, "rolled back") != warns {
			t.Errorf("call %d of the second caller gave %v and %q", i+1, err, errs)
		}
	}
	for verb, target := range map[string]string{"fork": "a-fork", "snapshot": "a-snapshot", "export": t.TempDir() + "/a.actor"} {
		sh.failsAs(t, statusUnknown, client.Interrupted, "actor", "call", "a", "-d", "kill -9 $PPID", longWait)
		if _, errs, err := sh.run(t, "actor", verb, "a", target); err != nil || !strings.Contains(errs, "rolled back") {
			t.Errorf("the first %s after a crash gave %v and %q", verb, err, errs)
		}
	}
}
