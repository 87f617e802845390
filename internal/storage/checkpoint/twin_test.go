package checkpoint

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

var histories = flag.Int("histories", 12, "how many random histories to run")

// A twin is an image done the naive way: a checkpoint of it is a full copy.
type twin struct {
	pages   [guestSpaces]map[uint32][]byte
	kernel  []byte
	build   string
	entries map[[16]byte]actor.Entry
	answers []answer
}

func newTwin() twin {
	return twin{pages: [guestSpaces]map[uint32][]byte{{}, {}}, entries: map[[16]byte]actor.Entry{}}
}

func (w twin) clone() twin {
	w.pages = [guestSpaces]map[uint32][]byte{maps.Clone(w.pages[0]), maps.Clone(w.pages[1])}
	w.entries = maps.Clone(w.entries)
	w.answers = slices.Clone(w.answers)
	return w
}

// A history does the same random things to an image and to its twin.
type history struct {
	*rig
	rng       *rand.Rand
	owner     actor.UID
	im        *Image
	now, head twin
	root      actor.Root
	seq       actor.Seq
}

func (h *history) space(i int) *Space { return []*Space{h.im.Memory, h.im.Disk}[i] }

func (h *history) someRange() (first uint32, count int) {
	count = 1 + h.rng.IntN([]int{1, 8, 40, 700}[h.rng.IntN(4)])
	first = h.rng.Uint32N(3000)
	if h.rng.IntN(20) == 0 {
		first = uint32(1<<32 - count - h.rng.IntN(2)*600)
	}
	return first, count
}

func (h *history) expected(i int, first uint32, count int) []byte {
	want := make([]byte, count*pageSize)
	for n := range count {
		copy(want[n*pageSize:], h.now.pages[i][first+uint32(n)])
	}
	return want
}

// step is one thing that a guest or a node does between saves.
func (h *history) step() {
	i := h.rng.IntN(guestSpaces)
	first, count := h.someRange()
	switch op := h.rng.IntN(20); {
	case op < 8:
		data := h.expected(i, first, count)
		kind := h.rng.IntN(7)
		for n := range count {
			p := data[n*pageSize:][:pageSize]
			switch cmp := []int{0, 1, 2, 3, 4, 4, h.rng.IntN(5)}[kind]; cmp {
			case 0:
				copy(p, noise(h.rng, 1))
			case 1:
				copy(p, prose(h.rng, 1))
			case 2:
				clear(p)
			case 4: // There are so few choices that a page often returns to its base.
				p[h.rng.IntN(3)*2047] ^= 1
			}
			h.now.pages[i][first+uint32(n)] = p
			if isZero(p) {
				delete(h.now.pages[i], first+uint32(n))
			}
		}
		h.write(h.space(i), first, data)
	case op < 10:
		n := int64(count)
		if h.rng.IntN(15) == 0 {
			n = 1<<32 - int64(first)
		}
		h.must(h.space(i).Discard(int64(first)*pageSize, n*pageSize))
		maps.DeleteFunc(h.now.pages[i], func(p uint32, _ []byte) bool { return p >= first && int64(p-first) < n })
	case op < 14:
		h.expect(h.space(i), first, h.expected(i, first, count))
	case op < 15: // the same pages each time, so that they get laid out together
		for n := uint32(0); n < 3000; n += 37 {
			h.expect(h.space(i), n, h.expected(i, n, 1))
		}
	case op < 16:
		h.now.kernel, h.now.build = prose(h.rng, 40)[:h.rng.IntN(40*pageSize)], fmt.Sprint("build-", h.rng.IntN(3))
		h.im.SetKernel(h.now.kernel, h.now.build)
	case op < 18:
		for range count / 4 {
			e := actor.Entry{
				Key:    keyOf(h.rng.IntN(2000)),
				Print:  h.rng.Uint64(),
				Origin: h.rng.Uint64(),
				Seq:    h.seq,
				Epoch:  actor.Epoch(first),
				Undone: op == 17,
			}
			h.now.entries[e.Key] = e
			h.im.Ledger.Add(e)
		}
	default:
		for range 1 + count/8 {
			h.seq++
			size := []int{0, 100, 5000, 9000, 160 << 10}[h.rng.IntN(41)/10]
			a := answer{h.seq, prose(h.rng, pagesFor(size))[:size]}
			h.now.answers = append(h.now.answers, a)
			h.im.Ledger.Keep(a.seq, a.data)
		}
	}
}

func (h *history) steps(most int) {
	for range h.rng.IntN(most + 1) {
		h.step()
	}
}

// checkpoint takes a cut, goes on writing while it is saved, and ends it in one of the ways that a save can end.
func (h *history) checkpoint() {
	cut, then := h.im.Cut(), h.now.clone()
	h.steps(3)
	fate := h.rng.IntN(10)
	if fate == 0 {
		return // never saved
	}
	if fate < 3 {
		var calls atomic.Int64
		failAt := 1 + h.rng.Int64N(4)
		h.st.setHook(func(context.Context, string, actor.PackID) error {
			if calls.Add(1) == failAt {
				return errInjected
			}
			return nil
		})
	}
	var saved Saved
	var err error
	var saving sync.WaitGroup
	saving.Go(func() { saved, err = cut.Save(h.Context(), h.fence) })
	h.steps(3)
	saving.Wait()
	h.st.setHook(nil)
	if err != nil && fate >= 3 {
		h.Fatal(err)
	}
	if err != nil || fate == 3 { // 3: the registry refused it
		return
	}
	h.root = saved.Root
	h.head = then
	h.collect(saved)
	h.Drop(h.owner, h.rng.IntN(2) == 0)
	h.steps(2)
	cut.Committed()
	h.must(Verify(h.Context(), h.st, testKey, h.root))
	h.checkGarbage()
	if fate == 4 {
		h.fence += 2 // released, kept frozen, and activated again
	}
}

