package gvisor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func (g *guest) await(news <-chan struct{}, what string) {
	g.rig.t.Helper()
	select {
	case <-news:
	case <-g.Done():
		g.rig.t.Fatalf("the guest ended before it was %s: %v", what, g.Err())
	case <-time.After(patience):
		g.rig.t.Fatalf("gave up waiting until the guest is %s", what)
	}
}

// stop stops a running guest as the node does, when the hint comes.
func (g *guest) stop() {
	g.rig.t.Helper()
	for stopped := false; !stopped; {
		g.await(g.Blocked(), "blocked")
		var err error
		stopped, err = g.StopIfBlocked()
		check(g.rig.t, err)
	}
}

// stopAndSave leaves the guest stopped and saved, and not runnable just then. The timers of its Go runtime may take a few tries.
func (g *guest) stopAndSave() (saved image) {
	g.rig.t.Helper()
	eventually(g.rig.t, "a save leaves the guest waiting", func() bool {
		g.thaw()
		g.stop()
		g.save()
		saved = g.save()
		return len(g.Runnable()) == 0
	})
	return saved
}

func (g *guest) wantEcho(conn net.Conn, want string) {
	g.rig.t.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(conn, got)
	check(g.rig.t, err)
	if string(got) != want {
		g.rig.t.Fatalf("the echo is %.100q, want %.100q", got, want)
	}
}

func TestAStoppedGuestIsRunnableForData(t *testing.T) {
	g := newRig(t).boot()
	conn := g.echo()
	for range 200 {
		g.stop()
		_, err := io.WriteString(conn, "word")
		check(t, err)
		g.await(g.Runnable(), "runnable")
		g.thaw()
		g.wantEcho(conn, "word")
	}
}

func TestAStoppedGuestRunsNothingAndItsClocksGoOn(t *testing.T) {
	const (
		nap   = 300 * time.Millisecond
		drift = 50 * time.Millisecond
	)
	ways := map[string]func(*guest){
		"stopped":   func(*guest) {},
		"saved":     func(g *guest) { g.save() },
		"lowered":   func(g *guest) { g.save(); check(g.rig.t, g.Lower(context.Background(), inRAM)) },
		"new limit": func(g *guest) { check(g.rig.t, errors.Join(g.SetMemory(600*mib), g.SetCPUs(1))) },
	}
	r := newRig(t)
	g := r.boot()
	g.do("tick")
	for name, meanwhile := range ways {
		before := time.Duration(g.number("clock", unix.CLOCK_MONOTONIC))
		check(t, g.Preempt())
		began := time.Now()
		g.save() // This waits for a write that was in progress.
		ticks := r.ticksOnDisk()
		meanwhile(g)
		g.await(g.Runnable(), "runnable for its timer")
		time.Sleep(nap)
		if now := r.ticksOnDisk(); now != ticks {
			t.Errorf("%s: the guest ran: its count went from %d to %d", name, ticks, now)
		}
		waited := time.Since(began)
		g.thaw()
		if moved := time.Duration(g.number("clock", unix.CLOCK_MONOTONIC)) - before; moved < waited-drift {
			t.Errorf("%s: the monotonic clock moved by %v in more than %v", name, moved, waited)
		}
	}
}

func TestAGuestThatComputesIsNotBlocked(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("spawn", "touch-and-spin")
	eventually(t, "the child spins", func() bool {
		_, err := os.Stat(filepath.Join(r.dir, "root/spinning"))
		return err == nil
	})
	for i := range 50 {
		stopped, err := g.StopIfBlocked()
		check(t, err)
		if stopped {
			t.Fatal("a guest that spins was found blocked")
		}
		check(t, g.Preempt())
		g.await(g.Runnable(), "runnable")
		if i%10 == 0 {
			g.save()
		}
		if i%20 == 0 {
			check(t, g.Freeze())
		}
		g.thaw()
	}
}

func TestAGuestThatWaitsForAPageIsNotBlocked(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 64, 1)
	g = g.cycle()
	g.do("ping")
	asked := make(chan struct{}, 1)
	release := make(chan struct{})
	g.memory.intercept(func(string) error {
		select {
		case asked <- struct{}{}:
		default:
		}
		<-release
		return nil
	})
	verified := make(chan error, 1)
	go func() {
		_, err := g.try("verify", 1)
		verified <- err
	}()
	g.await(asked, "waiting for a page")
	// That load may have been one ahead of need. The guest gets to a page that it lacks soon after.
	eventually(t, "the guest is never found blocked", func() bool {
		for range 50 {
			stopped, err := g.StopIfBlocked()
			check(t, err)
			if stopped {
				g.thaw()
				return false
			}
			time.Sleep(time.Millisecond)
		}
		return true
	})
	close(release)
	check(t, <-verified)
}

