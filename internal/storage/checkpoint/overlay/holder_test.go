package overlay

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
	"github.com/torpor-dev/torpor/test/skip"
)

func TestSpilledPagesLeaveRoomForTheStore(t *testing.T) {
	const size = 32 << 20
	dir := storetest.SmallDisk(t, size)
	pool := &Pool{Dir: dir, Limit: size / 2, Warm: &pagecache.Budget{Limit: size}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()

	// This is more than the RAM and the disk together are meant to hold.
	data := make([]byte, 1<<20)
	rand.Read(data)
	var pages []*Page
	for range (size + pool.Limit) >> 20 {
		pages = append(pages, holder.Hold(t.Context(), data)...)
	}
	disk, err := diskroom.Of(dir)
	storetest.Must(t, err)
	if spilled := holder.Sizes().Spilled; spilled == 0 || disk.ForPacks() <= 0 {
		t.Errorf("%d bytes have spilled, and the store has room for %d", spilled, disk.ForPacks())
	}
	for i, page := range pages {
		got, err := holder.Read(page)
		if !bytes.Equal(got, data[i*pageSize%len(data):][:pageSize]) {
			t.Fatalf("a page is wrong: %v", err)
		}
	}
}

func TestPagesThatCompressStayOffTheDisk(t *testing.T) {
	const limit = 4 << 20
	pool := &Pool{Dir: t.TempDir(), Limit: limit, Warm: &pagecache.Budget{Limit: limit}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()
	var want []byte
	var pages []*Page
	hold := func(size, randomPerPage int) {
		for range size / (16 * pageSize) {
			data := make([]byte, 16*pageSize)
			for page := range slices.Chunk(data, pageSize) {
				rand.Read(page[:randomPerPage])
			}
			pages = append(pages, holder.Hold(t.Context(), data)...)
			want = append(want, data...)
		}
	}
	hold(3*limit, pageSize/16)
	if s := holder.Sizes(); s.Spilled > 0 || s.RAM > limit || s.Unsaved != 3*limit || pool.Unsaved() != s.Unsaved {
		t.Errorf("after pages that compress well, the sizes are %+v, and the pool has %d", s, pool.Unsaved())
	}
	hold(limit, pageSize)
	if s := holder.Sizes(); s.Spilled == 0 || s.RAM > limit || s.Unsaved != 4*limit {
		t.Errorf("after random pages, the sizes are %+v", s)
	}
	for i, page := range pages {
		if got, err := holder.Read(page); !bytes.Equal(got, want[i*pageSize:][:pageSize]) {
			t.Fatalf("page %d is wrong: %v", i, err)
		}
	}
	holder.Release(pages)
	if s := holder.Sizes(); s != (Sizes{}) || pool.ram.Load() != 0 || pool.Unsaved() != 0 {
		t.Errorf("with no pages, the sizes are %+v, and the pool has %d bytes of RAM", s, pool.ram.Load())
	}
}

// cachedPages returns how many pages of a file the kernel has in its cache.
func cachedPages(t *testing.T, file *os.File) int {
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0)
	if err == unix.ENOSYS {
		skip.Loudly(t, "cachestat needs Linux 6.5")
	}
	storetest.Must(t, err)
	return int(stat.Cache)
}

func TestTheKernelCachesNoMoreOfASpillFileThanTheBudgetCounts(t *testing.T) {
	const size = 8 << 20
	pool := &Pool{Dir: t.TempDir(), Warm: &pagecache.Budget{Limit: 2 * size}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()
	pages := holder.Hold(t.Context(), bytes.Repeat([]byte{1}, size))
	pagecache.Drop(holder.file)
	holder.warm.Gone()
	if cachedPages(t, holder.file) == len(pages) {
		skip.Loudly(t, "the temporary folder is in RAM")
	}

	for _, page := range pages[:len(pages)/4] {
		_, err := holder.Read(page)
		storetest.Must(t, err)
	}
	counted := 0
	for _, page := range pages {
		if holder.warm.Cached(page.slot * pageSize) {
			counted++
		}
	}
	if cached := cachedPages(t, holder.file); cached == 0 || cached > counted {
		t.Errorf("the kernel has %d pages, and the budget counts %d", cached, counted)
	}
}

func TestPrefetchAsksForItsOwnPagesAndCountsThem(t *testing.T) {
	const size = 8 << 20
	pool := &Pool{Dir: t.TempDir(), Warm: &pagecache.Budget{Limit: 2 * size}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()
	pages := holder.Hold(t.Context(), bytes.Repeat([]byte{1}, size))
	pagecache.Drop(holder.file)
	holder.warm.Gone()
	if cachedPages(t, holder.file) > 0 {
		skip.Loudly(t, "the temporary folder is in RAM")
	}

	// These are two runs, out of order, and each is longer than one piece of advice.
	wanted := slices.Concat(pages[1200:1400], pages[100:300])
	holder.Prefetch(wanted)
	// The kernel counts a page as cached from the start of its read.
	if cached := cachedPages(t, holder.file); cached != len(wanted) {
		t.Errorf("the kernel has %d pages, want %d", cached, len(wanted))
	}
	for _, page := range wanted {
		if !holder.warm.Cached(page.slot * pageSize) {
			t.Fatalf("the budget does not count the page in slot %d", page.slot)
		}
	}
}

func TestSpilledPagesOutlastDamage(t *testing.T) {
	const size = 20 << 20
	pool := &Pool{Dir: t.TempDir(), Warm: &pagecache.Budget{Limit: 2 * size}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()
	want := make([]byte, size)
	rand.Read(want)
	pages := holder.Hold(t.Context(), want)

	for _, damage := range []struct{ at, length int64 }{{5, 1}, {0, 64 << 10}, {8<<20 - 9000, 20000}, {size - 1, 1}} {
		for i := 1; i < len(pages); i += 3 { // These pages take slots that have been used before.
			holder.Release(pages[i : i+1])
			page := want[i*pageSize:][:pageSize]
			rand.Read(page)
			pages[i] = holder.Hold(t.Context(), page)[0]
		}
		rotten := make([]byte, damage.length)
		_, err := holder.file.ReadAt(rotten, damage.at)
		storetest.Must(t, err)
		for i := range rotten {
			rotten[i] ^= 1
		}
		_, err = holder.file.WriteAt(rotten, damage.at)
		storetest.Must(t, err)
		for i, page := range pages {
			if got, err := holder.Read(page); !bytes.Equal(got, want[i*pageSize:][:pageSize]) {
				t.Fatalf("after the damage %+v, page %d is wrong: %v", damage, i, err)
			}
		}
	}

	storetest.Must(t, holder.file.Truncate(0))
	if _, err := holder.Read(pages[0]); !errors.Is(err, actor.ErrChangesDamaged) {
		t.Errorf("a page of a file that is all gone gave %v", err)
	}
}

func TestADamagedPageIsRepairedWhileOthersSpill(t *testing.T) {
	pool := &Pool{Dir: t.TempDir(), Warm: &pagecache.Budget{Limit: 2 * stripeSize}, Yield: func(int64) {}, Log: slog.New(slog.DiscardHandler)}
	holder := pool.NewHolder()
	defer holder.Close()
	want := make([]byte, pageSize)
	rand.Read(want)
	page := holder.Hold(t.Context(), want)[0]

	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 3 {
		writers.Go(func() {
			for data := make([]byte, 4*rowSize); ctx.Err() == nil; { // Some of these pages share that page's sum.
				holder.Release(holder.Hold(ctx, data))
			}
		})
	}
	for try := range 300 {
		_, err := holder.file.WriteAt(make([]byte, pageSize), page.slot*pageSize)
		storetest.Must(t, err)
		if got, err := holder.Read(page); !bytes.Equal(got, want) {
			t.Fatalf("repair %d failed: %v", try, err)
		}
	}
}

// This is F1 of the failure model: parity cannot mend the same page of two rows, and the error ends the incarnation.
func TestDamageToTwoRowsOfSpilledPagesIsDetected(t *testing.T) {
	const size, row = 1 << 20, 64 << 10
	pool := &Pool{Dir: t.TempDir(), Warm: &pagecache.Budget{Limit: 2 * size}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()
	want := make([]byte, size)
	rand.Read(want)
	pages := holder.Hold(t.Context(), want)
	_, err := holder.file.WriteAt(make([]byte, 2*row), 0)
	storetest.Must(t, err)
	if _, err := holder.Read(pages[0]); !errors.Is(err, actor.ErrChangesDamaged) {
		t.Errorf("a page that is beyond repair gave %v", err)
	}
}
