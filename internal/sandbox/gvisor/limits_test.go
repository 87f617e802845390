package gvisor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRunningOutOfMemoryInPid1IsACrash(t *testing.T) {
	r := newRig(t)
	r.spec.Memory = 128 * mib
	for _, size := range []int{150, 4000} {
		g := r.boot()
		g.try("grow", size)
		g.wantEnd(ErrOutOfMemory)
	}
}

func TestSleepingGivesNoMoreMemory(t *testing.T) {
	r := newRig(t)
	r.spec.Memory = 128 * mib
	g := r.boot()
	g.do("heap", 90, 1)
	saved := g.sleep()

	g = r.restore(saved)
	g.try("grow", 60)
	g.wantEnd(ErrOutOfMemory)

	g = r.restore(saved)
	g.try("grow", 60)
	if _, err := g.Save(nil); !errors.Is(err, ErrOutOfMemory) {
		t.Errorf("a save over the limit returned %v", err)
	}

	g = r.restore(saved)
	for range 5 { // but what is freed can be used again
		g.do("unmap")
		g.do("heap", 90, 1)
	}
	g.cycle().do("verify", 1)
}

func TestAForkBombGetsEAGAIN(t *testing.T) {
	r := newRig(t)
	r.spec.Processes = 64
	g := r.boot().cycle()
	g.do("heap", 8, 1)
	var eagain bool
	var forks int
	fmt.Sscan(g.do("bomb"), &eagain, &forks)
	if !eagain || forks < 32 || forks >= 64 {
		t.Fatalf("after %d forks, EAGAIN is %v", forks, eagain)
	}
}

func TestForkedMemorySurvives(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("heap", 32, 1)
	g = g.cycle()
	g.do("fork") // the child shares pages that are absent
	for seed := range 3 {
		g.do("write", 500, 3, seed)
		g = g.cycle()
	}
	g.do("verify", 1)
}

func TestOrphansAreReaped(t *testing.T) {
	g := newRig(t).boot()
	for range 5 {
		g.do("run", "orphan")
	}
	eventually(t, "only pid 1 is left", func() bool { return g.number("processes") == 1 })
}

func TestAServerOnLoopbackIsReached(t *testing.T) {
	r := newRig(t)
	env := slices.Clip(r.spec.Env)
	for _, host := range []string{"127.0.0.1", "[::1]"} {
		r.spec.Env = append(env, "HOST="+host)
		g := r.boot()
		g.echo() // is open at the cut
		g.cycle().cycle().do("self")
	}
}

func TestCPUTimeIsLimited(t *testing.T) {
	r := newRig(t)
	r.spec.CPUs = 0.2
	g := r.boot().cycle()
	g.do("spawn", "spin")
	g.save() // lifts the limit for a moment
	used := func() (total time.Duration) {
		for _, pid := range hostProcesses(g.group.CPU) {
			stat, _ := os.ReadFile("/proc/" + pid + "/stat")
			if _, rest, ok := strings.Cut(string(stat), ") "); ok {
				var user, system time.Duration
				fmt.Sscan(strings.Join(strings.Fields(rest)[11:13], " "), &user, &system)
				total += (user + system) * 10 * time.Millisecond
			}
		}
		return total
	}
	began, before := time.Now(), used()
	eventually(t, "the guest has used some CPU time", func() bool { return used()-before > 400*time.Millisecond })
	if share := (used() - before).Seconds() / time.Since(began).Seconds(); share > 0.3 {
		t.Errorf("the guest got %.2f processors", share)
	}
}
