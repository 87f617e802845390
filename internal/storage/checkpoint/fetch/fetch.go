// Package fetch reads frames from the nearest place that has them: RAM, the
// disk cache, or the store. It returns nothing that it has not checked.
package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/cache"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

const (
	// parallel is how many requests one Read keeps open.
	parallel = 48
	// parallelLocal is for this machine's disk. More would only keep the processors from the rest of a wake.
	parallelLocal = 16
)

// Reader serves all the actors of a node.
type Reader struct {
	Store store.Store
	Key   *pack.Key
	RAM   *cache.RAM
	Disk  *cache.Disk
	// Local, if set, reports whether the store keeps a pack on this machine.
	// Its frames are not copied to the disk cache, from where they would come no sooner.
	Local func(actor.PackID) bool

	// These count bytes from the store, requests to it, and bytes from the disk cache.
	Fetched, Requests, CacheRead atomic.Int64

	// These have a token for each borrowed frame that is being decoded for a wake's prefetch, and for a fill in the background.
	wakeTurns, fillTurns chan struct{}

	mu      sync.Mutex // taken before the RAM cache's
	flights map[pack.Ref]*flight
	landing int        // fetches that have answered, and are still filling the disk cache
	landed  *sync.Cond // signals landing == 0
	closed  bool
}

// A flight is one frame that somebody is fetching.
type flight struct {
	done  <-chan struct{}
	hurry func() // for a fault that waits for it
	// One of these is set before done is closed, unless the fetch failed. A frame that is
	// only borrowed stays encoded, though checked, and each reader decodes it for itself.
	data, body []byte
}

func (f *flight) failed() bool { return f.data == nil && f.body == nil }

// NewReader returns a reader of st through the two caches.
func NewReader(st store.Store, key *pack.Key, ram *cache.RAM, disk *cache.Disk) *Reader {
	r := &Reader{Store: st, Key: key, RAM: ram, Disk: disk, flights: map[pack.Ref]*flight{}}
	r.wakeTurns = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
	r.fillTurns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))
	r.landed = sync.NewCond(&r.mu)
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

// inRAM does not look for a single page that a guest takes only once, of which a wake has thousands.
func (r *Reader) inRAM(w Want) []byte {
	if !w.Keep && !w.Alone && w.Size <= actor.PageSize {
		return nil
	}
	return r.RAM.Get(w.Ref)
}

func (r *Reader) local(id actor.PackID) bool { return r.Local != nil && r.Local(id) }

func (r *Reader) rangesPerRequest() int {
	if _, ok := r.Store.(store.Gatherer); ok {
		return maxRanges
	}
	return 1
}

// worst returns an error that waiting cannot mend, if there is one, or else the first.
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

