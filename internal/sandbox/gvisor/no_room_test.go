package gvisor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// starveStubs leaves the guest's stubs, and those that they make, no descriptor to open. It returns what undoes that.
func starveStubs(t *testing.T, g *guest) (undo func()) {
	var limit unix.Rlimit
	check(t, unix.Prlimit(g.sentry.pid, unix.RLIMIT_NOFILE, nil, &limit))
	set := func(n uint64) {
		for _, pid := range g.group.Processes() {
			if pid != g.sentry.pid {
				_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: n, Max: limit.Max}, nil) // It may have ended.
			}
		}
	}
	set(0)
	return func() { set(limit.Max) }
}

func TestAForkWithNoDescriptorForItsStubGetsEAGAIN(t *testing.T) {
	const tries = 100
	g := newRig(t).boot()
	hostThreads := func() int {
		text, err := os.ReadFile(filepath.Join(g.group.Pids, "pids.current"))
		check(t, err)
		n, err := strconv.Atoi(strings.TrimSpace(string(text)))
		check(t, err)
		return n
	}
	undo := starveStubs(t, g)
	g.do("bomb") // This uses up the stubs that are there already.
	before := hostThreads()
	for range tries {
		if got := g.do("fork"); got != unix.EAGAIN.Error() {
			t.Fatalf("a fork gave %q, want EAGAIN", got)
		}
	}
	if left := hostThreads() - before; left > tries/2 {
		t.Errorf("%d forks that failed have left %d of the host's threads", tries, left)
	}
	undo()
	if got := g.do("fork"); got != unix.Errno(0).Error() {
		t.Errorf("with descriptors again, a fork gave %q", got)
	}
	g.cycle().do("ping")
}

func TestARestoredProcessWaitsForADescriptorForItsStub(t *testing.T) {
	const idlers = 12
	g := newRig(t).boot()
	g.do("add-idlers", idlers)
	g = g.cycle()
	g.do("ping")
	undo := starveStubs(t, g)
	undone := make(chan struct{})
	time.AfterFunc(time.Second, func() { undo(); close(undone) })
	defer func() { <-undone }()
	if got := g.number("rouse-idlers", idlers); got != idlers {
		t.Errorf("%d idlers passed their byte on, want %d", got, idlers)
	}
}

func TestStubsLeaveDescriptorsForASave(t *testing.T) {
	const few = 1024
	var limit unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	if limit.Max > few { // The sandbox inherits its limit, so this needs a process of its own.
		t.Parallel()
		script := fmt.Sprintf(`ulimit -n %d && exec "$0" -test.run '^%s$'`, few, t.Name())
		if out, err := exec.Command("sh", "-c", script, os.Args[0]).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	g := newRig(t).boot()
	if got := g.do("hold-files"); got != unix.EMFILE.Error() {
		t.Fatalf("opening files ended with %q", got)
	}
	if got := g.do("bomb"); !strings.HasPrefix(got, "true ") {
		t.Fatalf("forks did not end with EAGAIN: %s", got)
	}
	g.cycle().do("ping")
}
