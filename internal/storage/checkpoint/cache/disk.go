package cache

import (
	"io/fs"
	"log/slog"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

const blockSize = 4096

// Disk keeps a sparse file for each pack, with the parts that this node has
// read or written at their own offsets.
//
// It never syncs. Its record of which parts it has is only a hint, and is kept in RAM. Whoever reads from it checks
// each frame, so a hole, a torn write and a corrupt block are all just misses, and a restart has nothing to recover.
type Disk struct {
	dir        string
	configured int64        // configured is the bound that OpenDisk was given.
	limit      atomic.Int64 // limit is the bound in force. It is lower while the file system is short of room.
	lent       atomic.Int64 // lent is set by Lend.
	warm       *pagecache.Budget
	log        *slog.Logger
	warned     atomic.Int64 // warned is the time of the last warning, in Unix seconds.
	overdue    atomic.Int64 // overdue counts the calls to the disk that were left behind, and have not ended.

	writing sync.RWMutex // writing is shared by the calls of File.Write.
	closed  bool         // closed is guarded by writing.

	// mu guards the fields below, and is taken after File.mu.
	mu     sync.Mutex
	files  *simplelru.LRU[actor.PackID, *File]
	owners map[actor.UID]map[actor.PackID]*File
	bytes  int64 // bytes is the sum of the files' sizes.
	// undropped has the files that were dropped while a call was overdue, and are still to be removed.
	undropped map[*File]bool
}

// File is the cache's copy of one pack. Once the pack is removed, writes to it do nothing.
type File struct {
	disk *Disk
	id   actor.PackID
	warm *pagecache.File

	// These are guarded by Disk.mu.
	size    int64   // size is how much disk the file takes, with what is reserved for writes in progress.
	gone    bool    // gone is set once the file has left the cache.
	written big.Int // written has a bit for each block that this run has written to.
	old     bool    // old is set if an earlier run left the file, which may then have any block.

	mu sync.Mutex // mu is held while the file is written or removed.
}

// OpenDisk returns a cache of at most limit bytes, with what an earlier run left in dir.
func OpenDisk(dir string, limit int64, warm *pagecache.Budget, log *slog.Logger) *Disk {
	d := &Disk{dir: dir, configured: limit, warm: warm, log: log, owners: map[actor.UID]map[actor.PackID]*File{}}
	d.undropped = map[*File]bool{}
	d.limit.Store(limit)
	d.files = newLRU(func(id actor.PackID, f *File) {
		d.bytes -= f.size
		f.gone = true
		f.warm.Gone()
		delete(d.owners[id.Owner], id)
		if len(d.owners[id.Owner]) == 0 {
			delete(d.owners, id.Owner)
		}
	})
	entries, _ := os.ReadDir(dir) // If the folder is missing, the first write makes it.
	var found []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			found = append(found, info)
		}
	}
	slices.SortFunc(found, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, info := range found {
		if id, ok := actor.ParseFileName(info.Name()); ok && info.Mode().IsRegular() {
			f := d.File(id)
			f.old = true
			d.resize(f, func(int64) int64 { return allocated(info) })
		} else {
			d.warn(os.RemoveAll(filepath.Join(dir, info.Name())))
		}
	}
	d.shrinkTo(limit)
	return d
}

func (d *Disk) path(id actor.PackID) string { return filepath.Join(d.dir, id.FileName()) }

// allocated is what a file costs: its blocks, and one more for its name and inode.
func allocated(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks*512 + blockSize }

// Lacks reports whether some of the n bytes at off in a pack are known not to be cached. It does no I/O.
func (d *Disk) Lacks(id actor.PackID, off, n int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, ok := d.files.Peek(id)
	if !ok || d.stuck() {
		return true
	}
	return !f.old && !f.wroteLocked(off, n)
}

// Holds reports whether this run has written all of the n bytes at off in a pack. It does no I/O.
func (d *Disk) Holds(id actor.PackID, off, n int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, ok := d.files.Peek(id)
	return ok && f.wroteLocked(off, n)
}

