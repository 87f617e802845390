// Package fetch reads frames from the nearest place that has them: RAM, the
// disk cache, or the store. It returns nothing that it has not checked.
//
// A Read has four steps. It plans the wanted frames into spans, each a range of one pack (plan.go). It claims each
// frame that no other Read is fetching, and waits for the others. It fetches those that it has claimed (batch.go).
// Then it decodes the frames and passes them to the caller (decode.go), while the disk cache is filled in the background.
// A fault may fetch more than its frames (region.go), and any read of a cold pack does (cold.go).
//
// Sweep (sweep.go) is a shorter way, for many frames that lie together.
package fetch

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/cache"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const (
	// parallel is how many requests one Read keeps open.
	parallel = 48
	// parallelLocal replaces parallel for packs on this machine's disk. More would only take processors from the rest of
	// a wake.
	parallelLocal = 16
)

// Reader reads frames for all the actors of a node. It is safe for concurrent use.
type Reader struct {
	Store store.Store
	Key   *pack.Key
	RAM   *cache.RAM
	Disk  *cache.Disk
	// Cold, if set, has the cold packs. Otherwise Store has them, and they are read like any others.
	Cold store.Store
	// Local, if set, reports whether the store keeps a pack on this machine.
	// Its frames are not copied to the disk cache, from where they would come no sooner.
	Local func(actor.PackID) bool
	// LinkHasRoom, if set, reports whether the link to the store can carry bytes that may never be used.
	// While it can, faults read whole regions.
	LinkHasRoom func() bool

	Fetched   atomic.Int64 // Fetched counts the bytes read from the store.
	Requests  atomic.Int64 // Requests counts the requests to the store.
	CacheRead atomic.Int64 // CacheRead counts the bytes read from the disk cache.

	// These semaphores bound how many borrowed frames are decoded at once: for wakes' prefetches, and for work in the background.
	wakeTurns, backgroundTurns chan struct{}

	regionTurns chan struct{} // regionTurns is a semaphore for the reads of whole regions.
	recent      regionList
	blocks      blockReads
	sweeps      *sweepRoom // sweeps is nil until AllowSweeps.
	// farPausedUntil, if set, is when sweeps may ask other machines again.
	farPausedUntil atomic.Pointer[time.Time]

	// mu guards the fields below, and is taken before the RAM cache's lock.
	mu           sync.Mutex
	pending      map[pack.Ref]*inFlight
	cacheWriters int        // cacheWriters counts the goroutines that are writing fetched bytes to the disk cache.
	cacheIdle    *sync.Cond // cacheIdle is signalled when that count falls to 0.
	closed       bool
}

// An inFlight is one frame that some Read is fetching. Other Reads that want the frame wait for it.
type inFlight struct {
	done  <-chan struct{} // done is closed when the fetch has ended. It is nil if the frame was in RAM.
	hurry func()          // hurry raises the fetch to the priority of a fault.
	// One of these is set before done is closed, unless the fetch failed. data is the decoded frame. body is for a frame
	// that is only borrowed: it has been checked and is still encoded, and each Read decodes it for itself.
	data, body []byte
}

func (f *inFlight) failed() bool { return f.data == nil && f.body == nil }

// NewReader returns a reader of st through the two caches.
func NewReader(st store.Store, key *pack.Key, ram *cache.RAM, disk *cache.Disk) *Reader {
	r := &Reader{Store: st, Key: key, RAM: ram, Disk: disk, pending: map[pack.Ref]*inFlight{}}
	r.wakeTurns = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)-1))
	r.backgroundTurns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))
	r.regionTurns = make(chan struct{}, maxRegionReads)
	r.blocks.urgent = make(chan struct{}, urgentBlocks)
	r.blocks.background = make(chan struct{}, backgroundBlocks)
	r.cacheIdle = sync.NewCond(&r.mu)
	return r
}

// Deliver receives frames, each with its data. It must not change them.
type Deliver func(wants []Want, data [][]byte) error

