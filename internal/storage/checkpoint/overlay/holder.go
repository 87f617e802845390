package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/buffer"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

var errSpillDamaged = fmt.Errorf("%w: %w", actor.ErrDamaged, actor.ErrChangesDamaged)

const (
	pageSize = actor.PageSize
	// pagePause is how long a writer is delayed for each page when there is no room anywhere, which allows 4 MiB a
	// second. The writer cannot be stopped outright, because the save that would make room may be waiting for this very
	// write.
	pagePause = time.Millisecond
	// spillRun is the most pages that spill in one write.
	spillRun = 60
	// readAhead is how much of a spill file is brought into the page cache at once. It is a judgement. The kernel's own
	// reading ahead is turned off, because it can bring in many MiB that Pool.Warm would not know of.
	readAhead = 256 << 10
)

// Pool is a node's room for unsaved pages. They are kept in RAM up to a limit, and beyond that they spill to files.
// Once half of that RAM is taken, new pages are compressed. A spilled page crosses the disk twice, ahead of the syncs
// that answers wait for.
type Pool struct {
	Dir   string            // Dir is the folder for the spill files.
	Limit int64             // Limit is how many bytes are held in RAM before pages spill.
	Warm  *pagecache.Budget // Warm bounds the kernel's cache of the spill files.
	Yield func(int64)       // Yield is asked to free that many bytes of disk when a spill fails.
	Log   *slog.Logger

	unsaved, ram atomic.Int64 // These are the sums of the holders' Sizes.
	failing      atomic.Bool  // failing is set if the last spill failed, so that a warning is logged only once.
}

// Unsaved returns the bytes of all the pages that are held, as their guests see them.
func (p *Pool) Unsaved() int64 { return p.unsaved.Load() }

// checkRoom returns an error unless the spill files may grow by so many bytes.
// They must leave room for a store on the same disk, because only a save gets rid of them.
func (p *Pool) checkRoom(bytes int64) error {
	if bytes <= 0 {
		return nil
	}
	disk, err := diskroom.Of(p.Dir)
	if err != nil {
		return err
	}
	if disk.ForSpill() < bytes {
		return fmt.Errorf("the last %d MiB of the disk are kept for a store and a registry: %w", disk.Free>>20, syscall.ENOSPC)
	}
	return nil
}

// Holder keeps one image's pages. It is safe for concurrent use.
type Holder struct {
	pool *Pool

	mu     sync.Mutex
	sizes  Sizes
	file   *os.File // file is the spill file. It has no name, so a crash leaves nothing behind.
	parity *parity
	warm   *pagecache.File
	slots  int64   // slots is how many pages the file has room for.
	free   []int64 // free lists the slots that are not in use.
	closed bool
}

// NewHolder returns an empty holder.
func (p *Pool) NewHolder() *Holder { return &Holder{pool: p} }

// Hold copies whole pages, and returns them. It cannot fail. While both RAM and disk are full, it is slow until ctx
// ends.
func (h *Holder) Hold(ctx context.Context, data []byte) []*Page {
	pool := h.pool
	size := int64(len(data))
	pages := make([]*Page, size/pageSize)
	if pool.ram.Load()+size > pool.Limit {
		err := h.spill(data, pages)
		wasFailing := pool.failing.Swap(err != nil)
		if err == nil {
			return pages
		}
		if !wasFailing && ctx.Err() == nil {
			pool.Log.Warn("cannot spill unsaved pages; holding them in RAM", "dir", pool.Dir, "error", err)
		}
		pool.Yield(size)
		if pool.ram.Load() > 2*pool.Limit {
			_ = wait.Sleep(ctx, time.Duration(len(pages))*pagePause) // The pages are held even if ctx has ended.
		}
	}
	copyPages(pages, data, pool.ram.Load()+size > pool.Limit/2)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.countLocked(sizesOf(pages), 1)
	return pages
}

// countLocked adds sizes if sign is 1, and subtracts them if it is -1.
func (h *Holder) countLocked(s Sizes, sign int64) {
	if !h.closed {
		h.sizes.Unsaved += sign * s.Unsaved
		h.sizes.RAM += sign * s.RAM
		h.sizes.Spilled += sign * s.Spilled
		h.pool.unsaved.Add(sign * s.Unsaved)
		h.pool.ram.Add(sign * s.RAM)
	}
}

// spill encrypts data into the spill file, and fills pages. It makes one write for each run of neighbouring slots.
func (h *Holder) spill(data []byte, pages []*Page) error {
	parity, warm, err := h.allocate(pages)
	if err != nil {
		return err
	}
	buf, free := buffer.Get(spillRun*pageSize + tagSize)
	defer free()
	for start, end := 0, 1; start < len(pages); end++ {
		if end < len(pages) && end-start < spillRun && pages[end].slot == pages[end-1].slot+1 {
			continue
		}
		run := buf[:0]
		for i := start; i < end; i++ {
			run, pages[i].seal = sealPage(run, data[i*pageSize:][:pageSize])
		}
		if err := parity.write(run, pages[start].slot*pageSize); err != nil {
			h.Release(pages)
			return err
		}
		warm.Wrote(pages[start].slot*pageSize, int64(end-start)*pageSize)
		start = end
	}
	return nil
}

