package readahead

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// These values are judgements, unless journal/file-sweeps.md measures them.
const (
	// A burst is misses that follow one another within burstGap. Only a burst of burstMisses is worth the reading of all the inodes.
	burstGap    = 250 * time.Millisecond
	burstMisses = 64
	// sweepDepth is how many of a volume's chunks are on their way at once.
	sweepDepth = 4
	// longestTurn is how long a chunk may keep others waiting. All the turns' chunks come in a fifth of that at 1 Gbit/s.
	longestTurn = time.Second
	// assured is the bytes that a volume may hold of what it has swept, even on a node with no RAM to spare.
	assured = 32 << 20
	// inodeBytes is what the kernel holds for each file that we have opened. Only the end of the mount is sure to free that.
	inodeBytes = 1280
)

// chunkTurns bounds the buffers of all the sweeps of this process, to 24 MiB.
var chunkTurns = make(chan struct{}, 3*sweepDepth)

// takeChunkTurn waits for one of chunkTurns. A chunk that has not come after longestTurn goes on without it, or else a few actors
// whose packs cannot be reached would stop all sweeps. Such a chunk's buffer still counts as its actor's.
func takeChunkTurn() (end func()) {
	chunkTurns <- struct{}{}
	giveBack := sync.OnceFunc(func() { <-chunkTurns })
	overdue := time.AfterFunc(longestTurn, giveBack)
	return func() {
		overdue.Stop()
		giveBack()
	}
}

// SweepSource is a Source that knows which blocks are the actor's own. The guest reads the others through its template's mount.
type SweepSource interface {
	Source
	// OwnCounts estimates how many own blocks each aligned group of so many blocks has. It leaves out groups with none, and does no I/O.
	OwnCounts(groupSize uint32) map[uint32]int
	// OwnSweepAfter returns how many misses pay for all of the own blocks, which is few if those are few. It does no I/O.
	OwnSweepAfter() int
	// WithoutTemplate returns those of the sorted blocks that are not the template's. It may change blocks.
	WithoutTemplate(ctx context.Context, blocks []uint32) ([]uint32, error)
	// Sweep is like Load, for many blocks that are read only once.
	Sweep(ctx context.Context, blocks []uint32, fn func(first uint32, data []byte) error) error
}

// SweepRoom is what a volume's sweeps may use. The kernel charges their RAM to this process, and not to the guest.
type SweepRoom interface {
	// Limit returns the most bytes that the volume may hold, given that it holds some now.
	Limit(held int64) int64
	// Take says that the volume is about to hold so many more.
	Take(bytes int64)
	// IsBusy reports whether the processors have little time for work on a guess.
	IsBusy() bool
}

// A Sweeper reads an actor's own files in bulk, ahead of a guest that reads many of them. demand decides which and when.
//
// It takes one chunk of the image at a time. It loads the chunk, asks the kernel to read the files and folders that lie there,
// and answers those reads from its copy. So they cost the image's source nothing more.
type Sweeper struct {
	ctx    context.Context
	src    SweepSource
	cache  PageCache
	room   SweepRoom
	tables inodeTables
	// uncached returns those of some blocks that the page cache is not believed to have. It may change them.
	uncached func([]uint32) []uint32
	staging  staging

	mu       sync.Mutex // mu guards all that follows.
	burst    *burst     // burst may be nil.
	lastMiss time.Time
	swept    map[uint32]bool // swept has the chunks that have been taken since the last drop.
	files    []fileID        // These files have been read since the last drop.
	read     int64           // read is the bytes of those.
	bytes    int64           // bytes is read, and the chunks that are on their way or are being evicted.
	opened   map[uint32]uint64
	inodes   int64 // inodes counts the bits of opened, which has one for each inode that has ever been opened.
}

// A burst is what a Sweeper knows of one burst of misses. It is guarded by the Sweeper's mu.
type burst struct {
	allAfter int // allAfter is what allAfterLocked returned at the first miss.

	early   []uint32 // early has the chunks of the first misses, until there are burstMisses.
	demand  *demand  // demand is nil until then.
	owners  func() (owners, error)
	queue   []uint32 // queue has the chunks that have been chosen and not yet taken, sorted.
	queued  int64    // queued is about their bytes.
	near    uint32   // near is the chunk of the latest miss. The sweep goes on from there.
	workers int
	// evictions counts the misses of blocks that were believed to be cached. A guest that is at its limit on memory has those.
	evictions atomic.Int32
}

// isOfSmallActor reports whether a few misses pay for all of the files.
func (b *burst) isOfSmallActor() bool { return b.allAfter < burstMisses }

// outlastsAGap reports whether the burst is at work, or is counting the few misses that pay for a small actor's files.
func (b *burst) outlastsAGap() bool {
	return b.workers > 0 || b.demand == nil && b.isOfSmallActor()
}

// NewSweeper returns a Sweeper that has seen no miss. head is as for NewNeighbours.
func NewSweeper(ctx context.Context, src SweepSource, cache PageCache, head []byte, room SweepRoom,
	uncached func([]uint32) []uint32) *Sweeper {
	return &Sweeper{
		ctx:      ctx,
		src:      src,
		cache:    cache,
		room:     room,
		tables:   findInodeTables(head),
		uncached: uncached,
		swept:    map[uint32]bool{},
		opened:   map[uint32]uint64{},
	}
}

