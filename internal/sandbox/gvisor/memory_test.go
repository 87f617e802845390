package gvisor

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/userfault"
)

var cycles = flag.Int("cycles", 15, "how many sandboxes the long tests go through")

func TestMemorySurvivesAnyHistory(t *testing.T) { bothWays(t, memorySurvivesAnyHistory) }

func memorySurvivesAnyHistory(t *testing.T, r *rig) {
	g := r.boot()
	g.do("heap", 48, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for range *cycles {
		g = g.cycle()
		for range 1 + random.IntN(6) {
			switch op := []string{"read", "write", "free", "pipe", "save", "run"}[random.IntN(6)]; op {
			case "save":
				g.save()
			case "run":
				g.do("run", "quit")
			default:
				g.do(op, 600, 1+random.IntN(3)*random.IntN(40), random.Uint32())
			}
		}
	}
	g.cycle().do("verify", 1)
}

func TestCostFollowsUse(t *testing.T) { bothWays(t, costFollowsUse) }

func costFollowsUse(t *testing.T, r *rig) {
	g := r.boot()
	g.do("heap", 256, 1)
	for seed := range 3 {
		g = g.cycle()
		g.do("read", 8*mib/actor.PageSize, 16, seed)
		g.do("write", 2*mib/actor.PageSize, 16, seed)
	}
	if size := len(g.save().kernel); size > 2*mib {
		t.Errorf("the kernel's state has %d bytes", size)
	}
	s := g.Stats()
	if s.Prefetched < 4*mib || s.Prefetched+s.Faulted > 24*mib || s.Written < mib || s.Written > 5*mib {
		t.Errorf("reading 8 MiB and writing 2 of 256 cost %+v", s)
	}
	if resident := g.Resident(); resident < 8*mib || resident > 128*mib {
		t.Errorf("the sandbox holds %d MiB", resident/mib)
	}
}

func TestFreedMemoryIsDiscarded(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 64, 1)
	g = g.cycle()
	g.do("read", 1000, 16, 1) // some of it is present, and the rest absent
	before := g.memory.size()
	g.do("unmap")
	g = g.cycle()
	if freed := before - g.memory.size(); freed < 60*mib {
		t.Fatalf("only %d of 64 MiB were discarded", freed/mib)
	}
	g.do("heap", 64, 7) // the same places again: all but every seventh page must be zeros
	g.cycle().do("verify", 1)
}

func TestMemoryBeyond4GiB(t *testing.T) {
	r := newRig(t)
	r.spec.Memory = 16 << 30
	g := r.boot()
	g.do("heap", 6<<10, 256)
	g = g.cycle()
	var highest uint32
	for page := range g.memory.pages {
		highest = max(highest, page)
	}
	if highest < 5<<30/actor.PageSize {
		t.Fatalf("the highest stored page is %d", highest)
	}
	g.do("verify", 128)
}

func TestAPageThatCannotBeHadEndsTheGuest(t *testing.T) {
	bothWays(t, aPageThatCannotBeHadEndsTheGuest)
}

func aPageThatCannotBeHadEndsTheGuest(t *testing.T, r *rig) {
	g := r.boot()
	g.do("heap", 64, 1)
	saved := g.sleep()

	errStore := errors.New("the store is on fire")
	g = r.restore(saved)
	g.do("ping")
	g.memory.intercept(func(string) error { return errStore })
	if answer, err := g.try("verify", 1); err == nil {
		t.Errorf("the guest answered %q", answer)
	}
	g.wantEnd(errStore)

	// A page that Memory silently lacks is not taken for zeros.
	g = r.restore(saved)
	g.do("ping")
	g.memory.Discard(0, 1<<30)
	g.try("verify", 1)
	g.wantEnd(actor.ErrDamaged)
}

func TestFaultsAreServedConcurrently(t *testing.T) { bothWays(t, faultsAreServedConcurrently) }

func faultsAreServedConcurrently(t *testing.T, r *rig) {
	g := r.boot()
	g.do("heap", 64, 1)
	saved := g.sleep()
	saved.memory.used = nil
	g = r.restore(saved)

	// Hold a fault in the midst of the heap until another has come. The guest's other threads may be waiting for
	// the one that is held, and then none comes. So that fault is let go, and the next is held.
	g.do("verify", 4096)
	var loads, held atomic.Int64
	another := make(chan struct{})
	came := sync.OnceFunc(func() { close(another) })
	g.memory.intercept(func(string) error {
		if loads.Add(1) < 20 {
			return nil
		}
		defer held.Add(-1)
		if held.Add(1) > 1 {
			came()
		}
		select {
		case <-another:
		case <-time.After(time.Second):
		}
		return nil
	})
	g.do("verify", 1)
	select {
	case <-another:
	default:
		t.Errorf("none of %d faults was served while another waited", loads.Load())
	}
}

