package checkpoint

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
)

var (
	cycles        = flag.Int("cycles", 5000, "how many times an aging actor wakes")
	variantCycles = flag.Int("variant-cycles", 500, "the same, for the variants of its workload")
	scale         = flag.Int("scale", 1, "the size of an aging actor: 16 is 400 MiB of memory and 1 GiB of disk")
)

// A guest is the benchmark's, as the engine sees it. Each request reads five
// times the memory that it rewrites, a fifth of both at new places, and some files.
type guest struct {
	*rig
	rng          *rand.Rand
	fill         func(*rand.Rand, int) []byte
	run          int  // the pages that it touches together
	roam         bool // it rewrites any of its usual places, not always the same
	memory, disk int  // pages
	reads        int  // runs of memory
	usual        []uint32
	files        []uint32
	sums         []uint64 // of each page of memory
	kernel       []byte
	root         actor.Root
	seq          actor.Seq
}

// newGuest fills an actor whose size, and whose use, are so many sixteenths of the benchmark's.
func newGuest(r *rig, size, use, run int, fill func(*rand.Rand, int) []byte) *guest {
	g := &guest{rig: r, rng: newRand(1), fill: fill, run: run, memory: size * 6400, disk: size * 16384, reads: use * 320 / run}
	g.sums, g.kernel = make([]uint64, g.memory), prose(g.rng, 5*use)
	im := r.open(alice, actor.Root{})
	for n := 0; n < g.memory; n += 256 {
		g.rewrite(im, uint32(n), 256)
	}
	im.Memory.MarkUsed(pageRange(0, g.memory))
	for n := 0; n < g.disk; n += 256 {
		r.write(im.Disk, uint32(n), fill(g.rng, 256))
	}
	g.usual = g.places(g.reads * 4 / 5)
	for range 3 * use {
		g.files = append(g.files, g.rng.Uint32N(uint32(g.disk-12)))
	}
	g.root = r.sleep(im)
	return g
}

func (g *guest) places(n int) (firsts []uint32) {
	for range n {
		firsts = append(firsts, uint32(g.rng.IntN(g.memory/g.run)*g.run))
	}
	return firsts
}

func (g *guest) rewrite(im *Image, first uint32, pages int) {
	data := g.fill(g.rng, pages)
	for i := range pages {
		g.sums[int(first)+i] = xxh3.Hash(data[i*pageSize:][:pageSize])
	}
	g.write(im.Memory, first, data)
}

func (g *guest) load(im *Image, pages []uint32) {
	g.must(im.Memory.Load(g.Context(), pages, func(first uint32, data []byte) error {
		for i := range len(data) / pageSize {
			if xxh3.Hash(data[i*pageSize:][:pageSize]) != g.sums[int(first)+i] {
				return fmt.Errorf("page %d is wrong", int(first)+i)
			}
		}
		return nil
	}))
}

// A bill is the cost of one cycle, or the mean of several.
type bill struct {
	touched, changed, fetched, stored float64 // MiB; fetched counts the save's reads too
	reads, packs                      float64 // the wake's requests; the store's packs
	held                              float64 // the store's bytes over the live ones
	wake, save                        float64 // ms
}

func mean(bills []bill) (m bill) {
	n := float64(len(bills))
	for _, b := range bills {
		m = bill{m.touched + b.touched/n, m.changed + b.changed/n, m.fetched + b.fetched/n, m.stored + b.stored/n,
			m.reads + b.reads/n, m.packs + b.packs/n, m.held + b.held/n, m.wake + b.wake/n, m.save + b.save/n}
	}
	return m
}

func (b bill) String() string {
	return fmt.Sprintf("touched %.2f, fetched %.2f, changed %.2f, stored %.2f MiB; "+
		"%.1f reads; %.1f packs; held %.2f x live; wake %.1f, save %.1f ms",
		b.touched, b.fetched, b.changed, b.stored, b.reads, b.packs, b.held, b.wake, b.save)
}

