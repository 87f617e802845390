package pager

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const agingPages = 400 << 20 / pageSize

// An agingActor has 400 MiB of memory and 1 GiB of files, in a store on this machine's disk. Each of its wakes reads
// 20 MiB of memory and rewrites 4, in single pages, and a fifth of both at new places.
type agingActor struct {
	*testing.B
	engine *checkpoint.Engine
	store  *store.Folder
	random *rand.ChaCha8
	head   actor.Root
	fence  actor.Fence
	used   []uint32 // used has the pages of the last wake. It rewrote the first sixth.
}

func (a *agingActor) must(err error) {
	if err != nil {
		a.Helper()
		a.Fatal(err)
	}
}

func newAgingActor(b *testing.B) *agingActor {
	a := &agingActor{B: b, random: rand.NewChaCha8([32]byte{}), used: make([]uint32, 24<<20/pageSize)}
	var err error
	a.store, err = store.NewFolder(b.TempDir())
	a.must(err)
	a.engine, err = checkpoint.NewEngine(checkpoint.Config{
		Store: a.store, Key: &checkpoint.Key{1}, Dir: b.TempDir(), MemoryBytes: 1 << 30, Log: slog.New(slog.DiscardHandler),
		Local: func(actor.PackID) bool { return true },
	})
	a.must(err)
	b.Cleanup(func() { a.engine.Close() })
	a.save(func(im *checkpoint.Image) {
		a.write(im.Memory, 0, agingPages)
		a.write(im.Disk, 0, 1<<30/pageSize)
	})
	for i := range a.used {
		a.used[i] = rand.New(a.random).Uint32N(agingPages)
	}
	return a
}

// open returns the actor's image, with nothing cached.
func (a *agingActor) open() *checkpoint.Image {
	a.engine.Drop(actor.UID{1}, true)
	im, err := a.engine.Open(a.Context(), actor.UID{1}, a.head)
	a.must(err)
	return im
}

func (a *agingActor) write(space *checkpoint.Space, first, count uint32) {
	data := make([]byte, pageSize)
	for page := first; page < first+count; page++ {
		a.random.Read(data)
		a.must(space.WriteAt(data, int64(page)*pageSize))
	}
}

func (a *agingActor) save(change func(*checkpoint.Image)) {
	im := a.open()
	defer im.Close()
	change(im)
	a.fence++
	cut := im.Cut()
	saved, err := cut.Save(a.Context(), a.fence)
	a.must(err)
	cut.Committed()
	for _, id := range saved.Dropped {
		_, err := a.store.Delete(a.Context(), id)
		a.must(err)
	}
	a.head = saved.Root
}

// age adds one wake to the actor's life.
func (a *agingActor) age() {
	random := rand.New(a.random)
	for i := range a.used {
		if random.IntN(5) == 0 {
			a.used[i] = random.Uint32N(agingPages)
		}
	}
	a.save(func(im *checkpoint.Image) {
		for _, page := range a.used[:len(a.used)/6] {
			a.write(im.Memory, page, 1)
		}
		im.Memory.MarkUsed(slices.Compact(slices.Sorted(slices.Values(a.used))))
	})
}

// sweep measures loads of all of memory into a new memory file, from the opening of the checkpoint.
func (a *agingActor) sweep(b *testing.B) {
	var stored table
	for n := range uint32(agingPages / blockPages) {
		stored.at(n).stored = ^uint64(0)
	}
	var cpu time.Duration
	before := a.engine.Stats()
	for b.Loop() {
		cpu -= processorTime()
		im := a.open()
		p, theirs, err := New()
		a.must(err)
		fd, err := unix.MemfdCreate("memory", unix.MFD_CLOEXEC)
		a.must(err)
		file := os.NewFile(uintptr(fd), "memory")
		p.Descriptor = unix.Dup
		p.Start(file, sweptAtOnce{im.Memory}, 1<<30, func(err error) { b.Error(err) })
		a.must(p.Restore(stored.encode()))
		for p.sweeps.Load() == 0 {
			runtime.Gosched()
		}
		a.must(p.Fill(b.Context()))
		cpu += processorTime()

		b.StopTimer()
		p.Close()
		im.Close()
		for _, f := range append(theirs, file) {
			f.Close()
		}
		b.StartTimer()
	}
	after := a.engine.Stats()
	b.ReportMetric(cpu.Seconds()*1000/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(after.StoreReads-before.StoreReads)/float64(b.N), "reads/op")
	b.ReportMetric(float64(after.Fetched-before.Fetched)/float64(b.N<<20), "MiB/op")
}

type sweptAtOnce struct{ Memory }

func (sweptAtOnce) SweepAfter() int { return 0 }

func processorTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It cannot fail for this process.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// journal/aging.md has the figures.
func BenchmarkSweepByAge(b *testing.B) {
	a := newAgingActor(b)
	age := 0
	for _, wakes := range []int{5, 75, 150, 400} {
		stored := a.engine.Stats().Stored
		saves := wakes - age
		for ; age < wakes; age++ {
			a.age()
		}
		stored = a.engine.Stats().Stored - stored
		b.Run(fmt.Sprint("wakes=", wakes), func(b *testing.B) {
			a.sweep(b)
			b.ReportMetric(float64(stored)/float64(saves<<20), "MiB/save")
		})
	}
}
