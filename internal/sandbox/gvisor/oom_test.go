package gvisor

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const killed = "signal: killed"

// newCrampedRig gives a guest little memory, and many processors to fill it with.
func newCrampedRig(t *testing.T) *rig {
	r := newRig(t)
	r.spec.Memory = 128 * mib
	r.spec.CPUs = 8
	return r
}

// leak has a child of the guest take more memory, and checks what became of it.
func (g *guest) leak(child, way string, size int, want string) {
	g.rig.t.Helper()
	if got := g.do("leak", child, way, size); got != want {
		g.rig.t.Fatalf("the child %q took %d MiB by %q, and the outcome was %q, want %q", child, size, way, got, want)
	}
}

// wantKills ends the guest, and counts the kills that its output tells of.
func (g *guest) wantKills(want int) {
	g.rig.t.Helper()
	check(g.rig.t, g.Err())
	g.FlushOutput()
	g.Close()
	if got := strings.Count(g.output.String(), "torpor: Out of memory: killed process"); got != want {
		g.rig.t.Errorf("the output tells of %d kills, want %d:\n%s", got, want, &g.output)
	}
}

func TestAChildThatLeaksIsKilled(t *testing.T) {
	t.Parallel()
	ways := []string{"slow", "touch", "threads", "sparse", "shared", "populate", "read", "random", "copy", "memfd", "pipes", "sockets"}
	for _, way := range ways {
		t.Run(way, func(t *testing.T) {
			g := newCrampedRig(t).boot()
			g.do("heap", 16, 1)
			g.leak("bystander", "touch", 16, "ok")
			for _, wake := range []bool{false, true} {
				if wake {
					g = g.cycle()
				}
				g.leak(fmt.Sprint(wake), way, 2000, killed)
				g.leak("bystander", "touch", 1, "ok")
			}
			g.do("verify", 1)
			g.wantKills(1) // since the wake
		})
	}
}

func TestChildrenThatLeakAtOnceAreAllKilled(t *testing.T) {
	r := newCrampedRig(t)
	r.spec.Memory = 256 * mib
	g := r.boot()
	const children = 6
	var all sync.WaitGroup
	for i := range children {
		all.Go(func() {
			if got, err := g.try("leak", i, []string{"threads", "sparse"}[i%2], 2000); got != killed {
				t.Errorf("child %d: %q, %v", i, got, err)
			}
		})
	}
	leaking := make(chan struct{})
	go func() {
		all.Wait()
		close(leaking)
	}()
	for done := false; !done; { // saves and freezes go on meanwhile
		g.save()
		check(t, errors.Join(g.Freeze(), g.Thaw()))
		select {
		case <-leaking:
			done = true
		default:
		}
	}
	g.wantKills(children)
}

func TestALeakAcrossSleepsIsKilledAtTheLimit(t *testing.T) {
	g := newCrampedRig(t).boot()
	for range 4 {
		g.leak("child", "touch", 25, "ok")
		saved := g.sleep()
		saved.memory.used = nil // so that nothing is prefetched
		g = g.rig.restore(saved)
	}
	if resident, _ := g.pager.Size(); resident > 32*mib {
		t.Errorf("%d MiB are in RAM", resident/mib)
	}
	g.leak("child", "slow", 35, killed)
	g.leak("next", "touch", 100, "ok")
	if size := g.save().memory.size(); size > 128*mib {
		t.Errorf("the checkpoint has %d MiB", size/mib)
	}
	g.wantKills(1)
}

// A save needs several times the sentry's heap, and must find room for that at every size.
func TestALeakOfBuffersDoesNotCrashASave(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"pipes", "sockets"} {
		t.Run(way, func(t *testing.T) {
			g := newCrampedRig(t).boot()
			g.do("heap", 60, 1)
			for g.do("leak", "child", way, 8) != killed {
				g.save()
			}
			g.cycle().do("verify", 1)
		})
	}
}

func TestTheHolderOfTheLargestBuffersIsTheVictim(t *testing.T) {
	g := newCrampedRig(t).boot()
	g.leak("bystander", "idle-sockets", 1000, "ok")
	g.leak("child", "large-pipes", 2000, killed)
	g.leak("bystander", "touch", 1, "ok")
	g.wantKills(1)
}

