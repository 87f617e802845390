package skip

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestASkipIsReported(t *testing.T) {
	if os.Getenv("SKIP_NOW") != "" {
		Loudly(t, "it has no abacus")
	}
	cmd := exec.Command("./report.sh", os.Args[0], "-test.run=^TestASkipIsReported$")
	cmd.Env = append(os.Environ(), "SKIP_NOW=1", "SKIPPED_TESTS=")
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "NOT RUN ON THIS MACHINE: TestASkipIsReported: it has no abacus\n") {
		t.Errorf("the run gave %v, and printed %q", err, out)
	}
}

func TestASkipThatCannotBeReportedFailsNothing(t *testing.T) {
	cmd := exec.Command(os.Args[0], "-test.run=^TestASkipIsReported$")
	cmd.Env = append(os.Environ(), "SKIP_NOW=1", "SKIPPED_TESTS="+t.TempDir())
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("the run gave %v, and printed %q", err, out)
	}
}

func TestTheReportKeepsAFailure(t *testing.T) {
	for _, outer := range []string{"", "a file"} {
		cmd := exec.Command("./report.sh", "false")
		cmd.Env = append(os.Environ(), "SKIPPED_TESTS="+outer)
		if cmd.Run() == nil {
			t.Errorf("with SKIPPED_TESTS=%q, a command that fails has passed", outer)
		}
	}
}
