package cgroup

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAGroupYieldsOnlyWhileItComputesForLongAndIsNotStarved(t *testing.T) {
	t.Parallel()
	g := Group{CPU: t.TempDir()}
	if err := os.WriteFile(filepath.Join(g.CPU, "cpu.idle"), []byte("0"), 0o600); err != nil {
		t.Fatal(err)
	}
	y := NewYielder(g)
	now, used := time.Now(), time.Hour
	want := func(idle, when string) {
		t.Helper()
		if got := read(g.CPU, "cpu.idle"); got != idle {
			t.Errorf("%s, cpu.idle is %s", when, got)
		}
	}
	compute := func(ofATenth time.Duration, running bool) {
		now = now.Add(100 * time.Millisecond)
		used += ofATenth
		y.Settle(used, running, now)
	}
	compute(0, true)
	compute(100*time.Millisecond, true)
	want("0", "in a short request")
	compute(100*time.Millisecond, true)
	want("1", "in a long one")

	end := y.Excuse()
	want("0", "when the node begins to wait for it")
	compute(100*time.Millisecond, true)
	want("0", "while the node waits for it")
	end()
	compute(time.Second, true)
	want("1", "after that")

	compute(10*time.Millisecond, true)
	want("0", "when it gets less than its share")
	compute(100*time.Millisecond, false)
	want("0", "once it has been stopped")
}