func (f *File) wroteLocked(off, n int) bool {
	for block := off / blockSize; block*blockSize < off+n; block++ {
		if f.written.Bit(block) == 0 {
			return false
		}
	}
	return true
}

// Limit returns the bound that is in force.
func (d *Disk) Limit() int64 { return d.limit.Load() }

// Read returns the n bytes at off in a pack's file, unchecked, or nil.
func (d *Disk) Read(id actor.PackID, off, n int) []byte {
	d.mu.Lock()
	f, ok := d.files.Get(id)
	ok = ok && f.size > blockSize
	d.mu.Unlock()
	var data []byte
	if !ok || d.stuck() || !d.inTime(func() { data = f.read(off, n) }) {
		return nil
	}
	return data
}

func (f *File) read(off, n int) []byte {
	file, err := pagecache.Open(f.disk.path(f.id), os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer file.Close()
	pagecache.NoReadAhead(file)
	defer f.warm.Used(int64(off), int64(n))
	data := make([]byte, n)
	if got, _ := file.ReadAt(data, int64(off)); got == 0 {
		return nil
	}
	return data
}

// File returns a handle for writing. Take it before fetching what to write, so
// that a Drop in between is not undone.
func (d *Disk) File(id actor.PackID) *File {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, ok := d.files.Get(id)
	if ok {
		return f
	}
	if d.Off() {
		return &File{disk: d, id: id, gone: true}
	}
	withFile := func(use func(*os.File)) {
		if file, err := os.Open(d.path(id)); err == nil {
			use(file)
			file.Close()
		}
	}
	f = &File{disk: d, id: id, warm: d.warm.TrackWritten(withFile)}
	d.files.Add(id, f)
	if d.owners[id.Owner] == nil {
		d.owners[id.Owner] = map[actor.PackID]*File{}
	}
	d.owners[id.Owner][id] = f
	return f
}

// Off reports whether the cache can hold nothing at all.
func (d *Disk) Off() bool { return d.limit.Load() <= 0 || d.stuck() }

// Write stores data at off in the pack's file, if it can. It may wait for the disk, so the caller must bound the bytes
// that its writes hold. If the disk is stuck, Write may go on using data after it has returned, and then reports that.
func (f *File) Write(off int, data []byte) (keepsData bool) {
	d := f.disk
	d.writing.RLock()
	defer d.writing.RUnlock()
	return !d.closed && !d.stuck() && !d.inTime(func() { f.reserveAndWrite(off, data) })
}

// Close waits for the calls of Write that are under way. Later ones do nothing.
func (d *Disk) Close() {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.closed = true
}

func (f *File) reserveAndWrite(off int, data []byte) {
	d := f.disk
	room := int64(len(data)) + 3*blockSize // This allows for a partial block at each end, and for the inode.
	if room > d.limit.Load() {
		return
	}
	// The room is reserved before the write, so that the cache never exceeds its bound.
	if !d.resize(f, func(n int64) int64 { return n + room }) {
		return
	}
	d.shrinkTo(d.limit.Load())

	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.listed() {
		return
	}
	grew, err := f.write(off, data)
	d.warn(err)
	d.resize(f, func(n int64) int64 {
		for block := off / blockSize; block*blockSize < off+len(data); block++ {
			f.written.SetBit(&f.written, block, 1)
		}
		return n - room + grew
	})
	f.warm.Wrote(int64(off), int64(len(data)))
}

// write returns how much more disk the file takes afterwards.
func (f *File) write(off int, data []byte) (grew int64, err error) {
	path := f.disk.path(f.id)
	var before int64
	if info, err := os.Stat(path); err == nil {
		before = allocated(info)
	} else if err := os.MkdirAll(f.disk.dir, 0o700); err != nil {
		return 0, err
	}
	file, err := pagecache.Open(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	_, err = file.WriteAt(data, int64(off))
	if info, statErr := file.Stat(); statErr == nil {
		grew = allocated(info) - before
	}
	return grew, err
}

// resize changes the size that f is counted with, and reports whether f is still in the cache.
func (d *Disk) resize(f *File, to func(int64) int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.gone {
		return false
	}
	size := max(to(f.size), 0)
	d.bytes += size - f.size
	f.size = size
	return true
}

// listed reports whether f is still in the cache.
func (f *File) listed() bool {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return !f.gone
}

// shrinkTo removes the least recently used files until the cache is within limit.
func (d *Disk) shrinkTo(limit int64) {
	for {
		d.mu.Lock()
		_, oldest, ok := d.files.GetOldest()
		over := d.bytes > limit
		d.mu.Unlock()
		if !ok || !over {
			return
		}
		oldest.remove()
	}
}

// remove deletes the file, and only then takes it off the list. In the other order, it could delete the file of a newer
// File for the same pack.
func (f *File) remove() {
	d := f.disk
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.listed() {
		return
	}
	if err := os.Remove(d.path(f.id)); !os.IsNotExist(err) {
		d.warn(err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files.Remove(f.id)
}

// Packs lists the packs of one owner that have a file.
func (d *Disk) Packs(owner actor.UID) []actor.PackID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.owners[owner]))
}

// Drop removes those of owner's packs that pass a test.
func (d *Disk) Drop(owner actor.UID, test func(actor.PackID) bool) {
	var dropped []*File
	d.mu.Lock()
	for id, f := range d.owners[owner] {
		if test(id) {
			dropped = append(dropped, f)
		}
	}
	if d.stuck() {
		for _, f := range dropped {
			d.undropped[f] = true
		}
		dropped = nil
	}
	d.mu.Unlock()
	for i, f := range dropped {
		if !d.inTime(f.remove) {
			go removeAll(dropped[i+1:])
			return
		}
	}
}

func removeAll(files []*File) {
	for _, f := range files {
		f.remove()
	}
}

// Yield gives n bytes back to the file system, for a use that matters more.
func (d *Disk) Yield(n int64) {
	if !d.stuck() {
		d.inTime(func() { d.shrinkTo(max(d.Bytes()-n, 0)) })
	}
}

// Lend says how many bytes of the cache's bound something else is using. It takes effect at the next Fit.
func (d *Disk) Lend(bytes int64) { d.lent.Store(bytes) }

// Fit bounds the cache, until the next call, so that it leaves room for a store or a registry on the same file system.
func (d *Disk) Fit() {
	if !d.stuck() {
		d.inTime(d.fit)
	}
}

func (d *Disk) fit() {
	disk, err := diskroom.Of(filepath.Dir(d.dir))
	if err != nil {
		return
	}
	limit := max(0, min(d.configured-d.lent.Load(), d.Bytes()+disk.ForCache()))
	d.limit.Store(limit)
	d.shrinkTo(limit)
}

// Owners returns the highest fence among the packs of each owner that pick chooses.
func (d *Disk) Owners(pick func(actor.UID) bool) map[actor.UID]actor.Fence {
	d.mu.Lock()
	defer d.mu.Unlock()
	fences := map[actor.UID]actor.Fence{}
	for owner, files := range d.owners {
		if pick(owner) {
			for id := range files {
				fences[owner] = max(fences[owner], id.Fence)
			}
		}
	}
	return fences
}

// Bytes returns how much disk the cache takes.
func (d *Disk) Bytes() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bytes
}

// warn logs an error, at most once a minute.
func (d *Disk) warn(err error) {
	if err == nil {
		return
	}
	now, last := time.Now().Unix(), d.warned.Load()
	if now-last >= 60 && d.warned.CompareAndSwap(last, now) {
		d.log.Warn("the disk cache is failing; reads will go to the store", "dir", d.dir, "error", err)
	}
}