// readSpan claims its frames only now that it is about to fetch them. A fault
// therefore never waits for a prefetch that is still in a queue.
func (r *Reader) readSpan(ctx context.Context, wants []Want, fn Deliver) (failure error) {
	urgent := iopriority.Of(ctx) == iopriority.Fault
	ctx, hurry := iopriority.WithHurry(ctx)
	for len(wants) > 0 {
		flights, mine, done := r.claim(wants, hurry)
		for _, f := range flights {
			if urgent && f.done != nil {
				f.hurry()
			}
		}
		if len(mine) > 0 {
			failure = worst(failure, r.fly(ctx, mine, flights, done))
		}
		var again []Want
		got := make([]Want, 0, len(wants))
		landed := make([]*flight, 0, len(wants))
		for i, f := range flights {
			if f.done != nil && f.done != done {
				select {
				case <-f.done:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			if !f.failed() {
				got = append(got, wants[i])
				landed = append(landed, f)
			} else if f.done != done {
				again = append(again, wants[i]) // another's failure may be only that it gave up
			}
		}
		damage, err := r.deliver(got, landed, iopriority.Of(ctx), fn)
		if err != nil {
			return err
		}
		failure = worst(failure, damage)
		wants = again
	}
	return failure
}

// claim returns a flight for each want. Those in mine, which are tagged with
// their places in wants, are the caller's to fetch; it then closes done.
func (r *Reader) claim(wants []Want, hurry func()) (flights []*flight, mine []Want, done chan struct{}) {
	flights = make([]*flight, len(wants))
	mine = make([]Want, 0, len(wants))
	done = make(chan struct{})
	fresh := make([]flight, len(wants))
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, w := range wants {
		flights[i] = r.flights[w.Ref]
		if flights[i] != nil && !w.Alone {
			continue
		}
		flights[i] = &fresh[i]
		fresh[i].data = r.inRAM(w)
		if fresh[i].data == nil {
			fresh[i].done = done
			fresh[i].hurry = hurry
			if !w.Alone {
				r.flights[w.Ref] = flights[i]
			}
			w.Tag = i
			mine = append(mine, w)
		}
	}
	return flights, mine, done
}

// fly fetches the frames that the caller has claimed. They stay listed as
// flights until the disk cache has them, so that they are never in neither place.
func (r *Reader) fly(ctx context.Context, mine []Want, flights []*flight, done chan struct{}) error {
	t := trip{Reader: r, flights: flights}
	for _, batch := range batches(replan(t.fromDisk(mine)), r.rangesPerRequest()) {
		t.fromStore(ctx, batch...)
	}
	unlist := func(test func(*flight) bool) {
		for _, w := range mine {
			if f := flights[w.Tag]; test(f) && r.flights[w.Ref] == f {
				delete(r.flights, w.Ref)
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range mine {
		if f := flights[w.Tag]; w.Keep && f.data != nil && r.flights[w.Ref] == f {
			r.RAM.Put(w.Ref, f.data)
		}
	}
	unlist(func(f *flight) bool { return f.failed() || len(t.fills) == 0 })
	close(done)
	if len(t.fills) > 0 {
		r.landLocked(t.fills, func() { unlist(func(*flight) bool { return true }) })
	}
	return t.err
}

// A fill is bytes from the store on their way to the disk cache.
type fill struct {
	file *cache.File
	off  int
	data []byte
}

// landLocked writes fills in the background, and then calls after with r.mu held.
func (r *Reader) landLocked(fills []fill, after func()) {
	if r.closed || r.Disk.Off() {
		after()
		return
	}
	r.landing++
	go func() {
		for _, f := range fills {
			f.file.Write(f.off, f.data)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		after()
		r.landing--
		if r.landing == 0 {
			r.landed.Broadcast()
		}
	}()
}

// WaitForCacheWrites waits until nothing is on its way to the disk cache.
func (r *Reader) WaitForCacheWrites() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.landing > 0 {
		r.landed.Wait()
	}
}

// Close stops filling the disk cache.
func (r *Reader) Close() {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.WaitForCacheWrites()
}

// Drop forgets those of owner's packs that pass a test: in RAM, and on disk too if disk is set.
func (r *Reader) Drop(owner actor.UID, disk bool, test func(actor.PackID) bool) {
	r.mu.Lock()
	for ref := range r.flights {
		if ref.Pack.Owner == owner && test(ref.Pack) {
			delete(r.flights, ref)
		}
	}
	r.mu.Unlock()
	r.RAM.Drop(owner, test)
	if disk {
		r.Disk.Drop(owner, test)
	}
}

// A trip fetches the frames of one claim.
type trip struct {
	*Reader
	flights []*flight // by Want.Tag
	fills   []fill
	err     error
}

// cut returns w's frame out of data, which starts at off in its pack.
func cut(w Want, off int, data []byte) []byte { return data[int(w.Offset)-off : w.End()-off] }

func (t *trip) accept(w Want, frame []byte) {
	if w.Borrow {
		t.flights[w.Tag].body = w.Body(frame)
		return
	}
	data, err := pack.Decode(w.Body(frame), pack.FrameSize)
	if err != nil {
		t.err = worst(t.err, decodeError(w, err))
		return
	}
	if w.Keep && pack.Shares(frame) {
		data = bytes.Clone(data) // or it would pin the whole span
	}
	t.flights[w.Tag].data = data
}

// fromDisk takes what the disk cache has, and returns the rest.
func (t *trip) fromDisk(wants []Want) (missing []Want) {
	var cached []Want
	missing = make([]Want, 0, len(wants))
	for _, w := range wants {
		if t.Disk.Lacks(w.Pack, int(w.Offset), int(w.Length)) {
			missing = append(missing, w)
		} else {
			cached = append(cached, w)
		}
	}
	for _, span := range replan(cached) {
		off, n := span.Bounds()
		data := t.Disk.Read(span[0].Pack, off, n)
		cipher := t.Key.Cipher(span[0].Pack, span[0].Salt)
		for _, w := range span {
			if data == nil || !cipher.Open(w.Ref, cut(w, off, data)) {
				missing = append(missing, w)
				continue
			}
			t.CacheRead.Add(int64(w.Length))
			t.accept(w, cut(w, off, data))
		}
	}
	slices.SortStableFunc(missing, func(a, b Want) int { return a.span - b.span })
	return missing
}

// fromStore reads spans of one pack with one request.
func (t *trip) fromStore(ctx context.Context, batch ...Span) {
	id := batch[0][0].Pack
	ranges := make([]store.Range, len(batch))
	for i, span := range batch {
		ranges[i].Off, ranges[i].N = span.Bounds()
	}
	var file *cache.File
	if !t.local(id) && !t.Disk.Off() {
		file = t.Disk.File(id)
	}
	var sealed []byte // for the disk cache, which is at rest too
	cipher := t.Key.Cipher(id, batch[0][0].Salt)
	data, err := t.request(ctx, id, ranges, func(data []byte) bool {
		if file != nil {
			sealed = append(sealed[:0], data...)
		}
		for i, r := range ranges {
			if slices.ContainsFunc(batch[i], func(w Want) bool { return !cipher.Open(w.Ref, cut(w, r.Off, data)) }) {
				return false
			}
			data = data[r.N:]
		}
		return true
	})
	// If no copy has all of these frames whole, each frame may still be whole in some copy.
	spoilt := errors.Is(err, actor.ErrDamaged) && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrRuined)
	switch span := batch[0]; {
	case err == nil:
		for i, r := range ranges {
			for _, w := range batch[i] {
				t.accept(w, cut(w, r.Off, data))
			}
			if file != nil {
				t.fills = append(t.fills, fill{file, r.Off, sealed[:r.N]})
				sealed = sealed[r.N:]
			}
			data = data[r.N:]
		}
	case spoilt && len(batch) > 1:
		t.fromStore(ctx, batch[:len(batch)/2]...)
		t.fromStore(ctx, batch[len(batch)/2:]...)
	case spoilt && len(span) > 1:
		t.fromStore(ctx, span[:len(span)/2])
		t.fromStore(ctx, span[len(span)/2:])
	default:
		t.err = worst(t.err, err)
	}
}

// request reads ranges of a pack from the store.
//
// Preconditions: len(ranges) <= r.rangesPerRequest().
func (r *Reader) request(ctx context.Context, id actor.PackID, ranges []store.Range, sound func([]byte) bool) (data []byte, err error) {
	r.Requests.Add(1)
	off, n := ranges[0].Off, store.Total(ranges)
	check := func(data []byte) error {
		if len(data) != n || !sound(data) {
			return fmt.Errorf("checksum mismatch: it is damaged, forged, or sealed with another secret: %w", actor.ErrDamaged)
		}
		return nil
	}
	span := tracing.StoreCall(ctx, "store read", n)
	if len(ranges) == 1 {
		data, err = r.Store.Read(ctx, id, off, n, check)
	} else {
		data, err = r.Store.(store.Gatherer).Gather(ctx, id, ranges, check)
	}
	span.End(err)
	if errors.Is(err, store.ErrNotFound) {
		err = fmt.Errorf("%w: %w", actor.ErrDamaged, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read pack %v at %d: %w", id, off, err)
	}
	r.Fetched.Add(int64(n))
	return data, nil
}
