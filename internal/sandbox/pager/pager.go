// Package pager loads and saves the memory of one sandbox, page by page. It is why a wake costs what the guest touches,
// and a save writes what the guest has changed, however much memory the guest has.
//
// All of a guest's memory is one sparse file in RAM, the memory file, which the pager shares with the sentry (gVisor's
// kernel). Each page of that file is in one of three states:
//
//   - A present page is in the file, where the guest may read and change it.
//   - An absent page has contents that are not in the file yet. They are in Memory, which is the actor's checkpoint.
//   - Any other page is a hole, and reads as zeros.
//
// After a restore the file is empty, and every stored page is absent. The guest runs at once, while the pager
// prefetches the pages that earlier wakes used. A fault on any other absent page takes these steps:
//
//   - The pager hears of it. The host's kernel reports the guest's own faults through userfaultfd (watch.go). The
//     sentry asks over a socket before it uses an absent page itself, and says so before it frees one (protocol.go).
//   - The pager picks a window of pages around the fault (window.go), and marks them as loading (load.go).
//   - It reads them from the local compressed image, if that has them (image.go), and otherwise from Memory.
//   - It writes those that are still absent to the file, keeps a digest of each (install.go), and lets the thread go
//     on.
//
// A guest that faults often is given all of its memory at once (sweep.go). Guests that began from one checkpoint read
// their absent pages in one sealed file, and load only those that they write to (loan.go).
//
// The pager writes only to absent pages, so it can load while the guest runs. A page becomes absent again only while
// the guest is frozen (lower.go). At a save, absent pages are unchanged, holes are zeros, and present pages are
// compared with their digests (save.go).
//
// The sandbox is not trusted. The pager keeps its own copy of all that it relies on, bounds each request, and never
// touches a mapping of the memory file. A sentry that lies can spoil only its own guest. The other end is patch 0020-pager in
// third_party/gvisor.
package pager

import (
	"context"

	"fmt"

	"math/bits"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/userfault"
)

// Memory is where pages come from and go to. Its methods are called concurrently.
type Memory interface {
	// WorkingSet returns, sorted, the pages that this wake is likely to touch.
	WorkingSet(ctx context.Context) ([]uint32, error)
	// LoadRuns calls fn, perhaps concurrently, with runs of the given sorted pages. A fault may wait for all that one call has.
	LoadRuns(ctx context.Context, pages []uint32, fn func([]actor.PageRun) error) error
	// MarkUsed says that the guest has touched these sorted pages since it woke.
	MarkUsed(pages []uint32)
	// WriteAt stores whole pages at an offset in bytes.
	WriteAt(p []byte, off int64) error
	// Discard makes n bytes of whole pages read as zeros.
	Discard(off, n int64) error
}

// Stats counts what a pager has done.
type Stats struct {
	Faults    int64         // Faults counts the requests for absent pages.
	FaultTime time.Duration // FaultTime is the sum of their waits.
	Sweeps    int64         // Sweeps counts the loads of all of memory that the pager has decided on.

	// The other fields are in bytes.

	Prefetched int64 // Prefetched was loaded before the guest asked for it.
	OwnSwept   int64 // OwnSwept is the part of Prefetched that came with all of a small actor's own pages.
	Faulted    int64 // Faulted was loaded while the guest waited.
	Written    int64 // Written had changed, and went to Memory at a save.
	Discarded  int64 // Discarded had been freed or zeroed by the guest, and was removed from Memory at a save.
	Zeroed     int64 // Zeroed is an upper bound on the holes that the pager filled with zeros.
	ToImage    int64 // ToImage was written to the image. It is counted after compression.
	FromImage  int64 // FromImage is the part of Prefetched and Faulted that came from the image.
	ImageLost  int64 // ImageLost should have been in the image, and could not be read from there.
}

// Pager serves one sandbox.
type Pager struct {
	// Processes, if set before Start, lists the host processes that run the guest's code.
	Processes func() []int
	// Descriptor, if set before Start, returns a copy of one of the sentry's file descriptors.
	Descriptor func(theirs int) (ours int, err error)
	// Reserve, if set before Start, reports whether the node has RAM to spare for a sweep. release follows the sweep.
	Reserve func(bytes int64) (release func(), ok bool)
	// Lender, if set before Start, is asked for a loan. HandOver then gives that to the sentry, and the caller keeps both files.
	Lender   Lender
	HandOver func(sealed, bitmap *os.File) error

	sockets  []*os.File      // The sentry's requests arrive on these.
	shared   *bitmaps        // The sentry maps these too.
	ctx      context.Context // ctx ends at Close.
	cancel   context.CancelFunc
	tasks    sync.WaitGroup // tasks counts the goroutines that Close waits for.
	image    image
	sweep    sweepState
	ownSweep sweepState
	loan     loanState

	// Save and Lower leave their work here, for the goroutine that gets the sentry's next opSave or opLower.
	pendingSave  chan func()
	pendingLower chan func() (took bool)

	// Start sets these.
	file   *os.File // file is the memory file.
	memory Memory
	fail   func(error)
	filler *userfault.Filler // filler is nil without userfaultfd. Every fault then goes through the sentry.

	// Restore sets these.
	prefetchCtx context.Context // prefetchCtx is ctx at the priority of loads that the guest has not asked for.
	restored    int64           // restored is the bytes of memory in the checkpoint.

	keepsPages atomic.Bool // keepsPages is set by KeepPages.
	// isResting is set from the start of a lowering until Wake. Only the sentry faults then, and that begins no sweep.
	isResting atomic.Bool

	faultSlots chan struct{} // faultSlots has a token for each goroutine that is serving the guest's faults.
	spacesMu   sync.Mutex
	spaces     map[uint64]*addressSpace // spaces is keyed by the sentry's descriptor, and guarded by spacesMu.

	busy      atomic.Int64 // busy counts the loads, saves and lowerings in progress.
	absent    atomic.Int64 // absent counts the absent pages.
	lowered   atomic.Int64 // lowered counts the absent pages that the image has.
	uncharged atomic.Int64 // uncharged is the bytes that the pager put in the file, and that lowerings have freed.

	// wasted counts the bytes of zeros that were made on a guess, and then seen to be untouched.
	wasted atomic.Int64

	// These are the fields of Stats.
	faults, faultTime, sweeps, zeroed       atomic.Int64
	prefetched, faulted, written, discarded atomic.Int64
	ownSwept                                atomic.Int64
	toImage, fromImage, imageLost           atomic.Int64

	// mu guards all that follows. It is held throughout a save, but never while a page is fetched or installed.
	mu             sync.Mutex
	arrived        sync.Cond // arrived is signalled when a page that was being fetched is present, or its load has ended.
	installed      sync.Cond // installed is signalled when a page is no longer being written.
	limit          int64     // limit is the most memory that a save accepts, in bytes.
	blocks         table     // blocks has the state of every page.
	pageTableScans int       // pageTableScans counts the sentry's opScan requests in this awake period.
	pattern        accessPattern
	predictor      predictor
	lowering       bool // lowering is set during a lowering, which counts on the pieces that the image has.
}

