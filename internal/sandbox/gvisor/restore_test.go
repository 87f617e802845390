package gvisor

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestARestoreWaitsForNoMemory(t *testing.T) {
	r := newRig(t)
	saved := r.boot().cycle().sleep()
	restored := make(chan struct{})
	saved.memory.intercept(func(string) error {
		select {
		case <-restored:
		case <-time.After(patience / 2):
			t.Error("the restore is waiting for a page")
		}
		return nil
	})
	g, err := r.start(&saved)
	close(restored)
	check(t, err)
	// The page that was not loaded is the one that tells the time.
	for range 2 {
		before := time.Now()
		now := time.Unix(0, int64(g.number("now")))
		if now.Before(before.Add(-time.Second)) || now.After(time.Now().Add(time.Second)) {
			t.Errorf("the guest's clock says %v at %v", now, before)
		}
		g = g.cycle()
	}
}

func TestTheTypesAreHashedOnce(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, Config{})
	saved := r.boot().sleep()
	known := r.pool.prepared[r.pool.current]
	known.Types++
	r.pool.prepared[r.pool.current] = known
	if _, err := r.start(&saved); err == nil || !strings.Contains(err.Error(), "different types") {
		t.Errorf("a sandbox that was given another hash: %v", err)
	}
}

// A thread that faults in the middle of a trampoline dies. The pager watches only
// mappings that were made inaccessible first, so it must never watch their table.
//
// Now and then a restore does not show that bug, even in a sentry that has it. So the test tries three guests.
func TestTrampolinesAreNeverShut(t *testing.T) {
	for range 3 {
		t.Run("", checkTrampolinesAfterARestore)
	}
}

func checkTrampolinesAfterARestore(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("spin", 4)
	g.do("spun")
	saved := g.sleep()
	saved.memory.used = nil
	g = r.restore(saved)
	g.do("spun")

	table := regexp.MustCompile(`(?ms)^0006.*?^VmFlags:([^\n]*)`)
	found := false
	for _, pid := range hostProcesses(g.group.Memory) {
		smaps, _ := os.ReadFile("/proc/" + pid + "/smaps")
		for _, m := range table.FindAllStringSubmatch(string(smaps), -1) {
			found = true
			if slices.Contains(strings.Fields(m[1]), "um") {
				t.Fatalf("the table is watched:\n%s", m[0])
			}
		}
	}
	if !found {
		t.Error("no process has a table of trampolines")
	}
}

func TestAnImageThatTheSentryRefusesIsUnrestorable(t *testing.T) {
	r := newRig(t)
	saved := r.boot().sleep()
	saved.kernel = saved.kernel[:len(saved.kernel)-1000]
	if _, err := r.start(&saved); !errors.Is(err, actor.ErrUnrestorable) {
		t.Errorf("the restore of half a state: %v", err)
	}
}

// killUmounter kills the helper that a sandbox needs to finish its setup, and waits for its end.
func killUmounter(t *testing.T, s *Sandbox) {
	t.Helper()
	pids := s.group.Processes()
	i := slices.IndexFunc(pids, func(pid int) bool {
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return strings.Contains(string(command), "umounter") && pid != s.sentry.pid && !strings.Contains(string(command), "umounter-fd")
	})
	if i < 0 {
		t.Fatal("the sandbox has no umounter")
	}
	check(t, syscall.Kill(pids[i], syscall.SIGKILL))
	eventually(t, "the umounter has ended", func() bool {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pids[i]))
		return strings.Contains(string(stat), ") Z ")
	})
}

func TestADeadHelperIsNotBlamedOnTheCheckpoint(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, Config{})
	saved := r.boot().sleep()
	offer := func(processesLost int) {
		s, err := r.pool.create(t.Context(), r.pool.current)
		check(t, err)
		s.spareProcesses = len(s.group.Processes()) - processesLost
		killUmounter(t, s)
		r.pool.spares = make(chan *Sandbox, 1)
		r.pool.spares <- s
	}
	offer(1) // The pool sees no loss, as if the helper died just after it had looked.
	if _, err := r.start(&saved); err == nil || errors.Is(err, actor.ErrUnrestorable) {
		t.Errorf("the restore in a sandbox with no helper: %v", err)
	}
	offer(0)
	r.restore(saved)
}

// The sentry is stopped by a signal, so it hangs. That is its own fault only once it waits for nothing else.
func TestARestoreHangsOnlyIfItWaitsForNothing(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, Config{})
	saved := r.boot().sleep()
	var checks atomic.Int64
	o := Options{Spec: r.spec, Memory: saved.memory, Build: saved.build, Kernel: func() ([]byte, error) { return saved.kernel, nil }}
	o.DiskStalled = func() bool { return checks.Add(1) <= maxAsleepChecks }
	o.Files = func() (root, unlinked *os.File, err error) {
		r.pool.mu.Lock()
		defer r.pool.mu.Unlock()
		for s := range r.pool.live {
			if s.Err() == nil {
				check(t, syscall.Kill(s.sentry.pid, syscall.SIGSTOP))
			}
		}
		return volumeFiles(r.dir)()
	}
	_, err := r.pool.Start(t.Context(), o)
	if !errors.Is(err, actor.ErrUnrestorable) || checks.Load() < 2*maxAsleepChecks {
		t.Errorf("after %d looks, of which %d found the disk stalled: %v", checks.Load(), maxAsleepChecks, err)
	}
}

func TestARestoreHangsOnlyIfItMakesNoProgress(t *testing.T) {
	const checks = 10 * spinChecks
	for name, c := range map[string]struct {
		asleep bool
		// These say how much each check adds.
		processes       int
		memory          int64
		sentry, sandbox time.Duration
		hangsAt         int
	}{
		"it starts processes":      {asleep: true, processes: 1},
		"its other processes work": {asleep: true, sandbox: restoreCheckEvery},
		"it loads a large state":   {memory: minGrowth, sentry: restoreCheckEvery},
		"it sleeps":                {asleep: true, sandbox: time.Millisecond, hangsAt: maxAsleepChecks},
		"it spins":                 {sentry: restoreCheckEvery, hangsAt: spinChecks},
	} {
		var n, hungAt int
		w := restoreWatch{
			size:    func() (int, int64) { return 1 + n*c.processes, int64(n) * c.memory },
			cpuTime: func() time.Duration { return time.Duration(n) * (c.sentry + c.sandbox) },
		}
		for n = 1; n <= checks && hungAt == 0; n++ {
			if _, hung := w.check(c.asleep, time.Duration(n)*c.sentry); hung {
				hungAt = n
			}
		}
		if hungAt != c.hangsAt {
			t.Errorf("a restore hung at check %d, and not at %d, when %s", hungAt, c.hangsAt, name)
		}
	}
}
