package gvisor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/userfault"
)

// inRAM is the folder that Lower takes for an image in RAM.
const inRAM = ""

// lower freezes and saves the guest, and moves its memory to an image.
func (g *guest) lower(dir string) {
	g.rig.t.Helper()
	check(g.rig.t, g.Freeze())
	g.save()
	check(g.rig.t, g.Lower(context.Background(), dir))
}

func (g *guest) thaw() {
	g.rig.t.Helper()
	check(g.rig.t, g.Thaw())
}

// openImage opens the nameless image in dir, or returns nil.
func openImage(t testing.TB, dir string) *os.File {
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, dir+"/image-") {
			file, err := os.OpenFile(link, os.O_RDWR, 0)
			check(t, err)
			return file
		}
	}
	return nil
}

// damages are the ways in which a disk may spoil an image.
var damages = map[string]func(file *os.File, size int64, random *rand.Rand) error{
	"emptied":   func(file *os.File, _ int64, _ *rand.Rand) error { return file.Truncate(0) },
	"truncated": func(file *os.File, size int64, _ *rand.Rand) error { return file.Truncate(size/2 + 1) },
	"scribbled": func(file *os.File, size int64, random *rand.Rand) error {
		for range 200 {
			if _, err := file.WriteAt([]byte("damage"), random.Int64N(size+1)); err != nil {
				return err
			}
		}
		return nil
	},
	"shifted": func(file *os.File, size int64, _ *rand.Rand) error {
		data := make([]byte, size/2&^(actor.PageSize-1))
		if _, err := file.ReadAt(data, 0); err != nil {
			return err
		}
		_, err := file.WriteAt(data, int64(len(data)))
		return err
	},
}

func damageImage(t testing.TB, dir, how string, random *rand.Rand) {
	file := openImage(t, dir)
	if file == nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	check(t, err)
	check(t, damages[how](file, info.Size(), random))
}

func TestMemorySurvivesAnyHistoryOfRungs(t *testing.T) { bothWays(t, memorySurvivesAnyHistoryOfRungs) }

// The guest has no image on disk, and is swept at its wakes or after a few faults, while it runs.
func TestMemorySurvivesAnyHistoryOfSweeps(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		var asked atomic.Int64
		r.sweepAfter = func() int { return int(asked.Add(1) % 2 * 8) }
		memorySurvivesAnyHistoryOfRungs(t, r)
		if asked.Load() < 3 {
			t.Errorf("a sweep was considered only %d times", asked.Load())
		}
	})
}

func memorySurvivesAnyHistoryOfRungs(t *testing.T, r *rig) {
	dir := t.TempDir()
	g := r.boot()
	g.do("heap", 48, 1)
	random := rand.New(rand.NewPCG(3, 4))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for range 4 * *cycles {
		check(t, g.Freeze())
		if random.IntN(8) > 0 { // Lower must also be safe with changes that are not saved
			g.save()
		}
		interrupted := make(chan error, 1)
		interrupted <- nil
		for range 1 + random.IntN(3) {
			where := pick(inRAM, dir)
			moment := time.Duration(random.IntN(60_000)) * time.Microsecond
			switch pick("lower", "lower", "lower", "cancel", "raise", "save", "damage") {
			case "lower":
				if r.sweepAfter != nil && where == dir {
					check(t, g.Unload(context.Background()))
				} else {
					check(t, g.Lower(context.Background(), where))
				}
			case "cancel":
				ctx, cancel := context.WithTimeout(context.Background(), moment)
				if err := g.Lower(ctx, where); !errors.Is(err, context.DeadlineExceeded) {
					check(t, err)
				}
				cancel()
			case "raise":
				check(t, g.Raise(context.Background()))
			case "save":
				g.save()
			case "damage":
				damageImage(t, dir, pick("emptied", "truncated", "scribbled", "shifted"), random)
			}
		}
		if random.IntN(4) == 0 { // the thaw comes in the middle of a lowering, or before it
			<-interrupted
			where, lowered := pick(inRAM, dir), g
			go func() { interrupted <- lowered.Lower(context.Background(), where) }()
			time.Sleep(time.Duration(random.IntN(60_000)) * time.Microsecond)
		}
		g.thaw()
		if err := <-interrupted; !errors.Is(err, ErrLowerInterrupted) && !errors.Is(err, errRunning) {
			check(t, err)
		}
		for range random.IntN(5) {
			switch op := pick("read", "write", "write", "free", "pipe", "save", "run", "fork", "move"); op {
			case "save":
				g.save()
			case "run":
				g.do("run", "quit")
			case "fork":
				g.do("fork")
			case "move":
				g = g.cycle()
			default:
				g.do(op, 600, 1+random.IntN(3)*random.IntN(40), random.Uint32())
			}
		}
	}
	g.do("verify", 1)
	g.cycle().do("verify", 1)
}

