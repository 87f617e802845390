package gvisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoThreadKeepsTheCapabilitiesOfItsStart(t *testing.T) {
	g := newRig(t).boot()
	const want = "000000000008001f" // the five for files, and SYS_PTRACE
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", g.sentry.pid))
	check(t, err)
	seen := 0
	for _, path := range threads {
		status, _ := os.ReadFile(path) // a thread may end
		for line := range strings.Lines(string(status)) {
			if set, got, _ := strings.Cut(strings.TrimSpace(line), ":\t"); set == "CapPrm" || set == "CapEff" || set == "CapBnd" {
				seen++
				if got != want {
					t.Errorf("%s has %s %s, want %s", path, set, got, want)
				}
			}
		}
	}
	if seen < 6 {
		t.Errorf("saw only %d sets", seen)
	}
}