// A sentry that is stopped stands for one that a busy machine gives no processor.
func TestALeakDoesNotOutrunAStarvedSentry(t *testing.T) {
	g := newCrampedRig(t).boot()
	g.leak("child", "unseen", 2000, "ok")
	time.Sleep(time.Second) // The child returns from its write, and computes.
	check(t, unix.Kill(g.sentry.pid, unix.SIGSTOP))
	select {
	case <-g.Done():
		t.Fatalf("the whole guest ended: %v", g.Err())
	case <-time.After(15 * time.Second):
	}
	check(t, unix.Kill(g.sentry.pid, unix.SIGCONT))
	g.do("ping")
}

// starveDuringLeak stops the sentry for a while, once a child that leaks in the given way has filled half of the limit.
// The error says that more than that child has ended.
func starveDuringLeak(t *testing.T, way string) (*guest, error) {
	g := newCrampedRig(t).boot()
	outcome := make(chan string, 1)
	go func() {
		got, err := g.try("leak", "child", way, 2000)
		outcome <- fmt.Sprint(got, ", ", err)
	}()
	for resident := int64(0); resident < 64*mib && len(outcome) == 0; resident, _ = g.pager.Size() {
		time.Sleep(time.Millisecond)
	}
	if err := unix.Kill(g.sentry.pid, unix.SIGSTOP); err != nil {
		return g, fmt.Errorf("the sentry has gone: %w", err)
	}
	select {
	case <-g.Done():
		return g, fmt.Errorf("the whole guest ended: %v", g.Err())
	case <-time.After(3 * time.Second):
	}
	resident, _ := g.pager.Size()
	t.Logf("the guest had %d MiB when its sentry ran again", resident/mib)
	if err := unix.Kill(g.sentry.pid, unix.SIGCONT); err != nil {
		return g, fmt.Errorf("the sentry has gone: %w", err)
	}
	if got := <-outcome; got != killed+", <nil>" {
		return g, fmt.Errorf("the child's outcome was %q", got)
	}
	return g, nil
}

func TestALeakThatIsUnderWayWaitsForAStarvedSentry(t *testing.T) {
	g, err := starveDuringLeak(t, "unseen-threads")
	check(t, err)
	g.wantKills(1)
}

func TestACrowdOfLeaksDoesNotOutrunAStarvedSentry(t *testing.T) {
	g, err := starveDuringLeak(t, "unseen-crowd")
	check(t, err)
	g.wantKills(1)
}

func TestTheVictimIsTheLargestProcess(t *testing.T) {
	g := newCrampedRig(t).boot()
	g.leak("thin", "thin", 1000, "ok")
	g.leak("large", "touch", 70, "ok")
	saved := g.sleep()
	saved.memory.used = nil // its pages count although they are absent
	g = g.rig.restore(saved)
	g.leak("small", "touch", 55, "ok")
	g.leak("large", "touch", 1, killed)
	g.leak("thin", "touch", 1, "ok")

	g.leak("small", "adjust", -1000, "ok")
	g.leak("small", "touch", 20, "ok")
	g.leak("thin", "adjust", 1000, "ok")
	g.leak("next", "touch", 100, killed)
	g.leak("thin", "touch", 1, killed)
	g.leak("small", "touch", 1, "ok")
	g.leak("small", "touch", 2000, killed) // it is exempt, but the other choice is a crash
	g.wantKills(4)
}

// The reader keeps the victim's memory alive for as long as its call lasts.
func TestAVictimThatIsBeingReadIsTheOnlyOne(t *testing.T) {
	g := newCrampedRig(t).boot()
	if got := g.do("peek", "child", 2000); got != killed {
		t.Errorf("the child ended with %q", got)
	}
	g.wantKills(1)
}

func TestAWakeUnderALowerLimit(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("heap", 40, 1)
	g.leak("child", "touch", 400, "ok")
	saved := g.sleep()

	r.spec.Memory = 64 * mib
	g = r.restore(saved)
	g.save()
	g.leak("child", "touch", 1, killed)
	g.do("verify", 1)
	g.wantKills(1)

	r.spec.Memory = 32 * mib
	if _, err := r.start(&saved); !errors.Is(err, ErrOutOfMemory) {
		t.Errorf("a wake with too little for pid 1 gave %v", err)
	}
}