// cycle wakes the actor with nothing cached, serves one request, and puts it to sleep.
func (g *guest) cycle() (b bill) {
	var im *Image
	fresh := g.places(g.reads / 5)
	start := time.Now()
	wake := g.cost(func() {
		im = g.open(alice, g.root)
		g.seq++
		_, _, err := im.Ledger.Lookup(g.Context(), keyOf(int(g.seq)))
		g.must(err)
		_, _, err = im.Kernel(g.Context())
		g.must(err)
		working, err := im.Memory.WorkingSet(g.Context())
		g.must(err)
		g.load(im, working)
		var used []uint32
		for _, first := range slices.Concat(g.usual, fresh) {
			pages := pageRange(first, g.run)
			if _, prefetched := slices.BinarySearch(working, first); !prefetched {
				g.load(im, pages)
			}
			used = append(used, pages...)
		}
		slices.Sort(used)
		im.Memory.MarkUsed(slices.Compact(used))
		<-im.prefetched
		for _, first := range g.files {
			g.must(im.Disk.ReadAt(make([]byte, 12*pageSize), int64(first)*pageSize))
		}
		b.touched = float64((len(used)+12*len(g.files))*pageSize+len(g.kernel)) / mib
	})
	b.wake = time.Since(start).Seconds() * 1000

	if g.roam {
		g.rng.Shuffle(len(g.usual), func(i, j int) { g.usual[i], g.usual[j] = g.usual[j], g.usual[i] })
	}
	for _, first := range slices.Concat(g.usual[:len(g.usual)/5], fresh[:(len(fresh)+2)/5]) {
		g.rewrite(im, first, g.run)
	}
	g.write(im.Disk, g.files[g.rng.IntN(len(g.files))], g.fill(g.rng, 4))
	b.changed = float64(im.Unsaved()) / mib
	im.SetKernel(g.kernel, "build")
	im.Ledger.Add(actor.Entry{Key: keyOf(int(g.seq)), Seq: g.seq})
	im.Ledger.Keep(g.seq, []byte("200 OK"))
	start = time.Now()
	save := g.cost(func() { g.root = g.save(im) })
	b.save = time.Since(start).Seconds() * 1000
	packs, size := g.st.held(alice)
	b.packs, b.held = float64(packs), float64(size)/float64(liveBytes(im.parent.index))
	im.Close()
	g.Drop(alice, true)
	b.reads = float64(wake.StoreReads)
	b.fetched = float64(wake.Fetched+save.Fetched) / mib
	b.stored = float64(save.Stored) / mib
	return b
}

func (g *guest) cycles(n int) (bills []bill) {
	for range n {
		bills = append(bills, g.cycle())
	}
	return bills
}

func liveBytes(x *index.Index) (n int64) {
	for _, p := range x.Packs {
		n += p.Live
	}
	return n
}

func checkBars(t *testing.T, what string, b bill) {
	t.Helper()
	t.Logf("%s: %v", what, b)
	if b.stored > 1.5*b.changed+1 {
		t.Errorf("%s: stored more than 1.5 times what changed, plus 1 MiB", what)
	}
	if b.fetched > 2*b.touched {
		t.Errorf("%s: fetched more than twice what was touched", what)
	}
}

func TestAnOldActorCostsWhatAYoungOneDoes(t *testing.T) {
	for _, c := range []struct {
		name   string
		cycles int
		run    int
		roam   bool
		fill   func(*rand.Rand, int) []byte
	}{
		{"runs", *cycles, 16, false, noise},
		{"roaming", *variantCycles, 16, true, noise},
		{"scattered", *variantCycles, 1, true, noise},
		{"compressible", *variantCycles, 16, true, prose},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g := newGuest(newRig(t, 64*mib, 4096*mib), *scale, *scale, c.run, c.fill)
			g.roam = c.roam
			bills := g.cycles(c.cycles)
			// One cycle's count of reads is noisy, so "the tenth" is the mean of the ten around it.
			young := mean(bills[5:15])
			checkBars(t, "cycles 6 to 15", young)
			for start := 0; start < len(bills); start += len(bills) / 5 {
				what := fmt.Sprint("from cycle ", start+1)
				old := mean(bills[start:min(start+len(bills)/5, len(bills))])
				checkBars(t, what, old)
				if old.reads > 1.25*young.reads || old.packs > 1.25*young.packs {
					t.Errorf("%s: reads or packs have grown by more than a quarter", what)
				}
			}
			if i := slices.IndexFunc(bills, func(b bill) bool { return b.held > 2 }); i >= 0 {
				t.Errorf("after cycle %d the store held %.2f times the live bytes", i+1, bills[i].held)
			}
			g.must(Verify(t.Context(), g.st, testKey, g.root))
			if _, ok, err := g.open(alice, g.root).Ledger.Lookup(t.Context(), keyOf(1)); !ok {
				t.Errorf("the first id is forgotten: %v", err)
			}
		})
	}
}

func TestCostFollowsUseNotSize(t *testing.T) {
	var bills []bill
	for _, size := range []int{*scale, 4 * *scale} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			g := newGuest(newRig(t, 64*mib, 4096*mib), size, *scale, 16, noise)
			bills = append(bills, mean(g.cycles(30)))
			checkBars(t, "30 cycles", bills[len(bills)-1])
		})
	}
	small, large := bills[0], bills[1]
	if large.fetched > 1.2*small.fetched || large.stored > 1.2*small.stored || large.reads > 1.2*small.reads {
		t.Error("four times the size costs over 1.2 times as much")
	}
}