func TestASaveLeavesAStoppedGuestWaitingAndClean(t *testing.T) {
	outside, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer outside.Close()
	r := newRig(t)
	r.spec.AllowEgress = []string{outside.Addr().String()}
	g := r.boot()
	g.do("call", outside.Addr().(*net.TCPAddr).Port)
	far, err := outside.Accept()
	check(t, err)
	defer far.Close()
	conn := g.echo()

	// The guest's tasks get every chance to run. If the save had given one a reason to, no try would pass.
	var saved image
	eventually(t, "the guest stays clean after a save", func() bool {
		saved = g.stopAndSave()
		if g.RanSinceSave() {
			t.Fatal("a stopped guest is dirty after its save")
		}
		check(t, g.Lower(t.Context(), inRAM)) // This waits for the tasks to settle.
		g.thaw()
		g.stop()
		return !g.RanSinceSave()
	})

	// What the sentry acknowledges after the cut reaches the guest that lives on, and no copy of it.
	_, err = io.WriteString(far, "x")
	check(t, err)
	_, err = io.WriteString(conn, "word")
	check(t, err)
	g.await(g.Runnable(), "runnable")
	if g.RanSinceSave() {
		t.Error("bytes that the guest has not seen made it dirty")
	}
	g.thaw()
	g.wantEcho(conn, "word")
	if end := g.do("call-end"); end != "<nil>" {
		t.Errorf("the guest's read of its outbound connection ended with %q", end)
	}
	g.stop()
	if !g.RanSinceSave() {
		t.Error("a guest that has answered is clean")
	}
	g.Close()
	if end := r.restore(saved).do("call-end"); !strings.Contains(end, "connection reset") {
		t.Errorf("after a restore, the guest's read of its outbound connection ended with %q", end)
	}
}

func TestAFreezeOfAStoppedGuestHoldsItsClock(t *testing.T) {
	const drift = 50 * time.Millisecond
	g := newRig(t).boot()
	began := time.Now()
	before := g.number("clock", unix.CLOCK_MONOTONIC)
	g.stopAndSave()
	check(t, g.Lower(t.Context(), inRAM))
	check(t, g.Freeze())
	if g.RanSinceSave() {
		t.Error("the freeze made the guest dirty")
	}
	frozen := time.Now()
	time.Sleep(500 * time.Millisecond)
	asleep := time.Since(frozen)
	g.thaw()
	moved := time.Duration(g.number("clock", unix.CLOCK_MONOTONIC) - before)
	if awake := time.Since(began) - asleep; moved > awake+drift {
		t.Errorf("the monotonic clock moved by %v while the guest was not frozen for at most %v", moved, awake)
	}
}

func TestALoweredGuestKeepsItsConnections(t *testing.T) {
	bothWays(t, aLoweredGuestKeepsItsConnections)
}

func aLoweredGuestKeepsItsConnections(t *testing.T, r *rig) {
	dir := t.TempDir()
	random := mathrand.New(mathrand.NewPCG(5, 6))
	g := r.boot()
	g.do("heap", 32, 1)
	conn := g.echo()
	for _, damage := range []string{"", "emptied", "truncated", "scribbled", "shifted"} {
		g.do("write", 500, 5, random.IntN(1000))
		g.stopAndSave()
		where := dir
		if damage == "" {
			where = inRAM
		}
		check(t, g.Lower(t.Context(), where))
		if damage != "" {
			damageImage(t, dir, damage, random)
		}
		lowered := g.Usage().Present
		_, err := io.WriteString(conn, "word")
		check(t, err)
		g.await(g.Runnable(), "runnable")
		// The task that woke must have touched no page. After the first round, a load that the last one began may add some.
		if present := g.Usage().Present; present > mib || damage == "" && present > lowered {
			t.Errorf("a lowered guest had %d bytes in RAM, and has %d now that it is runnable", lowered, present)
		}
		g.thaw()
		g.wantEcho(conn, "word")
		g.do("verify", 1)
	}
}

// stallingContext stalls the pager in the middle of a lowering, when that first looks at its context.
type stallingContext struct {
	context.Context
	stall func()
}

func (c stallingContext) Done() <-chan struct{} {
	c.stall()
	return nil
}

func TestAGuestBecomesRunnableWhileItIsBeingLowered(t *testing.T) {
	g := newRig(t).boot()
	conn := g.echo()
	eventually(t, "the guest has been idle for so long that its clock's updater has parked", func() bool {
		g.stopAndSave()
		time.Sleep(2500 * time.Millisecond)
		return len(g.Runnable()) == 0
	})
	stalled := make(chan struct{})
	resume := make(chan struct{})
	ctx := stallingContext{context.Background(), sync.OnceFunc(func() {
		close(stalled)
		<-resume
	})}
	lowered := make(chan error, 1)
	go func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		lowered <- g.pager.Lower(ctx, inRAM, func() error { return g.callLocked("Lower", nil) })
	}()
	func() {
		defer close(resume)
		g.await(stalled, "being lowered")
		_, err := io.WriteString(conn, "word")
		check(t, err)
		g.await(g.Runnable(), "runnable")
	}()
	check(t, <-lowered)
	g.thaw()
	g.wantEcho(conn, "word")
}

