// Package pager loads and saves the memory of one sandbox.
//
// All of a guest's memory is one file in RAM, which the pager shares with the
// sentry. After a restore the file is empty and every stored page is absent. The
// sentry asks for an absent page before it uses it, and says so before it frees
// one. The guest's own faults come straight from the host, as watch.go tells.
//
// The pager writes only to absent pages, so it can prefetch while the guest runs. A page becomes
// absent again only while the guest is frozen, as lower.go tells.
// At a save, absent pages are unchanged, holes are zeros, and the rest are compared with their digests.
//
// The sandbox is not trusted. The pager keeps its own copy of all that it relies
// on, bounds each request, and never touches a mapping of the memory file. A sentry that lies
// can spoil only its own guest. The other end is patch 0001 in third_party/gvisor.
package pager

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/pager/userfault"
)

// Memory is where pages come from and go to. Its methods are called concurrently.
type Memory interface {
	// WorkingSet returns, sorted, the pages that this wake is likely to touch.
	WorkingSet(ctx context.Context) ([]uint32, error)
	// Load calls fn, perhaps concurrently, with runs of the given sorted pages.
	Load(ctx context.Context, pages []uint32, fn func(first uint32, data []byte) error) error
	// MarkUsed says that the guest has touched these sorted pages since it woke.
	MarkUsed(pages []uint32)
	WriteAt(p []byte, off int64) error
	Discard(off, n int64) error
}

// A request is three little-endian uint64s: op, start and end, in pages. The reply is one byte.
const (
	opLoad = iota + 1
	opDrop
	opSave
	opWatch // see watch.go
	opScan  // a fork is about to empty the page tables
	opLower // see lower.go
)

// socketCount is how many requests the sentry can have open at once.
const socketCount = 4

// Stats counts what a pager has done.
type Stats struct {
	Faults    int64         // requests for absent pages
	FaultTime time.Duration // the sum of their waits

	// In bytes.
	Prefetched, Faulted, Written, Discarded int64
	// Zeroed is at least the bytes of the holes that were filled.
	Zeroed int64
	// ToImage is the compressed bytes that were written to the image. FromImage is the part of Prefetched
	// and Faulted that came from there. ImageLost is the bytes of pages that it should have had, and did not.
	ToImage, FromImage, ImageLost int64
}

// Pager serves one sandbox.
type Pager struct {
	// Processes, if set before Start, lists the host processes that run the guest's code.
	Processes func() []int
	// Descriptor, if set before Start, returns a copy of one of the sentry's.
	Descriptor func(theirs int) (ours int, err error)

	sockets     []*os.File
	shared      *bitmaps
	ctx         context.Context
	prefetchCtx context.Context // ctx, for loads that the guest has not asked for. Set by Restore
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	pendingSave chan func() // holds what to do at the sentry's next save
	// pendingLower holds what to do at the sentry's next opLower.
	pendingLower chan func() (took bool)
	image        image

	// Set by Start.
	file   *os.File
	memory Memory
	limit  int64 // guarded by mu
	fail   func(error)

	// Set by Start. It is nil if the host cannot show a guest its memory while that is being written.
	filler *userfault.Filler
	// Set by Restore, in bytes.
	restored int64

	faultSlots chan struct{} // has a token for each fault that is being served
	spacesMu   sync.Mutex
	spaces     map[uint64]*addressSpace // by the sentry's descriptor; guarded by watching

	busy                                    atomic.Int64 // loads and saves in progress
	absent                                  atomic.Int64 // pages
	faults, faultTime, zeroed               atomic.Int64
	prefetched, faulted, written, discarded atomic.Int64
	toImage, fromImage, imageLost           atomic.Int64
	lowered                                 atomic.Int64 // pages that are absent, and in the image
	uncharged                               atomic.Int64 // see Charged

	mu             sync.Mutex // held while the memory file is saved
	arrived        sync.Cond  // a page is no longer absent, or no longer coming
	installed      sync.Cond  // a page is no longer being written
	blocks         table
	pageTableScans int
	pattern        accessPattern
	slowShare      float64 // the share of recent faults that were slow
	// burst counts the faults up to lastFault that came close together.
	burst     int64
	lastFault time.Time
	filling   bool
	predictor predictor
	lowering  bool // a lowering is in progress, and counts on the pieces that the image has
}

// New returns a pager, and the files that the sentry needs. The caller closes those.
func New() (*Pager, []*os.File, error) {
	shared, file, err := newBitmaps()
	if err != nil {
		return nil, nil, fmt.Errorf("make the pager's bitmaps: %w", err)
	}
	p := &Pager{shared: shared, pendingSave: make(chan func(), 1), faultSlots: make(chan struct{}, maxWaiting), spaces: map[uint64]*addressSpace{}}
	p.pendingLower = make(chan func() bool, 1)
	p.arrived.L, p.installed.L = &p.mu, &p.mu
	p.ctx, p.cancel = context.WithCancel(context.Background())
	theirs := []*os.File{file}
	for range socketCount {
		fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			for _, f := range theirs {
				f.Close()
			}
			p.Close()
			return nil, nil, fmt.Errorf("make the pager's sockets: %w", err)
		}
		unix.SetNonblock(fds[0], true) // cannot fail on a new socket
		p.sockets = append(p.sockets, os.NewFile(uintptr(fds[0]), "pager"))
		theirs = append(theirs, os.NewFile(uintptr(fds[1]), "pager"))
	}
	return p, theirs, nil
}