// New returns a pager, and the files that the sentry needs. The caller closes those.
func New() (*Pager, []*os.File, error) {
	shared, file, err := newBitmaps()
	if err != nil {
		return nil, nil, fmt.Errorf("make the pager's bitmaps: %w", err)
	}
	p := &Pager{
		shared:       shared,
		pendingSave:  make(chan func(), 1),
		pendingLower: make(chan func() bool, 1),
		faultSlots:   make(chan struct{}, maxWaiting),
		spaces:       map[uint64]*addressSpace{},
	}
	p.arrived.L = &p.mu
	p.installed.L = &p.mu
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
		unix.SetNonblock(fds[0], true) // It cannot fail on a new socket.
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
		p.filler, _ = userfault.NewFiller(file) // Without one, faults go through the sentry.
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
	p.cancel() // The lock is held, so that beginTask adds no task from now on.
	p.mu.Unlock()
	for _, socket := range p.sockets {
		socket.Close()
	}
	p.stopStream()
	p.tasks.Wait()
	for _, file := range p.image.files() {
		file.Close()
	}
	if p.filler != nil && !p.keepsPages.Load() {
		p.filler.Close()
	}
	p.shared.close()
	p.closeLoan()
}

// KeepPages keeps the memory file's pages from being freed until free is called, which must follow Close.
// To free them takes 100 ms for 400 MiB, and whoever waits for the sandbox to end need not wait for that.
func (p *Pager) KeepPages() (free func()) {
	p.keepsPages.Store(true)
	// The pages go with the last descriptor. If they went with the filler's mapping, nobody could map anything meanwhile.
	held := -1
	if conn, err := p.file.SyscallConn(); err == nil {
		conn.Control(func(fd uintptr) { held, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) // It fails if the pages are gone.
	}
	return func() {
		if p.filler != nil {
			p.filler.Close()
		}
		if held >= 0 {
			unix.Close(held)
		}
	}
}

// Stats returns the counts so far.
func (p *Pager) Stats() Stats {
	return Stats{
		Faults:     p.faults.Load(),
		FaultTime:  time.Duration(p.faultTime.Load()),
		Sweeps:     p.sweeps.Load(),
		Prefetched: p.prefetched.Load(),
		OwnSwept:   p.ownSwept.Load(),
		Faulted:    p.faulted.Load(),
		Written:    p.written.Load(),
		Discarded:  p.discarded.Load(),
		Zeroed:     p.zeroed.Load(),
		ToImage:    p.toImage.Load(),
		FromImage:  p.fromImage.Load(),
		ImageLost:  p.imageLost.Load(),
	}
}

// Busy reports whether the sentry may be waiting for a load or a save.
func (p *Pager) Busy() bool { return p.busy.Load() > 0 }

// Size returns the bytes of the guest's memory that are in RAM, and those that are still absent.
func (p *Pager) Size() (resident, absent int64) {
	var st unix.Stat_t
	if conn, err := p.file.SyscallConn(); err == nil {
		conn.Control(func(fd uintptr) { unix.Fstat(int(fd), &st) }) // Once the file is closed, its size stays zero.
	}
	// The count of absent pages is read second, so that a page that arrives in between is not counted twice.
	return st.Blocks * 512, p.absent.Load() * pageSize
}

// failUnlessClosed kills the sandbox. It does nothing after Close, which causes errors of its own.
func (p *Pager) failUnlessClosed(err error) {
	if p.ctx.Err() == nil {
		p.fail(err)
	}
}

// clearAbsentLocked records that a set of block n's pages are no longer absent, because they were installed or freed.
//
// Preconditions: p.mu is held.
func (p *Pager) clearAbsentLocked(n uint32, b *block, set uint64) {
	set &= b.absent
	if set == 0 {
		return
	}
	p.stopLendingLocked(n, b, set)
	b.absent &^= set
	p.setInImageLocked(b, b.inImage&^set)
	p.shared.absent[n].Store(b.absent)
	p.absent.Add(-int64(bits.OnesCount64(set)))
	if set&b.loading != 0 {
		p.arrived.Broadcast()
	}
}