func TestTheLimitCanBeChanged(t *testing.T) {
	g := newCrampedRig(t).boot()
	check(t, g.SetMemory(1024*mib))
	g.leak("child", "touch", 500, "ok")
	if self := g.do("self"); !strings.HasSuffix(self, " 1024 MiB") {
		t.Errorf("the guest says %q", self)
	}
	check(t, errors.Join(g.Freeze(), g.SetMemory(64*mib)))
	g.save()
	check(t, g.Thaw())
	g.leak("child", "touch", 1, killed)
	g.wantKills(1)
}

func TestNothingIsKilledForMemoryThatCanBeFreed(t *testing.T) {
	g := newCrampedRig(t).boot()
	for range 10 {
		g.do("heap", 100, 1)
		g.do("unmap")
	}
	g.do("heap", 100, 1)
	if n := g.number("fill", 1000, "cached"); n != 1000 { // more than the cgroup allows
		t.Errorf("only %d MiB fitted on the volume", n)
	}
	if n := g.number("copy"); n != 2*100*mib {
		t.Errorf("one write and one read moved %d bytes", n)
	}
	g.do("verify", 1)
	g.wantKills(0)
}

func TestFilesInMemoryGetHalfOfIt(t *testing.T) {
	g := newCrampedRig(t).boot()
	fits := func(want int, path string) {
		t.Helper()
		if n := g.number("fill", 1000, path); n != want {
			t.Errorf("%d MiB fitted in %s, want %d", n, path, want)
		}
	}
	fits(64, "dev/shm/first")
	g = g.cycle()
	fits(0, "dev/second")
	g.do("remove", "dev/shm/first")
	check(t, g.SetMemory(256*mib))
	fits(128, "dev/second")
	g.leak("child", "touch", 2000, killed)
	g.wantKills(1)
}

func TestAFullMachineCostsTheLargestGuestAProcess(t *testing.T) {
	r := newRig(t)
	r.pool.capacity.Bytes = 384 * mib
	r.spec.Memory = 4096 * mib
	small, large := r.boot(), r.boot()
	small.leak("child", "touch", 50, "ok")
	large.leak("child", "slow", 2000, killed)
	small.leak("child", "touch", 1, "ok")
	small.wantKills(0)
	large.wantKills(1)
	if !strings.Contains(large.output.String(), machineFull) {
		t.Errorf("the output does not give the cause: %s", &large.output)
	}
}

func TestAFullMachineSparesAGuestThatKeepsItsSize(t *testing.T) {
	r := newRig(t)
	r.pool.capacity.Bytes = 768 * mib
	r.spec.Memory = 4096 * mib
	steady, growing := r.boot(), r.boot()
	steady.leak("child", "touch", 400, "ok")
	eventually(t, "the growth is noted", func() bool { return steady.spurt.Load() != nil })
	eventually(t, "the growth is over", func() bool { return steady.recentGrowth() == 0 })
	growing.leak("child", "slow", 2000, killed)
	steady.leak("child", "touch", 1, "ok")
	steady.wantKills(0)
	growing.wantKills(1)
}

// The test plays a sentry that has been taken over, and enforces nothing.
func TestTheNodeEnforcesTheCeiling(t *testing.T) {
	r := newCrampedRig(t)
	grow := func(size int) *guest {
		g := r.boot()
		g.mu.Lock()
		err := g.callLocked("SetMemory", memoryArgs{Memory: unlimitedMemory})
		g.mu.Unlock()
		check(t, err)
		g.try("grow", size)
		return g
	}
	grow(4000).wantEnd(ErrOutOfMemory) // by the cgroup
	grow(280).wantEnd(ErrOutOfMemory)  // by the node's own count
	if _, err := grow(280).Save(nil); !errors.Is(err, ErrOutOfMemory) {
		t.Errorf("a save over the ceiling returned %v", err)
	}
}
