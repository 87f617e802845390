package seaweed

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

const (
	// cachedRows is how many rows of the indexes are cached. That takes about 1.5 MB, however many packs the server has.
	cachedRows = 1 << 14
	// diskTimeout is how long a read waits for the disk before the server is asked instead. It is a judgement.
	diskTimeout = 100 * time.Millisecond
	// maxWaiting bounds the threads that a hung disk can take.
	maxWaiting = 64
	// packStart is where a pack begins in its needle. After the header comes the pack's length.
	packStart = needleHeaderSize + 4
)

var (
	errCold = errors.New("not in the page cache")
	errMiss = errors.New("not in the volume's files")
)

// Files reads packs straight from the folder of a server on this machine, without its knowledge.
//
// A vacuum may replace the files at any moment, and no CRC is checked. So the caller must
// check what it gets, and learns nothing from a miss. No file stays open between reads,
// or it would keep the space that a vacuum has freed.
//
// What the page cache has is read by the caller's goroutine. The rest is read by another, so that a hung
// disk can be left behind. While such a read is overdue, all others miss at once.
//
// The kernel charges the pages that a read brings into its cache to this process, so they count towards a budget.
type Files struct {
	dir     string
	rows    [cachedRows]atomic.Pointer[cachedRow] // rows caches the results of find, by key.
	waiting chan struct{}                         // waiting is a semaphore for the reads that wait for the disk.
	overdue atomic.Int32                          // overdue counts those that have waited for longer than diskTimeout.

	warm   *pagecache.Budget
	mu     sync.Mutex                 // mu guards warmed, and is not held while the budget is called.
	warmed map[extent]*pagecache.File // warmed has the packs that reads have brought into the page cache.
}

// An extent is where a pack's needle lies in a volume's file.
type extent struct {
	path         string
	offset, size int
}

// A cachedRow is a key's last row in one version of an index. The zero row stands for none.
type cachedRow struct {
	place Place
	index version
	row   row
}

// A version identifies the contents of an index's file. It changes at each put, deletion and vacuum.
type version struct {
	inode    uint64
	size     int64
	modified unix.Timespec
}

// NewFiles returns a reader of the server whose Config.Dir is dir. It does no I/O.
func NewFiles(dir string, warm *pagecache.Budget) *Files {
	return &Files{
		dir:     filepath.Join(dir, "volumes"),
		waiting: make(chan struct{}, maxWaiting),
		warm:    warm,
		warmed:  map[extent]*pagecache.File{},
	}
}

// Read returns what seem to be some ranges of a pack, end to end, or nil.
func (f *Files) Read(ctx context.Context, id actor.PackID, ranges []store.Range) []byte {
	if ranges[0].Off < 0 || ranges[0].N <= 0 || f.overdue.Load() > 0 {
		return nil
	}
	place := PlaceOf(id)
	data, err := f.read(place, ranges, cacheOnly)
	if err == errCold {
		return f.readCold(ctx, place, ranges)
	}
	return data
}

// readCold reads from the disk in another goroutine, and returns nil if that takes too long.
func (f *Files) readCold(ctx context.Context, place Place, ranges []store.Range) []byte {
	late, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	select {
	case f.waiting <- struct{}{}:
	case <-late.Done():
		return nil
	}
	mode := throughCache
	if iopriority.Of(ctx) == iopriority.Fault && len(ranges) == 1 {
		mode = pastCache
	}
	result := make(chan []byte, 1)
	go func() {
		alarm := time.AfterFunc(diskTimeout, func() { f.overdue.Add(1) })
		data, err := f.read(place, ranges, mode)
		if err != nil {
			data = nil
		}
		if !alarm.Stop() {
			f.overdue.Add(-1)
		}
		<-f.waiting
		result <- data
	}()
	select {
	case data := <-result:
		return data
	case <-late.Done():
		return nil
	}
}

// A readMode says how a read uses the page cache.
type readMode int

const (
	cacheOnly    readMode = iota // cacheOnly returns errCold rather than wait for the disk.
	throughCache                 // throughCache waits for the disk, and fills the page cache.
	// pastCache is for one range that a guest waits for. To fill the cache takes about as long as the disk does,
	// and if the guest needs those pages at later wakes, they come by a prefetch. journal/local-blocks.md has the figures.
	pastCache
)

// read finds a pack's needle through its volume's index, checks the needle's header, and returns the ranges.
func (f *Files) read(place Place, ranges []store.Range, mode readMode) ([]byte, error) {
	wait := mode != cacheOnly
	base := f.dir + "/" + strconv.Itoa(place.Volume)
	r, err := f.find(base+".idx", place, wait)
	if err != nil {
		return nil, err
	}
	if r.deleted() {
		return nil, errMiss
	}
	dat, err := openFile(base+".dat", wait)
	if err != nil {
		return nil, err
	}
	defer dat.close()
	var header [packStart]byte
	start := r.offset + int64(len(header))
	if mode == pastCache && dat.cold(r.offset, len(header)) {
		mode = throughCache
	}
	// This lets the disk work on the header and all the ranges at once.
	if mode == throughCache {
		defer f.countWarm(extent{base + ".dat", int(r.offset), len(header) + int(r.size)}, ranges)
		_ = unix.Fadvise(dat.fd, 0, 0, unix.FADV_RANDOM) // The budget would not know of what the kernel read ahead.
		for _, part := range ranges {
			_ = unix.Fadvise(dat.fd, start+int64(part.Off), int64(min(part.N, int(r.size))), unix.FADV_WILLNEED)
		}
	}
	if err := dat.readAt(header[:], r.offset); err != nil {
		return nil, err
	}
	be := binary.BigEndian
	length := int(be.Uint32(header[needleHeaderSize:]))
	last := ranges[len(ranges)-1]
	samePack := be.Uint32(header[:]) == place.cookie && Key(be.Uint64(header[4:])) == place.Key
	inBounds := length <= int(r.size) && last.N <= length-last.Off
	if !samePack || !inBounds {
		return nil, errMiss
	}
	if mode == pastCache {
		return pagecache.ReadPast(base+".dat", int(start)+last.Off, last.N)
	}
	// The header is usually cached when the rest is not. Asking now saves a buffer that the second attempt would make again.
	if !wait && dat.cold(start+int64(ranges[0].Off), ranges[0].N) {
		return nil, errCold
	}
	data := make([]byte, store.Total(ranges))
	rest := data
	for _, part := range ranges {
		if err := dat.readAt(rest[:part.N], start+int64(part.Off)); err != nil {
			return nil, err
		}
		rest = rest[part.N:]
	}
	return data, nil
}