// Read calls fn, concurrently, with the wanted frames, which must all differ.
// It tries each once, and carries on past those that fail, but not past an error from fn.
func (r *Reader) Read(ctx context.Context, wants []Want, fn Deliver) error {
	// What RAM holds is planned apart, so that it neither waits for the store nor widens a request.
	var near []Want
	far := make([]Want, 0, len(wants))
	for _, w := range wants {
		if r.inRAM(w) != nil {
			near = append(near, w)
		} else {
			far = append(far, w)
		}
	}
	if r.sweeps != nil && len(far) > 0 && iopriority.Of(ctx) == iopriority.Fault {
		r.sweeps.large.noteFault(far[0].Pack.Owner)
	}
	var spans [][]Want
	for _, batch := range compressedFirst(batches(Plan(far), r.rangesPerRequest())) {
		spans = append(spans, join(batch))
	}
	limit := parallel
	if len(spans) > parallelLocal && r.local(spans[len(spans)/2][0].Pack) {
		limit = parallelLocal
	}
	spans = slices.AppendSeq(spans, slices.Chunk(near, 64))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errs := make([]error, len(spans))
	var next atomic.Int64
	work := func() {
		for ctx.Err() == nil {
			i := int(next.Add(1)) - 1
			if i >= len(spans) {
				return
			}
			errs[i] = r.readSpan(ctx, spans[i], func(wants []Want, data [][]byte) error {
				err := fn(wants, data)
				if err != nil {
					cancel(err)
				}
				return err
			})
		}
	}
	var workers sync.WaitGroup
	for range min(limit, len(spans)) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return worst(errs...)
}

// inRAM returns a frame from the RAM cache, or nil. It does not look for a single page that a guest reads only once,
// because a wake has thousands of those.
func (r *Reader) inRAM(w Want) []byte {
	if !w.Keep && !w.Alone && w.Size <= actor.PageSize {
		return nil
	}
	return r.RAM.Get(w.Ref)
}

// IsNear reports whether a frame is likely to be on this machine. It does no I/O.
func (r *Reader) IsNear(ref pack.Ref) bool {
	return r.RAM.Get(ref) != nil || !r.Disk.Lacks(ref.Pack, int(ref.Offset), int(ref.Length)) || r.local(ref.Pack)
}

// HasPack reports whether all of a pack of some size is likely to be on this machine. It does no I/O.
func (r *Reader) HasPack(id actor.PackID, size int) bool {
	return r.local(id) || !r.Disk.Lacks(id, 0, size)
}

func (r *Reader) local(id actor.PackID) bool { return r.Local != nil && !id.IsCold() && r.Local(id) }

func (r *Reader) rangesPerRequest() int {
	if _, ok := r.Store.(store.Gatherer); ok {
		return maxRanges
	}
	return 1
}

// worst returns an error that wraps actor.ErrDamaged, if there is one, or else the first that is not nil.
func worst(errs ...error) (first error) {
	for _, err := range errs {
		if errors.Is(err, actor.ErrDamaged) {
			return err
		}
		if first == nil {
			first = err
		}
	}
	return first
}

