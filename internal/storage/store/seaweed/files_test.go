package seaweed

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
	"github.com/torpor-dev/torpor/test/skip"
)

// longIndex is one volume's share of a million packs. Key 7 has been deleted, and a row is half written.
func longIndex(t testing.TB) (idx file, size int64) {
	var rows []row
	for i := range 8192 {
		rows = append(rows, row{Key(i + 1), int64(i+1) * 8, 100})
	}
	data := append(encodeRows(append(rows, row{7, 8, -1})), 1, 2, 3)
	path := filepath.Join(t.TempDir(), "1.idx")
	err := os.WriteFile(path, data, 0o600)
	idx, openErr := openFile(path, true)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(idx.close)
	return idx, int64(len(data))
}

func TestLastRow(t *testing.T) {
	idx, size := longIndex(t)
	for key := Key(1); key <= 8193; key++ {
		r, err := lastRow(idx, size, key)
		if gone := key == 7 || key == 8193; err != nil || r.deleted() != gone || !gone && r.offset != int64(key)*8 {
			t.Fatalf("key %d: %+v, %v", key, r, err)
		}
	}
}

func BenchmarkLastRow(b *testing.B) {
	idx, size := longIndex(b)
	for b.Loop() {
		lastRow(idx, size, 1)
	}
}

// onePack is a server's folder that holds the pack with the zero id.
type onePack struct {
	files *Files
	dat   *os.File
	data  []byte
}

func newOnePack(t testing.TB, size int) onePack {
	const offset, start = 8, 8 + needleHeaderSize + 4
	place := PlaceOf(actor.PackID{})
	volume := make([]byte, start+size)
	rand.Read(volume)
	binary.BigEndian.PutUint32(volume[offset:], place.cookie)
	binary.BigEndian.PutUint64(volume[offset+4:], uint64(place.Key))
	binary.BigEndian.PutUint32(volume[offset+needleHeaderSize:], uint32(size))
	files := NewFiles(t.TempDir(), &pagecache.Budget{Limit: 1 << 30})
	base := filepath.Join(files.dir, strconv.Itoa(place.Volume))
	err := errors.Join(
		os.Mkdir(files.dir, 0o700),
		os.WriteFile(base+".idx", encodeRows([]row{{place.Key, offset, int32(size + 4)}}), 0o600),
		os.WriteFile(base+".dat", volume, 0o600))
	dat, openErr := os.Open(base + ".dat")
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dat.Close() })
	return onePack{files, dat, volume[start:]}
}

func TestColdRangesAreReadInEitherMode(t *testing.T) {
	const size = 1<<20 + 77
	pack := newOnePack(t, size)
	for _, mode := range []readMode{throughCache, pastCache} {
		pagecache.Drop(pack.dat)
		// The first read finds the header cold, and the others do not.
		for _, r := range []store.Range{{Off: 0, N: 1}, {Off: 300_001, N: 70_000}, {Off: size - 5000, N: 5000}} {
			got, err := pack.files.read(PlaceOf(actor.PackID{}), []store.Range{r}, mode)
			if err != nil || !bytes.Equal(got, pack.data[r.Off:][:r.N]) {
				t.Errorf("mode %d: reading %+v gave %d bytes that differ, or the error %v", mode, r, len(got), err)
			}
		}
	}
}

// cachedBytes returns how much of the volume's file is in the page cache.
func (p onePack) cachedBytes(t *testing.T) int {
	var stat unix.Cachestat_t
	if err := unix.Cachestat(uint(p.dat.Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
		skip.Loudly(t, "this kernel cannot say what is in its page cache: "+err.Error())
	}
	return int(stat.Cache) * os.Getpagesize()
}

func TestPrefetchesLeaveNoMoreInThePageCacheThanTheBudget(t *testing.T) {
	const size, part, limit = 32 << 20, 512 << 10, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		pack := newOnePack(t, size)
		pack.files.warm.Limit = limit
		pagecache.Drop(pack.dat)
		if pack.cachedBytes(t) > 0 {
			skip.Loudly(t, "this file system keeps its files in RAM")
		}
		for off := 0; off < size; off += part {
			got, err := pack.files.read(PlaceOf(actor.PackID{}), []store.Range{{Off: off, N: part}}, throughCache)
			if err != nil || !bytes.Equal(got, pack.data[off:][:part]) {
				t.Fatalf("reading at %d gave %d bytes that differ, or the error %v", off, len(got), err)
			}
			synctest.Wait()
			if cached := pack.cachedBytes(t); cached > limit {
				t.Fatalf("after reading %d KiB, the page cache has %d KiB, and the budget is %d", (off+part)>>10, cached>>10, limit>>10)
			}
		}
	})
}

// BenchmarkColdRead reads two frames that the page cache lacks, as the read of one cold file does.
func BenchmarkColdRead(b *testing.B) {
	const packSize, readSize = 64 << 20, 128 << 10
	const places = packSize / readSize / 2
	pack := newOnePack(b, packSize)
	b.ReportAllocs()
	var times []time.Duration // of the reads that did not give up on the disk
	for i := 0; b.Loop(); i++ {
		if i%places == 0 {
			b.StopTimer()
			pagecache.Drop(pack.dat)
			b.StartTimer()
		}
		began := time.Now()
		if pack.files.Read(b.Context(), actor.PackID{}, []store.Range{{Off: i * 101 % places * 2 * readSize, N: readSize}}) != nil {
			times = append(times, time.Since(began))
		}
	}
	if len(times) == 0 {
		b.Fatal("every read missed")
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), "median-µs")
}