func TestAFillLeavesAStoppedGuestWaiting(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 32, 1)
	g = g.cycle()
	conn := g.echo()
	g.stopAndSave()
	check(t, g.Lower(t.Context(), t.TempDir()))
	check(t, errors.Join(g.Raise(t.Context()), g.Fill(t.Context())))
	if usage := g.Usage(); usage.Lowered+usage.Stored > 0 || g.RanSinceSave() {
		t.Errorf("after a fill, the guest's memory is %+v, and it has run: %v", usage, g.RanSinceSave())
	}
	_, err := io.WriteString(conn, "word")
	check(t, err)
	g.await(g.Runnable(), "runnable")
	g.thaw()
	g.wantEcho(conn, "word")
	g.do("verify", 1)
}

// A checkpoint of an older build is restored by that build, whose sentry cannot stop its guest.
func TestAnOlderBuildIsFrozenInPlaceOfAPreemption(t *testing.T) {
	g := newRig(t).boot()
	g.mu.Lock()
	pipe := g.news.pipe
	g.news.pipe = nil
	g.mu.Unlock()
	defer pipe.Close()
	if stopped, err := g.StopIfBlocked(); stopped || err != nil {
		t.Fatalf("StopIfBlocked returned %v and %v", stopped, err)
	}
	check(t, g.Preempt())
	g.await(g.Runnable(), "runnable")
	g.save()
	g.thaw()
	g.do("ping")
}

// The sentry holds no more for a stopped guest than for one that does not read: each socket's buffer.
func TestAStoppedGuestBuffersLittle(t *testing.T) {
	g := newRig(t).boot()
	conn := g.echo()
	g.stopAndSave()
	check(t, g.Lower(t.Context(), inRAM))
	flood := make([]byte, 48*mib)
	rand.Read(flood)
	conn.SetWriteDeadline(time.Now().Add(time.Second))
	sent, err := conn.Write(flood)
	if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() || sent > 24*mib {
		t.Fatalf("a stopped guest took %d bytes, and then: %v", sent, err)
	}
	g.thaw()
	got := make([]byte, sent)
	_, err = io.ReadFull(conn, got)
	check(t, err)
	if !bytes.Equal(got, flood[:sent]) {
		t.Error("the bytes that waited have changed")
	}
}

func TestAStoppedGuestCanLoseAProcess(t *testing.T) {
	g := newRig(t).boot()
	g.do("spawn", "hoard")
	eventually(t, "the child has its memory", func() bool { return g.Usage().Present > 100*mib })
	check(t, g.Preempt())
	g.save()
	check(t, g.Lower(t.Context(), inRAM))
	check(t, g.killLargestProcess(machineFull))
	if g.RanSinceSave() {
		t.Error("the kill ran some of the guest's code")
	}
	g.thaw()
	g.do("ping")
	g.wantKills(1)
}

// BenchmarkStopAndContinue times a word's way through a guest that is stopped after each, and through one that is not.
func BenchmarkStopAndContinue(b *testing.B) {
	for name, stops := range map[string]bool{"stopped": true, "running": false} {
		b.Run(name, func(b *testing.B) {
			g := newRig(b).boot()
			conn := g.echo()
			cpu := g.CPUTime() + ownCPUTime(b)
			var times []time.Duration
			for b.Loop() {
				began := time.Now()
				if stops {
					g.stop()
				}
				io.WriteString(conn, "word")
				if stops {
					g.await(g.Runnable(), "runnable")
					g.thaw()
				}
				g.wantEcho(conn, "word")
				times = append(times, time.Since(began))
				time.Sleep(2 * time.Millisecond) // Every thread goes to sleep between two words of a model.
			}
			cpu = g.CPUTime() + ownCPUTime(b) - cpu
			b.ReportMetric(float64(cpu.Microseconds())/float64(b.N), "cpu-µs/op")
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2].Nanoseconds()), "ns/op") // This is the median, without the sleep.
		})
	}
}

func ownCPUTime(t testing.TB) time.Duration {
	var used unix.Timespec
	check(t, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}

func TestNewsOfAnEarlierPeriodIsDropped(t *testing.T) {
	n := taskNews{period: firstPeriod, blocked: make(chan struct{}, 1), runnable: make(chan struct{}, 1)}
	n.sendTo(n.blocked)
	n.nextPeriod()
	n.sendTo(n.runnable)
	if !n.hear(firstPeriod) || len(n.blocked)+len(n.runnable) != 0 {
		t.Error("news that came late was refused, or passed on")
	}
	if n.hear(firstPeriod) || n.hear(firstPeriod+2) {
		t.Error("news that was repeated, or came too soon, was believed")
	}
	if !n.hear(firstPeriod+1) || len(n.runnable) != 1 {
		t.Error("news of this period was not passed on")
	}
	n.nextPeriod()
	if len(n.runnable) != 0 {
		t.Error("news that nobody read outlived its period")
	}
}