// checkGarbage checks that the store holds just the packs that the head names, and none above the manifest's.
func (h *history) checkGarbage() {
	named, err := Packs(h.Context(), h.st, testKey, h.root)
	h.must(err)
	for id := range h.st.packs {
		if id.Owner == h.owner && (!slices.Contains(named, id) || id.Fence == h.root.Pack.Fence && id.N > h.root.Pack.N) {
			h.Fatalf("pack %v is neither named by %v nor dropped", id, h.root.Pack)
		}
	}
}

func (h *history) crash() {
	h.im.Close()
	named, err := Packs(h.Context(), h.st, testKey, h.root)
	h.must(err)
	maps.DeleteFunc(h.st.packs, func(id actor.PackID, _ []byte) bool { return id.Owner == h.owner && !slices.Contains(named, id) })
	if n := h.Stats().UnsavedBytes; n != 0 {
		h.Fatalf("%d unsaved bytes outlived their image", n)
	}
	if h.rng.IntN(2) == 0 {
		h.restart()
	}
	h.im, h.now = h.open(h.owner, h.root), h.head.clone()
}

func (h *history) compare() {
	ctx := h.Context()
	for i, want := range h.now.pages {
		var pages []uint32
		h.space(i).Extents(func(first, count uint32) { pages = append(pages, pageRange(first, int(count))...) })
		if !slices.Equal(pages, slices.Sorted(maps.Keys(want))) {
			h.Fatalf("the extents of space %d cover %d pages, and the twin has %d", i, len(pages), len(want))
		}
		for _, load := range []func(context.Context, []uint32, func(uint32, []byte) error) error{h.space(i).Load, h.space(i).Sweep} {
			var loaded atomic.Int64
			h.must(load(ctx, pages, func(first uint32, data []byte) error {
				loaded.Add(int64(len(data) / pageSize))
				if !bytes.Equal(data, h.expected(i, first, len(data)/pageSize)) {
					return fmt.Errorf("the run at page %d of space %d is wrong", first, i)
				}
				return nil
			}))
			if int(loaded.Load()) != len(pages) {
				h.Fatalf("loaded %d pages of %d", loaded.Load(), len(pages))
			}
			pages = slices.DeleteFunc(pages, func(n uint32) bool { return n%37 == 0 }) // The sweep must leave these out.
		}
	}
	state, build, err := h.im.Kernel(ctx)
	if err != nil || !bytes.Equal(state, h.now.kernel) || build != h.now.build || h.im.Build() != build {
		h.Fatalf("the kernel's state is wrong: %v", err)
	}
	for n := h.rng.IntN(7); n < 2000; n += 7 {
		want, known := h.now.entries[keyOf(n)]
		if got, ok, err := h.im.Ledger.Lookup(ctx, keyOf(n)); err != nil || ok != known || got != want {
			h.Fatalf("id %d: got %v, %v, %v; want %v, %v", n, got, ok, err, want, known)
		}
	}
	for i, a := range h.now.answers[max(len(h.now.answers)-80, 0):] {
		got, ok, err := h.im.Ledger.Answer(ctx, a.seq)
		if due := min(len(h.now.answers), 80)-i <= 64; err != nil || due && !ok || ok && !bytes.Equal(got, a.data) {
			h.Fatalf("answer %d is wrong: held %v, %v", a.seq, ok, err)
		}
	}
}

// newHistory returns an actor that has just been cloned from a random template, or forked from a random actor.
func newHistory(r *rig, rng *rand.Rand, source actor.UID) *history {
	h := &history{rig: r, rng: rng, now: newTwin(), im: r.open(source, actor.Root{})}
	h.steps(30)
	// they are not passed on
	h.now.entries = map[[16]byte]actor.Entry{}
	h.now.answers = nil
	h.root, h.head = h.sleep(h.im), h.now.clone()
	h.owner, h.im = alice, r.open(alice, h.root)
	return h
}

func TestRandomHistoriesMatchTheTwin(t *testing.T) { testHistories(t, templateUID, *histories) }
func TestAForksHistoryMatchesTheTwin(t *testing.T) { testHistories(t, bob, *histories/3) }

func testHistories(t *testing.T, source actor.UID, count int) {
	for seed := range uint64(count) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			// The sizes of the caches must not matter.
			cacheBytes := []int64{0, 3 * mib, 256 * mib}[seed%3]
			memoryBytes := []int64{64 << 10, 2 * mib, 8 * mib, 256 * mib}[seed%4]
			r := newRig(t, cacheBytes, memoryBytes)
			if seed%8 == 3 {
				r.makeLocal()
			}
			h := newHistory(r, newRand(seed), source)
			template := h.root
			for range 60 {
				h.steps(8)
				h.checkpoint()
				switch h.rng.IntN(6) {
				case 0, 1:
					h.crash()
				case 2:
					h.compare()
				}
			}
			h.crash()
			h.compare()
			h.must(Verify(t.Context(), h.st, testKey, template))
		})
	}
}