func TestAFailedSaveLosesNothing(t *testing.T) {
	errFull := errors.New("the disk is full")
	g := newRig(t).boot()
	g.do("heap", 32, 1)
	for seed, step := range []string{"WriteAt", "Discard", "alongside"} {
		g = g.cycle()
		g.do("write", 2000, 8, seed)
		g.do("free", 200, 8, seed+10)
		var calls atomic.Int64
		g.memory.intercept(func(call string) error {
			if call == step && calls.Add(1) > 3 {
				return errFull
			}
			return nil
		})
		_, err := g.Save(func() error { return map[string]error{"alongside": errFull}[step] })
		if !errors.Is(err, errFull) {
			t.Fatalf("a save in which %s failed returned %v", step, err)
		}
		g.memory.intercept(nil)
		g.do("write", 100, 1, seed)
		g = g.cycle()
		g.do("verify", 1) // The next round writes over most of what this one could have lost.
	}
}

func TestAScatteredWorkingSetIsMappedInBatches(t *testing.T) {
	bothWays(t, aScatteredWorkingSetIsMappedInBatches)
}

func aScatteredWorkingSetIsMappedInBatches(t *testing.T, r *rig) {
	const pages = 4000
	g := r.boot()
	g.do("heap", 256, 1)
	for range 3 {
		g = g.cycle()
		g.do("read", pages, 1, 0)
	}
	// The main thread of a guest's process on the host sleeps once for each trip.
	trips := 0
	for _, pid := range hostProcesses(g.group.Memory) {
		status, _ := os.ReadFile("/proc/" + pid + "/status")
		if _, rest, ok := strings.Cut(string(status), "\nvoluntary_ctxt_switches:"); ok && pid != strconv.Itoa(g.sentry.pid) {
			n, _ := strconv.Atoi(strings.Fields(rest)[0])
			trips = max(trips, n)
		}
	}
	if trips == 0 || trips > pages/2 {
		t.Errorf("%d pages took %d trips", pages, trips)
	}

	// Pages that are mapped unasked count as used if they were, and only then.
	before := len(g.save().memory.used)
	g = g.cycle()
	g.do("verify", 256) // a fault in each stretch
	if after := len(g.save().memory.used); before < pages*9/10 || after > before-pages*3/4 {
		t.Errorf("%d pages counted as used, and then %d", before, after)
	}
}

// A collector touches one page in each of its chunks. The host would map, and so count, the neighbours of each.
func TestOnlyTouchedPagesCountAsUsed(t *testing.T) {
	const pages, step = 64 * mib / actor.PageSize, 16
	r := newRig(t)
	g := r.boot()
	g.do("heap", 64, 1)
	g = g.cycle()
	g.do("verify", 1)
	saved := g.sleep()
	// Nearly all is prefetched. A mapping with nothing absent would not be watched.
	saved.memory.used = slices.DeleteFunc(saved.memory.used, func(page uint32) bool { return page%61 == 0 })
	g = r.restore(saved)
	g.do("verify", step)
	used := len(g.save().memory.used)
	if used < pages/step || used > pages/3 && userfault.Available() {
		t.Errorf("%d pages were touched, and %d count as used", pages/step, used)
	}
}

func TestHolesAmongAbsentPagesAreZeros(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 32, 40)
	for seed := range 2 {
		saved := g.sleep()
		saved.memory.used = nil
		g = g.rig.restore(saved)
		g.do("write", 500, 50, seed)
		g.do("verify", 1)
	}
}

func TestPagesTouchedBeforeAForkCountAsUsed(t *testing.T) {
	const pages = 4000
	g := newRig(t).boot()
	g.do("heap", 64, 1)
	for range 2 {
		g = g.cycle()
		g.do("read", pages, 16, 0)
	}
	before := g.save().memory.used
	g = g.cycle()
	g.do("read", pages, 16, 0)
	g.do("fork")
	if after := g.save().memory.used; len(after) < len(before)*3/4 {
		t.Errorf("%d pages counted as used, and with a fork %d", len(before), len(after))
	}
}

// The pager fills a restored heap's holes, so the kernel charges them to the node, and not to the guest's cgroup.
func TestHolesThatAreFilledAfterAWakeCountAsResident(t *testing.T) {
	g := newRig(t).boot()
	g.do("heap", 192, 64)
	saved := g.sleep()
	saved.memory.used = nil
	g = g.rig.restore(saved)
	g.do("verify", 1)
	if got := g.Resident(); got < 128*mib {
		t.Errorf("the guest has touched 192 MiB, and %d count as resident", got/mib)
	}
}
