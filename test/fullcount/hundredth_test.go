package fullcount

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/lab/bench/fullcount"
	"github.com/torpor-dev/torpor/test/rig"
)

// The loads go by the clock, so journal/hundredth/rehearse.sh plays those.
func TestAHundredthsActorsAreRightAfterTheirNodesChangeSize(t *testing.T) {
	t.Parallel()
	dir := rig.TempDir(t)
	plan, err := fullcount.Hundredth(fullcount.Order{Cores: 4, Disk: 24 << 30, Registered: 3})
	if err == nil {
		t.Error("a plan was accepted with fewer actors registered than it fills")
	}
	plan.Servers = 3
	plan.Workers = 3
	plan.Stores = 2
	plan.Active = 2
	plan.Cold = 1 // This one is Node.js.
	plan.ActorScale = 0.001
	rig.Check(t, plan.Write(filepath.Join(dir, "plan")))
	m := newMachines(t, dir, plan.Machines())

	m.mustRun("setup", "--roomy", "--rootfs", rig.Rootfs)
	if out := m.mustRun("fill"); !strings.Contains(out, "3 actors, 6 answers checked, 0 wrong") {
		t.Error("the fill did not check two answers of each actor")
	}
	if out, err := m.run("load", "--at=4000000000", "--limit=900000h", "steady"); err == nil || !strings.Contains(out, "without --roomy") {
		t.Errorf("a load on roomy nodes ended with %v: %s", err, out)
	}
	m.mustRun("setup")
	if out := m.mustRun("audit"); !strings.Contains(out, "3 actors, 3 answers checked, 0 wrong") {
		t.Error("the audit did not check each actor")
	}
}