func TestALoweredGuestGivesUpItsRAMAndNeedsNoStore(t *testing.T) {
	bothWays(t, aLoweredGuestGivesUpItsRAMAndNeedsNoStore)
}

func aLoweredGuestGivesUpItsRAMAndNeedsNoStore(t *testing.T, r *rig) {
	dir := t.TempDir()
	g := r.boot()
	g.do("heap", 128, 1)
	g.memory.intercept(func(call string) error {
		if call == "Load" {
			return errors.New("the image should have had this page")
		}
		return nil
	})
	for _, where := range []string{inRAM, dir, inRAM, dir} {
		g.lower(where)
		if u := g.Usage(); u.Present > mib || u.Lowered < 128*mib || where == dir && u.ImageInRAM > 0 {
			t.Errorf("lowered to %q, the guest's memory is %+v", where, u)
		}
		if held := g.Resident() - g.Usage().ImageInRAM - g.FileCache(); held > 64*mib {
			t.Errorf("lowered to %q, the sandbox holds %d MiB beside its image and its files", where, held/mib)
		}
		g.thaw()
		g.do("verify", 1)
		if held := g.Resident(); held < 128*mib {
			t.Errorf("the guest has touched 128 MiB, and %d count as resident", held/mib)
		}
	}
	g.lower(inRAM)
	check(t, g.Raise(context.Background()))
	if u := g.Usage(); u.Lowered > 0 || u.ImageInRAM > 0 {
		t.Errorf("after Raise, the guest's memory is %+v", u)
	}
	check(t, g.Close())
	if names, _ := os.ReadDir(dir); len(names) > 0 || openImage(t, dir) != nil {
		t.Error("the image outlives its guest")
	}
}

func TestASteadyGuestLoadsAndRewritesLittle(t *testing.T) {
	dir := t.TempDir()
	g := newRig(t).boot()
	g.do("heap", 256, 1)
	g.lower(dir)
	whole := g.Usage().ImageOnDisk
	stay := func() {
		g.thaw()
		g.do("read", 8*mib/actor.PageSize, 16, 0)
		g.do("write", mib/actor.PageSize, 16, 0)
		g.lower(dir)
	}
	for range 3 { // the first stays have no record to go by
		stay()
	}
	before := g.Stats()
	stay()
	after := g.Stats()
	if loaded := after.FromImage - before.FromImage; loaded < 4*mib || loaded > 48*mib {
		t.Errorf("reading 8 MiB of 256 loaded %d", loaded/mib)
	}
	if written := after.ToImage - before.ToImage; written > 12*mib {
		t.Errorf("after a write of 1 MiB, %d were written to the image", written/mib)
	}
	var st unix.Stat_t
	file := openImage(t, dir)
	defer file.Close()
	check(t, unix.Fstat(int(file.Fd()), &st))
	if counted := g.Usage().ImageOnDisk; counted > whole+16*mib || st.Blocks*512 > counted+mib {
		t.Errorf("the image had %d KiB at first. Now it counts as %d, and takes %d", whole>>10, counted>>10, st.Blocks/2)
	}

	// When the guest does something else, the rest of its memory follows without faults.
	g.thaw()
	g.do("read", 2000, 1, 1)
	eventually(t, "all memory is back", func() bool { return g.Usage().Lowered == 0 })
}

func TestADamagedImageCostsOnlyTime(t *testing.T) {
	dir := t.TempDir()
	g := newRig(t).boot()
	g.do("heap", 32, 1)
	random := rand.New(rand.NewPCG(5, 6))
	for how := range damages {
		g.do("write", 4000, 16, len(how))
		g.lower(dir)
		lost := g.Stats().ImageLost
		damageImage(t, dir, how, random)
		g.thaw()
		g.do("verify", 1)
		check(t, g.Raise(context.Background()))
		if g.Stats().ImageLost == lost {
			t.Errorf("the image was %s, and nothing counts as lost", how)
		}
	}
}

