package gvisor

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/test/skip"
)

// stubCalls returns the number of the host's system call in which each of the guest's stub threads waits, by its pid.
func stubCalls(g *guest) map[int]string {
	calls := map[int]string{}
	for _, pid := range g.group.Processes() {
		// A thread that runs the guest has a lower priority than the sentry.
		own, _ := unix.Getpriority(unix.PRIO_PROCESS, pid)
		sentry, _ := unix.Getpriority(unix.PRIO_PROCESS, g.sentry.pid)
		if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid)); err == nil && own < sentry {
			calls[pid], _, _ = strings.Cut(strings.TrimSpace(string(text)), " ")
		}
	}
	return calls
}

// Only that kind of wait ends on the processor of the thread that ends it.
func TestStubThreadsWaitInNotifications(t *testing.T) {
	var host unix.Utsname
	check(t, unix.Uname(&host))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(host.Release[:]), "%d.%d", &major, &minor)
	check(t, err)
	want := fmt.Sprint(unix.SYS_EXIT_GROUP)
	if major < 6 || major == 6 && minor < 11 {
		want = fmt.Sprint(unix.SYS_FUTEX)
	}
	g := newRig(t).boot()
	for range 2 {
		g.do("relay", 4, 4, 50)
		check(t, g.Freeze())
		var calls map[int]string
		eventually(t, "no stub thread runs", func() bool {
			calls = stubCalls(g)
			return !strings.Contains(fmt.Sprint(calls), "running")
		})
		if len(calls) == 0 {
			t.Fatal("no stub thread was found")
		}
		for pid, call := range calls {
			if call != want {
				t.Errorf("the stub thread %d waits in the system call %s, want %s", pid, call, want)
			}
		}
		g = g.cycle()
	}
}

// Each thread waits for all the others without ever sleeping, so one that gets no turn stops them all.
func TestThreadsThatNeverSleepTakeTurns(t *testing.T) {
	for _, cpus := range []float64{1, 2} {
		for _, how := range []string{"computing", "calling"} {
			t.Run(fmt.Sprint(how, " on ", cpus), func(t *testing.T) {
				r := newRig(t)
				r.spec.CPUs = cpus
				const threads, laps = 5, 4
				if got := r.boot().number("take-turns", threads, laps, how); got != threads*laps {
					t.Errorf("%d turns were taken, want %d", got, threads*laps)
				}
			})
		}
	}
}

// A signal cancels the notification in which a thread waits, at any step of a handoff.
func TestSignalsToStubThreadsLoseNoHandoff(t *testing.T) {
	const threads, tokens, laps = 4, 3, 300
	g := newRig(t).boot()
	g.do("relay", threads, tokens, 10)
	done := make(chan struct{})
	defer close(done)
	for pid := range stubCalls(g) {
		process, err := os.FindProcess(pid)
		check(t, err)
		go func() {
			defer process.Release()
			for process.Signal(unix.SIGCHLD) == nil {
				select {
				case <-done:
					return
				default:
					_ = unix.Nanosleep(&unix.Timespec{Nsec: 100_000}, nil)
				}
			}
		}()
	}
	if got := g.number("relay", threads, tokens, laps); got != threads*tokens*laps {
		t.Errorf("%d bytes were passed on, want %d", got, threads*tokens*laps)
	}
}

func TestAGuestEndsIfTheHostKillsItsRunningStub(t *testing.T) {
	g := newRig(t).boot()
	go g.try("take-turns", 2, 1<<40, "computing")
	eventually(t, "a stub thread runs", func() bool { return strings.Contains(fmt.Sprint(stubCalls(g)), "running") })
	for pid := range stubCalls(g) {
		_ = unix.Kill(pid, unix.SIGKILL) // The death of one may have ended the others.
	}
	eventually(t, "the guest has ended", func() bool { return g.Err() != nil })
}

// The sentry goes by the kernel's version, which setarch can make older.
func TestHandoffsOnAnOlderLinux(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("setarch"); err != nil {
		skip.Loudly(t, "there is no setarch")
	}
	const tests = "^(TestStubThreadsWaitInNotifications|TestNoThreadIsLeftWaiting|TestCPUIDIsAnsweredForEveryThread|" +
		"TestAForkWithNoDescriptorForItsStubGetsEAGAIN|TestStubsLeaveDescriptorsForASave)$"
	if out, err := exec.Command("setarch", "--uname-2.6", os.Args[0], "-test.run", tests).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
