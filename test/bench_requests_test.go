package test

import (
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestBenchRequestsChecksEveryAnswerUnderEachFault(t *testing.T) {
	t.Parallel()
	report := runBench(t, nil, "requests", "--nodes=3", "--workers=2", "--actors=6", "--parts=idle,one,faults", "--rate=50", "--step=500ms",
		"--rootfs="+rig.PythonRootfs, "--", "--node-memory=1GiB")
	if len(report.Phases) != 11 {
		t.Errorf("it played %d phases, and should play one for a single actor, one with no fault, and nine with faults", len(report.Phases))
	}
}
