package test

import "testing"

func TestBenchRequestsChecksEveryAnswerUnderEachFault(t *testing.T) {
	t.Parallel()
	report := runBench(t, nil, "requests", "--nodes=3", "--workers=2", "--actors=6", "--parts=idle,one,faults", "--rate=50", "--step=500ms",
		"--rootfs=../build/python.tar", "--", "--node-memory=1GiB")
	if len(report.Phases) != 11 {
		t.Errorf("it played %d phases, and should play one without a load, one without a fault, and nine faults", len(report.Phases))
	}
}