// allocate fills pages with places in the spill file.
func (h *Holder) allocate(pages []*Page) (*parity, *pagecache.File, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return nil, nil, os.ErrClosed
	}
	if err := h.pool.checkRoom(int64(len(pages)-len(h.free)) * pageSize); err != nil {
		return nil, nil, err
	}
	if h.file == nil {
		file, err := os.CreateTemp(h.pool.Dir, "")
		if err != nil {
			return nil, nil, err
		}
		os.Remove(file.Name()) // If this fails, the node's next start removes the file.
		pagecache.NoReadAhead(file)
		h.file = file
		h.parity = newParity(file)
		h.warm = h.pool.Warm.TrackWritten(func(use func(*os.File)) { use(file) })
	}
	keep := max(len(h.free)-len(pages), 0)
	slots := h.free[keep:]
	slices.Sort(slots)
	for i := range pages {
		if i < len(slots) {
			pages[i] = &Page{slot: slots[i]}
		} else {
			pages[i] = &Page{slot: h.slots}
			h.slots++
		}
	}
	h.free = h.free[:keep]
	h.countLocked(sizesOf(pages), 1)
	return h.parity, h.warm, nil
}

// Prefetch starts to read those of the pages that have spilled, and does not wait for them. The disk can then work on
// all of them at once, whereas Read waits for it once for each readAhead bytes. The caller must read them next.
func (h *Holder) Prefetch(pages []*Page) {
	h.mu.Lock()
	file := h.file
	warm := h.warm
	h.mu.Unlock()
	if file == nil {
		return
	}
	var offsets []int64
	for _, p := range pages {
		if p.data == nil && !warm.Cached(p.slot*pageSize) {
			offsets = append(offsets, p.slot*pageSize)
		}
	}
	slices.Sort(offsets)
	for len(offsets) > 0 {
		// The kernel cuts long advice short, so each run of neighbours is at most readAhead bytes.
		n := 1
		for n < min(len(offsets), readAhead/pageSize) && offsets[n] == offsets[n-1]+pageSize {
			n++
		}
		pagecache.Want(file, int(offsets[0]), n*pageSize)
		warm.Used(offsets[0], int64(n)*pageSize)
		offsets = offsets[n:]
	}
}

// Read returns the bytes of a page that has not been released. The caller must not change them.
func (h *Holder) Read(p *Page) ([]byte, error) {
	if p.data != nil {
		return p.fromRAM()
	}
	h.mu.Lock()
	file := h.file
	warm := h.warm
	parity := h.parity
	closed := h.closed
	h.mu.Unlock()
	if closed {
		return nil, os.ErrClosed
	}
	off := p.slot * pageSize
	start, size := off, int64(pageSize)
	if !warm.Cached(off) {
		start, size = off-off%readAhead, readAhead
		pagecache.Want(file, int(start), readAhead)
	}
	defer warm.Used(start, size)
	data := make([]byte, pageSize, pageSize+tagSize)
	_, err := file.ReadAt(data, off)
	if err == nil && p.seal.open(data) {
		return data, nil
	}
	err = cmp.Or(err, errors.New("it fails its checksum"))
	if data = parity.repair(off, p.seal); data == nil {
		return nil, fmt.Errorf("read a page that spilled to %s: %w: %w", h.pool.Dir, err, errSpillDamaged)
	}
	h.pool.Log.Warn("repaired an unsaved page that the disk had damaged", "dir", h.pool.Dir, "error", err)
	return data, nil
}

// Release gives back the room of pages that nobody will read again. It skips nils.
func (h *Holder) Release(pages []*Page) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range pages {
		if p != nil && p.data == nil {
			h.free = append(h.free, p.slot)
		}
	}
	h.countLocked(sizesOf(pages), -1)
	if h.sizes.Spilled == 0 {
		h.dropFileLocked()
	}
}

func (h *Holder) dropFileLocked() {
	if file, warm := h.file, h.warm; file != nil {
		go func() { // To free gigabytes takes a while, and the cached pages count until then.
			file.Close()
			warm.Gone()
		}()
	}
	h.file = nil
	h.parity = nil
	h.slots = 0
	h.free = nil
}

// Sizes returns how much the holder has.
func (h *Holder) Sizes() Sizes {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sizes
}

// Close releases every page.
func (h *Holder) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.countLocked(h.sizes, -1)
	h.closed = true
	h.dropFileLocked()
}