// ReadAt fills p and reports true, if a sweep has just loaded those blocks.
func (s *Sweeper) ReadAt(p []byte, off int64) bool { return s.staging.readAt(p, off) }

// NoteWrite must be told of each write and discard, after the device has it and before the kernel hears so.
func (s *Sweeper) NoteWrite(off, n int64) { s.staging.noteWrite(off, n) }

// NoteMiss is told of each read of a file's data that nobody foresaw. evicted says that the block was believed to be cached.
// It does not wait.
func (s *Sweeper) NoteMiss(off int64, evicted bool) {
	chunk := uint32(off / blockSize / chunkBlocks)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.burst == nil || time.Since(s.lastMiss) > burstGap && !s.burst.outlastsAGap() {
		s.burst = &burst{allAfter: s.allAfterLocked()}
	}
	s.lastMiss = time.Now()
	b := s.burst
	if evicted {
		b.evictions.Add(1)
	}
	if b.demand == nil {
		b.early = append(b.early, chunk)
		if len(b.early) < min(burstMisses, b.allAfter) {
			return
		}
		s.beginLocked(b)
		if len(b.early) >= b.allAfter {
			b.demand.payForAll(chunk)
		}
	} else if !s.swept[chunk] { // A sweep cannot spare a miss in a chunk that it has been through.
		b.demand.miss(chunk)
	}
	s.chooseLocked(b, chunk)
}

// allAfterLocked returns how many misses pay for all of the own blocks. No number does once the room is full.
func (s *Sweeper) allAfterLocked() int {
	if s.isFullLocked() {
		return math.MaxInt
	}
	return s.src.OwnSweepAfter()
}

// NoteRequest is told of each request that the guest is given. The misses before it pay for nothing more, unless the actor is small.
// Otherwise a few requests in a row, each of which reads a few files, would pay for the whole disk.
func (s *Sweeper) NoteRequest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.burst
	if b == nil || b.isOfSmallActor() {
		return
	}
	b.early = nil
	if b.demand != nil {
		clear(b.demand.misses)
	}
}

// Begin sweeps all of the own blocks at once, if the source says that no miss need pay for them. It does not wait.
func (s *Sweeper) Begin() {
	if s.src.OwnSweepAfter() > 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.burst != nil && s.burst.demand != nil {
		return
	}
	s.burst = new(burst)
	s.lastMiss = time.Now()
	s.beginLocked(s.burst)
	s.burst.demand.payForAll(0)
	s.chooseLocked(s.burst, 0)
}

// chooseLocked begins to sweep what a burst's misses have paid for, around a chunk.
func (s *Sweeper) chooseLocked(b *burst, chunk uint32) {
	b.near = chunk
	limit := s.limitLocked()
	chunks, blocks := b.demand.choose(chunk, int(limit/blockSize))
	if len(chunks) == 0 {
		return
	}
	b.queue = sortedSet(append(b.queue, chunks...))
	b.queued += int64(blocks) * blockSize
	if b.workers == 0 && s.bytes+b.queued > limit && !b.isOfSmallActor() {
		// The guest has gone on to other files, so those that were swept before make way for them.
		// A small actor's few misses do not show that, and each of its requests would evict what the last had swept.
		b.workers = 1
		go s.makeWay(b)
	} else {
		s.hireLocked(b)
	}
}

// beginLocked readies a burst that has become long enough.
func (s *Sweeper) beginLocked(b *burst) {
	counts := s.src.OwnCounts(chunkBlocks)
	own := slices.Sorted(maps.Keys(counts))
	b.owners = sync.OnceValues(func() (owners, error) { return s.findOwners(own) })
	maps.DeleteFunc(counts, func(chunk uint32, _ int) bool { return s.swept[chunk] })
	b.demand = newDemand(counts, s.room.IsBusy())
	for _, chunk := range b.early {
		if counts[chunk] > 0 {
			b.demand.miss(chunk)
		}
	}
}

// findOwners reads the actor's own inodes in some chunks. A file that has blocks of the actor's own has such an inode too.
func (s *Sweeper) findOwners(chunks []uint32) (owners, error) {
	var tables []uint32
	for _, chunk := range chunks {
		tables = append(tables, s.blocksOf(chunk, true)...)
	}
	tables, err := s.src.WithoutTemplate(s.ctx, tables[:min(len(tables), maxOwned/inodesPerBlock)])
	if err != nil {
		return nil, err
	}
	return findOwners(s.ctx, s.src, s.tables, tables)
}

