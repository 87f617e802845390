package cgroup

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

func TestAGroupYieldsOnlyWhileItComputesForLongAndIsNotStarved(t *testing.T) {
	t.Parallel()
	g := Group{CPU: t.TempDir()}
	if err := os.WriteFile(filepath.Join(g.CPU, "cpu.idle"), []byte("0"), 0o600); err != nil {
		t.Fatal(err)
	}
	short := true
	y := &Yielder{group: g, short: func(time.Time) bool { return short }}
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

	short = false
	compute(100*time.Millisecond, true)
	want("0", "while processors are spare")
	short = true
	compute(100*time.Millisecond, true)
	want("1", "once they are short again")

	compute(10*time.Millisecond, true)
	want("0", "when it gets less than its share")
	compute(100*time.Millisecond, false)
	want("0", "once it has been stopped")
}

func TestProcessorsAreShortOnlyIfTheyWereHardlyIdle(t *testing.T) {
	t.Parallel()
	before := readIdleness(time.Now())
	if before.processors != runtime.NumCPU() || before.seconds <= 0 {
		t.Fatalf("with %d processors, the kernel's counts are %+v", runtime.NumCPU(), before)
	}
	for idle, want := range map[float64]bool{0: true, 0.1: true, 0.3: false} {
		after := before
		after.at = before.at.Add(time.Second)
		after.seconds += idle * float64(before.processors)
		if after.shortSince(before) != want {
			t.Errorf("processors that were idle for %v of the time are short: %v", idle, !want)
		}
	}
}