// Start serves file, the sandbox's memory file, which the caller keeps open
// until Close. A save fails if the guest holds more than limit bytes.
//
// When a page cannot be had, or the sentry breaks the protocol, fail is called
// and the sentry gets no reply. fail must kill the sandbox, and must not wait for the pager.
func (p *Pager) Start(file *os.File, memory Memory, limit int64, fail func(error)) {
	p.file = file
	p.memory = memory
	p.limit = limit
	p.fail = fail
	if p.Descriptor != nil {
		p.filler, _ = userfault.NewFiller(file) // without one, faults take the long way
	}
	for _, socket := range p.sockets {
		p.tasks.Go(func() { p.serve(socket) })
	}
}

// SetLimit changes the limit that Start was given.
func (p *Pager) SetLimit(limit int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit = limit
}

// Restored returns the bytes of memory that Restore found in the checkpoint.
func (p *Pager) Restored() int64 { return p.restored }

// Close ends all loads and waits for them. Memory is not used after it.
func (p *Pager) Close() {
	p.mu.Lock()
	p.cancel() // under the lock, so that beginTask adds no task from now on
	p.mu.Unlock()
	for _, socket := range p.sockets {
		socket.Close()
	}
	p.stopStream()
	p.tasks.Wait()
	for _, file := range p.image.files() {
		file.Close()
	}
	if p.filler != nil {
		p.filler.Close()
	}
	p.shared.close()
}

// Stats returns the counts so far.
func (p *Pager) Stats() Stats {
	return Stats{
		Faults: p.faults.Load(), FaultTime: time.Duration(p.faultTime.Load()),
		Prefetched: p.prefetched.Load(), Faulted: p.faulted.Load(), Written: p.written.Load(), Discarded: p.discarded.Load(),
		Zeroed:  p.zeroed.Load(),
		ToImage: p.toImage.Load(), FromImage: p.fromImage.Load(), ImageLost: p.imageLost.Load(),
	}
}

// Busy reports whether the sentry may be waiting for a load or a save.
func (p *Pager) Busy() bool { return p.busy.Load() > 0 }

// Size returns the bytes of the guest's memory that are in RAM, and those that are still absent.
func (p *Pager) Size() (resident, absent int64) {
	var st unix.Stat_t
	if conn, err := p.file.SyscallConn(); err == nil {
		conn.Control(func(fd uintptr) { unix.Fstat(int(fd), &st) }) // zero once closed
	}
	// Read second, so that a page that arrives in between is not counted twice.
	return st.Blocks * 512, p.absent.Load() * pageSize
}

func (p *Pager) serve(socket *os.File) {
	var req [24]byte
	for {
		if _, err := io.ReadFull(socket, req[:]); err != nil {
			return
		}
		le := binary.LittleEndian
		var err error
		if op, a, b := le.Uint64(req[:]), le.Uint64(req[8:]), le.Uint64(req[16:]); op == opWatch {
			req[0], err = p.watch(socket, a, b)
		} else if op == opLower {
			req[0], err = p.serveLower()
		} else {
			err = p.handle(op, a, b)
		}
		if err != nil {
			p.failUnlessClosed(err)
			return
		}
		if _, err := socket.Write(req[:1]); err != nil {
			return
		}
	}
}

func (p *Pager) failUnlessClosed(err error) {
	if p.ctx.Err() == nil {
		p.fail(err)
	}
}

func (p *Pager) handle(op, start, end uint64) error {
	if start > end {
		return fmt.Errorf("the sandbox asked for pages %d to %d", start, end)
	}
	s := span{uint32(min(start, maxPages)), uint32(min(end, maxPages))}
	switch op {
	case opLoad:
		return p.fault(s, span{0, maxPages})
	case opDrop:
		p.mu.Lock()
		defer p.mu.Unlock()
		for n, b := range p.blocks.within(s.start, s.end) {
			p.awaitWritesLocked(b, mask(n, s.start, s.end))
			p.clearAbsentLocked(n, b, mask(n, s.start, s.end))
		}
		return nil
	case opScan:
		p.scanPageTables()
		return nil
	case opSave:
		select {
		case cut := <-p.pendingSave:
			p.busy.Add(1)
			defer p.busy.Add(-1)
			cut()
			return nil
		default:
			return errors.New("the sandbox began a save that nobody asked for")
		}
	}
	return fmt.Errorf("the sandbox sent request %d, which the pager does not know", op)
}

// clearAbsentLocked says that a set of block n's pages are no longer absent.
//
// Preconditions: p.mu is held.
func (p *Pager) clearAbsentLocked(n uint32, b *block, set uint64) {
	set &= b.absent
	if set == 0 {
		return
	}
	b.absent &^= set
	p.setInImageLocked(b, b.inImage&^set)
	p.shared.absent[n].Store(b.absent)
	p.absent.Add(-int64(bits.OnesCount64(set)))
	if set&b.loading != 0 {
		p.arrived.Broadcast()
	}
}