// blocksOf lists those of a chunk's blocks that are in inode tables, or else the others.
func (s *Sweeper) blocksOf(chunk uint32, inTables bool) (blocks []uint32) {
	for block := chunk * chunkBlocks; block < (chunk+1)*chunkBlocks; block++ {
		if _, isTable := s.tables.firstInode(block); isTable == inTables {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// limitLocked returns the most bytes that may be held.
func (s *Sweeper) limitLocked() int64 { return max(s.room.Limit(s.bytes), assured) }

// isFullLocked reports whether there is no room for another chunk.
func (s *Sweeper) isFullLocked() bool { return s.bytes+chunkBlocks*blockSize > s.limitLocked() }

func (s *Sweeper) hireLocked(b *burst) {
	for ; b.workers < min(sweepDepth, len(b.queue)); b.workers++ {
		go s.work(b)
	}
}

// makeWay evicts what has been swept, and then sweeps a burst's queue.
func (s *Sweeper) makeWay(b *burst) {
	s.evict()
	s.mu.Lock()
	defer s.mu.Unlock()
	b.workers--
	// What was evicted may be chosen again. The misses have been spent, or else a guest that reads at random would have each
	// region evict the last at once.
	counts := s.src.OwnCounts(chunkBlocks)
	for _, chunk := range b.queue {
		delete(counts, chunk)
	}
	b.demand = newDemand(counts, s.room.IsBusy())
	s.hireLocked(b)
}

// work sweeps a burst's chunks until none is left. An error does the guest no harm: a real read will meet it again.
func (s *Sweeper) work(b *burst) {
	for {
		chunk, ok := s.take(b)
		if !ok {
			return
		}
		plan := new(Plan)
		if owners, err := b.owners(); err == nil {
			plan = s.sweep(b, chunk, owners)
		}
		s.count(plan)
	}
}

// take returns a worker's next chunk, and counts the whole of it as held. If there is none, the worker must end.
func (s *Sweeper) take(b *burst) (chunk uint32, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.burst == b && len(b.queue) > 0 && s.isFullLocked() {
		s.burst = nil // The next one may choose these chunks again.
	}
	if len(b.queue) == 0 || s.burst != b {
		b.queue = nil
		b.queued = 0
		b.workers--
		return 0, false
	}
	i, _ := slices.BinarySearch(b.queue, b.near)
	i %= len(b.queue)
	chunk = b.queue[i]
	b.queued -= b.queued / int64(len(b.queue))
	b.queue = slices.Delete(b.queue, i, i+1)
	s.swept[chunk] = true
	s.bytes += chunkBlocks * blockSize
	s.room.Take(chunkBlocks * blockSize)
	return chunk, true
}

// sweep has the kernel read the files and folders of a chunk, and returns what it has asked for.
func (s *Sweeper) sweep(b *burst, chunk uint32, owners owners) *Plan {
	uncached := s.uncached
	if b.evictions.Load() >= burstMisses/2 {
		uncached = func(blocks []uint32) []uint32 { return blocks }
	}
	blocks, err := s.src.WithoutTemplate(s.ctx, uncached(s.blocksOf(chunk, false)))
	if err != nil || len(blocks) == 0 {
		return new(Plan)
	}
	endTurn := takeChunkTurn()
	defer endTurn()
	staged, done := s.staging.open(chunk * chunkBlocks)
	defer done()
	// As in NewPlan, the kernel is asked only for what the source has just produced.
	if s.src.Sweep(s.ctx, blocks, staged.put) != nil {
		return new(Plan)
	}
	plan := owners.plan(uncached(slices.Clone(blocks)), staged.contents) // The guest may have read some meanwhile.
	staged.offer(blocks, plan)
	if plan.read(s.cache.Device, s.cache.Folder) == nil { // It fails only if the volume is closed.
		staged.awaitReads()
	}
	return plan
}

// count replaces the bytes that take has counted with those of the chunk's plan.
func (s *Sweeper) count(plan *Plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes += int64(len(plan.metadata)+len(plan.data)-chunkBlocks) * blockSize
	s.read += int64(len(plan.metadata)+len(plan.data)) * blockSize
	for _, f := range plan.files {
		s.files = append(s.files, f.fileID)
		if bit := uint64(1) << (f.inode % 64); s.opened[f.inode/64]&bit == 0 {
			s.opened[f.inode/64] |= bit
			s.inodes++
			s.room.Take(inodeBytes)
		}
	}
}

// Stop ends the sweep in progress, if any, but for the chunks that are on their way. A new burst of misses may begin another.
func (s *Sweeper) Stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.burst = nil
}

// Bytes returns the most that the page cache holds of what has been swept, and what the kernel holds for those files' inodes.
// Drop frees only the former.
func (s *Sweeper) Bytes() (pages, inodes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes, s.inodes * inodeBytes
}

// Drop stops, and has the kernel evict what has been swept. The chunks that are on their way remain, and are still counted.
func (s *Sweeper) Drop() {
	s.Stop()
	s.evict()
}

func (s *Sweeper) evict() {
	s.mu.Lock()
	files := s.files
	read := s.read
	s.files = nil
	s.read = 0
	clear(s.swept)
	s.mu.Unlock()
	if read == 0 {
		return
	}
	for _, id := range files {
		if control(s.cache.Folder, id.drop) != nil { // It fails only if the volume is closed.
			break
		}
	}
	_ = Files{cache: s.cache}.Evict(nil) // This evicts the folders.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= read
}