func TestPagesThatWereNeverLoadedStayWithTheStore(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 64, 1)
	saved := g.sleep()
	saved.memory.used = nil
	g = g.rig.restore(saved)
	g.do("write", 500, 4, 1)
	g.lower(t.TempDir())
	if u := g.Usage(); u.Stored < 32*mib || u.Lowered < mib {
		t.Errorf("the guest's memory is %+v", u)
	}
	g.thaw()
	g.do("verify", 1)
}

func TestAFullDiskLeavesTheGuestAsItWas(t *testing.T) {
	dir := t.TempDir()
	check(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "size=256k"))
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	g := newRig(t).boot()
	g.do("heap", 32, 1)
	for _, compressedFirst := range []bool{false, true} {
		check(t, g.Freeze())
		g.save()
		if compressedFirst {
			g.lower(inRAM)
		}
		if err := g.Lower(context.Background(), dir); !errors.Is(err, unix.ENOSPC) {
			t.Errorf("a lowering to a full disk returned %v", err)
		}
		if taken := g.Usage().ImageOnDisk; taken > 0 {
			t.Errorf("it left %d bytes there", taken)
		}
		g.thaw()
		g.do("verify", 1)
	}
	if lost := g.Stats().ImageLost; lost > 0 {
		t.Errorf("the image lost %d bytes", lost)
	}
}

func TestASentryThatStallsALoweringIsKilled(t *testing.T) {
	g := newRig(t).boot()
	check(t, g.Freeze())
	g.save()
	g.tick = time.Second // a call of any other kind would have a minute
	g.stopSentry()
	if err := g.Lower(context.Background(), inRAM); !errors.Is(err, errSilent) {
		t.Errorf("Lower returned %v", err)
	}
}

func TestASentryThatOnlySaysItIsFrozenCannotHideItsMemory(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 64, 1)
	g.lower(inRAM)
	_, err := g.sentry.call("Thaw", nil, nil, nil, 0) // behind the node's back
	check(t, err)
	g.do("verify", 1)
	if held := g.Resident() - g.Usage().ImageInRAM; held < 64*mib {
		t.Errorf("the guest has touched 64 MiB, and %d count as resident", held/mib)
	}
	if err := g.Lower(context.Background(), inRAM); err == nil {
		t.Error("a guest that runs was lowered")
	}
}

// The test guest's heap does not compress at all, while the node expects an image of a quarter of the size.
func TestMemoryThatDoesNotCompressIsNotHeldTwice(t *testing.T) {
	const heap = 384 * mib
	g := newRig(t).boot()
	g.do("heap", heap/mib, 1)
	check(t, g.Freeze())
	g.save()
	checkPeak := func(what string, work func()) {
		done := make(chan struct{})
		peak := make(chan int64)
		go func() {
			var most int64
			for {
				u := g.Usage()
				most = max(most, u.Present+u.ImageInRAM)
				select {
				case <-done:
					peak <- most
					return
				case <-time.After(time.Millisecond):
				}
			}
		}()
		work()
		close(done)
		if most := <-peak; most > heap*3/2 {
			t.Errorf("%s took %d MiB, for a heap of %d", what, most/mib, heap/mib)
		}
	}
	checkPeak("the lowering", func() { check(t, g.Lower(context.Background(), inRAM)) })
	checkPeak("the wake", func() {
		g.thaw()
		g.do("verify", 1)
	})
	if lost := g.Stats().ImageLost; lost > 0 {
		t.Errorf("the image lost %d bytes", lost)
	}
}

// watchedMappings counts the host's mappings of the guest's memory that a userfaultfd watches.
func (g *guest) watchedMappings() (count int) {
	for _, pid := range g.group.Processes() {
		maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid)) // The process may have ended.
		count += strings.Count(string(maps), " um ")
	}
	return count
}

func TestAFilledGuestIsNotWatchedUntilItIsLoweredAgain(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 32, 1)
	for range 2 {
		g.lower(inRAM)
		if userfault.Available() && g.watchedMappings() == 0 {
			t.Error("no mapping of a lowered guest is watched")
		}
		g.thaw()
		g.do("verify", 1)
		g.lower(inRAM)
		check(t, g.Raise(context.Background()))
		check(t, g.Fill(context.Background()))
		if count := g.watchedMappings(); count > 0 {
			t.Errorf("%d mappings of a filled guest are watched", count)
		}
		g.thaw()
		g.do("verify", 1)
	}
}
