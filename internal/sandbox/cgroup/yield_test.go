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
	now, used := time.Now(), time.Hour
	counts := idleness{processors: 1}
	meter := &shortageMeter{last: idleness{at: now.Add(-time.Second)}, read: func(at time.Time) idleness {
		counts.at = at
		return counts
	}}
	meter.noteRun(new(Yielder), now)
	y := &Yielder{group: g, meter: meter}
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

	counts.seconds += shortagePeriod.Seconds()
	now = now.Add(shortagePeriod)
	compute(time.Second, true)
	want("0", "while processors are spare")
	now = now.Add(shortagePeriod)
	compute(time.Second, true)
	want("1", "once they are short again")

	now = now.Add(companyFor)
	compute(companyFor, true)
	want("0", "when it is alone")
	meter.noteRun(new(Yielder), now)
	compute(100*time.Millisecond, true)
	want("1", "once it has company again")

	compute(40*time.Millisecond, true)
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
