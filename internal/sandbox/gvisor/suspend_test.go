package gvisor

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test compares the guest's clocks with how long it was really awake and asleep, so a slow machine cannot fail it.
func TestSleepIsLikeASuspend(t *testing.T) {
	const (
		nap = 600 * time.Millisecond
		// The guest's clocks are worked out from the processor's counter, and may be this far from the host's.
		drift = 50 * time.Millisecond
	)
	// Each takes a frozen guest, lets it sleep for two naps, and returns it while it is still frozen.
	sleeps := map[string]func(*guest) *guest{
		"in RAM": func(g *guest) *guest {
			time.Sleep(2 * nap)
			return g
		},
		"in RAM, with a save half way": func(g *guest) *guest {
			time.Sleep(nap)
			g.save()
			time.Sleep(nap)
			return g
		},
		"saved half way, and restored in another sandbox": func(g *guest) *guest {
			time.Sleep(nap)
			saved := g.sleep()
			time.Sleep(nap)
			return g.rig.restore(saved)
		},
		"restored half way, and left frozen": func(g *guest) *guest {
			g = g.cycle()
			time.Sleep(nap)
			g.save()
			time.Sleep(nap)
			return g
		},
	}
	for name, sleep := range sleeps {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.restoreFrozen = true
			g := r.boot()
			read := func(clock int) time.Duration { return time.Duration(g.number("clock", clock)) }
			for range 2 {
				began := time.Now()
				monotonic := read(unix.CLOCK_MONOTONIC)
				boot := read(unix.CLOCK_BOOTTIME)
				check(t, g.Freeze())
				frozen := time.Now()
				g = sleep(g)
				asleep := time.Since(frozen)
				check(t, g.Thaw())
				monotonic = read(unix.CLOCK_MONOTONIC) - monotonic
				boot = read(unix.CLOCK_BOOTTIME) - boot
				whole := time.Since(began)

				if monotonic <= 0 || monotonic > whole-asleep+drift {
					t.Errorf("the monotonic clock moved by %v while the guest was awake for at most %v", monotonic, whole-asleep)
				}
				if boot < asleep-drift || boot > whole+drift {
					t.Errorf("the boot clock moved by %v, want from %v to %v", boot, asleep, whole)
				}
			}
		})
	}
}

func TestAFrozenRestoreRunsNothing(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("tick")
	saved := g.sleep()
	before := r.ticksOnDisk()

	r.restoreFrozen = true
	g = r.restore(saved)
	time.Sleep(200 * time.Millisecond)
	if ticks := r.ticksOnDisk(); ticks != before {
		t.Fatalf("the guest ran before it was thawed: its count went from %d to %d", before, ticks)
	}
	check(t, g.Thaw())
	eventually(t, "the guest runs", func() bool { return r.ticksOnDisk() > before })
	g.do("ping")
}