// readSpan fetches and delivers the frames of one request. It claims them only now that it is about to fetch them, so a
// fault never waits for a prefetch that is still in a queue.
func (r *Reader) readSpan(ctx context.Context, wants []Want, fn Deliver) (failure error) {
	urgent := iopriority.Of(ctx) == iopriority.Fault
	ctx, hurry := iopriority.WithHurry(ctx)
	for len(wants) > 0 {
		pending, mine, done := r.claim(wants, hurry)
		for _, f := range pending {
			if urgent && f.done != nil {
				f.hurry()
			}
		}
		if len(mine) > 0 {
			failure = worst(failure, r.fetchClaimed(ctx, mine, pending, done))
		}
		var again []Want
		got := make([]Want, 0, len(wants))
		fetched := make([]*inFlight, 0, len(wants))
		for i, f := range pending {
			if f.done != nil && f.done != done {
				select {
				case <-f.done:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			if !f.failed() {
				got = append(got, wants[i])
				fetched = append(fetched, f)
			} else if f.done != done {
				again = append(again, wants[i]) // The Read that had claimed this frame may only have been cancelled.
			}
		}
		damage, err := r.deliver(got, fetched, iopriority.Of(ctx), fn)
		if err != nil {
			return err
		}
		failure = worst(failure, damage)
		wants = again
	}
	return failure
}

// claim returns an inFlight for each want. The caller must fetch the wants in mine, and then close done. The Tag of each
// of those is its index in wants.
func (r *Reader) claim(wants []Want, hurry func()) (pending []*inFlight, mine []Want, done chan struct{}) {
	pending = make([]*inFlight, len(wants))
	mine = make([]Want, 0, len(wants))
	done = make(chan struct{})
	fresh := make([]inFlight, len(wants))
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, w := range wants {
		pending[i] = r.pending[w.Ref]
		if pending[i] != nil && !w.Alone {
			continue
		}
		pending[i] = &fresh[i]
		fresh[i].data = r.inRAM(w)
		if fresh[i].data == nil {
			fresh[i].done = done
			fresh[i].hurry = hurry
			if !w.Alone {
				r.pending[w.Ref] = pending[i]
			}
			w.Tag = i
			mine = append(mine, w)
		}
	}
	return pending, mine, done
}

// fetchClaimed fetches the frames that the caller has claimed, and closes done. The frames remain in r.pending until the disk
// cache has them, so that another Read always finds them in one place or the other.
func (r *Reader) fetchClaimed(ctx context.Context, mine []Want, pending []*inFlight, done chan struct{}) error {
	b := fetchBatch{Reader: r, pending: pending}
	missing := b.fromBlocks(ctx, b.fromDisk(mine))
	if iopriority.Of(ctx) == iopriority.Fault {
		missing = b.fromRecentRegions(missing)
	}
	for _, spans := range batches(replan(missing), r.rangesPerRequest()) {
		if len(spans) > 1 || !b.fromRegion(ctx, spans[0]) {
			b.fromStore(ctx, spans...)
		}
	}
	unlist := func(test func(*inFlight) bool) {
		for _, w := range mine {
			if f := pending[w.Tag]; test(f) && r.pending[w.Ref] == f {
				delete(r.pending, w.Ref)
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range mine {
		if f := pending[w.Tag]; w.Keep && f.data != nil && r.pending[w.Ref] == f {
			r.RAM.Put(w.Ref, f.data)
		}
	}
	unlist(func(f *inFlight) bool { return f.failed() || len(b.cacheWrites) == 0 })
	close(done)
	if len(b.cacheWrites) > 0 {
		r.writeCacheLocked(b.cacheWrites, b.decoded, func() { unlist(func(*inFlight) bool { return true }) })
	}
	return b.err
}

// A cacheWrite is bytes from the store on their way to the disk cache.
type cacheWrite struct {
	file *cache.File
	off  int
	data []byte
	free func() // free, if set, may be called once nothing refers to data.
}

// writeCacheLocked writes to the disk cache in the background, and then calls after with r.mu held.
//
// Until then the heap holds each byte twice, encrypted and decrypted, and decoded bytes besides. The RAM cache lends the
// room for them. If it has none left, the disk is too far behind, and the writes are skipped.
func (r *Reader) writeCacheLocked(cacheWrites []cacheWrite, decoded int, after func()) {
	held := int64(decoded)
	for _, w := range cacheWrites {
		held += 2 * int64(len(w.data))
	}
	if r.closed || r.Disk.Off() || !r.RAM.Lend(held) {
		for _, w := range cacheWrites {
			if w.free != nil {
				w.free()
			}
		}
		after()
		return
	}
	r.cacheWriters++
	go func() {
		for _, f := range cacheWrites {
			if keepsData := f.file.Write(f.off, f.data); !keepsData && f.free != nil {
				f.free()
			}
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		after()
		r.RAM.TakeBack(held)
		r.cacheWriters--
		if r.cacheWriters == 0 {
			r.cacheIdle.Broadcast()
		}
	}()
}

// WaitForCacheWrites waits until nothing is on its way to the disk cache.
func (r *Reader) WaitForCacheWrites() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.cacheWriters > 0 {
		r.cacheIdle.Wait()
	}
}

// Close stops filling the disk cache.
func (r *Reader) Close() {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.WaitForCacheWrites()
	r.Disk.Close()
	r.sweeps.close()
}

// Drop forgets those of owner's packs that pass a test: in RAM, and on disk too if disk is set.
func (r *Reader) Drop(owner actor.UID, disk bool, test func(actor.PackID) bool) {
	r.mu.Lock()
	for ref := range r.pending {
		if ref.Pack.Owner == owner && test(ref.Pack) {
			delete(r.pending, ref)
		}
	}
	r.mu.Unlock()
	r.recent.drop(owner, test)
	r.RAM.Drop(owner, test)
	if disk {
		r.Disk.Drop(owner, test)
	}
}