// ReadInto is as for store.DirectReader. It adds nothing to the page cache, and may wait for the disk without end.
// It does not look at the needle's header, which would be a second read: if a vacuum has moved the pack, the caller's check fails.
func (f *Files) ReadInto(id actor.PackID, off, n int, buf []byte) ([]byte, error) {
	place := PlaceOf(id)
	base := f.dir + "/" + strconv.Itoa(place.Volume)
	r, err := f.find(base+".idx", place, true)
	if err != nil {
		return nil, err
	}
	if r.deleted() || off+n > int(r.size) {
		return nil, errMiss
	}
	return pagecache.ReadWarmInto(base+".dat", buf, int(r.offset)+packStart+off, n)
}

// countWarm tells the budget that a pack's header, and some ranges of the pack, are now in the page cache.
func (f *Files) countWarm(needle extent, ranges []store.Range) {
	f.mu.Lock()
	warmed := f.warmed[needle]
	if warmed == nil {
		warmed = f.warm.Track(func() { f.drop(needle) })
		f.warmed[needle] = warmed
	}
	f.mu.Unlock()
	warmed.Used(0, needleHeaderSize)
	for _, part := range ranges {
		warmed.Used(int64(part.Off), int64(min(part.N, needle.size)))
	}
}

// drop takes a pack out of the page cache. After a vacuum it may drop another pack, which costs only time.
func (f *Files) drop(needle extent) {
	f.mu.Lock()
	delete(f.warmed, needle)
	f.mu.Unlock()
	if dat, err := pagecache.Open(needle.path, os.O_RDONLY); err == nil {
		pagecache.DropPart(dat, needle.offset, needle.size)
		dat.Close()
	}
}

// find returns a pack's last row. A million packs make an index of only 128 KiB
// for each volume, so it is cheaper to search that again than to keep a copy up to date.
func (f *Files) find(path string, place Place, wait bool) (row, error) {
	idx, err := openFile(path, wait)
	if err != nil {
		return row{}, err
	}
	defer idx.close()
	var stat unix.Stat_t
	if err := unix.Fstat(idx.fd, &stat); err != nil {
		return row{}, err
	}
	now := version{stat.Ino, stat.Size, stat.Mtim}
	slot := &f.rows[place.Key%cachedRows]
	if s := slot.Load(); s != nil && s.place == place && s.index == now {
		return s.row, nil
	}
	r, err := lastRow(idx, stat.Size, place.Key)
	if err == nil {
		slot.Store(&cachedRow{place, now, r})
	}
	return r, err
}

// lastRow searches an index of that size from its end. It returns the zero row if the key has none.
func lastRow(idx file, size int64, key Key) (row, error) {
	buf := make([]byte, min(size, 32<<10))
	for end := size - size%rowSize; end > 0; {
		start := max(end-int64(len(buf)), 0)
		rows := buf[:end-start]
		if err := idx.readAt(rows, start); err != nil {
			return row{}, err
		}
		for i := len(rows) - rowSize; i >= 0; i -= rowSize {
			if Key(binary.BigEndian.Uint64(rows[i:])) == key {
				return decodeRows(rows[i : i+rowSize])[0], nil
			}
		}
		end = start
	}
	return row{}, nil
}

// A file is an open file of a volume. Unless wait is set, a read returns errCold rather than go to the disk. It also
// does so where the kernel or the file system cannot promise not to block.
type file struct {
	fd   int
	wait bool
}

func openFile(path string, wait bool) (file, error) {
	const flags = unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NOATIME
	if wait {
		fd, err := unix.Open(path, flags, 0)
		return file{fd, wait}, err
	}
	const resolveCached = 0x20 // This is RESOLVE_CACHED, which fails rather than read a folder from the disk.
	fd, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: flags | unix.O_NONBLOCK, Resolve: resolveCached})
	if err != nil && err != unix.ENOENT {
		err = errCold
	}
	return file{fd, wait}, err
}

func (f file) close() { unix.Close(f.fd) }

func (f file) readAt(p []byte, off int64) error {
	if f.wait {
		if n, err := unix.Pread(f.fd, p, off); err != nil || n < len(p) {
			return errMiss
		}
		return nil
	}
	// RWF_NOWAIT alone would start to read what is missing, and can block on a full queue while it does.
	if f.cold(off, len(p)) {
		return errCold
	}
	if n, err := unix.Preadv2(f.fd, [][]byte{p}, off, unix.RWF_NOWAIT); err != nil || n < len(p) {
		return errCold
	}
	return nil
}

// cold reports whether the page cache is known to lack some of n bytes at off.
func (f file) cold(off int64, n int) bool { return pagecache.Lacks(f.fd, off, n) }
