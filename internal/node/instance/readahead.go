package instance

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

const (
	// maxPredicted bounds the blocks that one call of guess reads. The benchmark's workspaces use 150 to 470 MiB
	// of files, most of which are the template's, and the likeliest blocks come first.
	maxPredicted = 256 << 20 / actor.PageSize
	// guessBatch is how many blocks are given to the kernel at a time. They must stay in
	// the engine's cache until it has read them, and the guest's own reads wait behind them.
	guessBatch = 4 << 20 / actor.PageSize
	// guessDepth is how many batches are in flight, so that the store is read while the kernel reads.
	guessDepth = 3
)

// fileReader brings the files that a guest is likely to read into the host's page cache. The kernel charges those pages to the node.
// Errors in reading ahead do the guest no harm: a real read will meet them again.
type fileReader struct {
	disk *checkpoint.Space
	size int64
	// mount waits for the volume.
	mount func() (*volume.Volume, error)
	// ctx is for the reads that no caller waits for. It never ends: those reads fail when the image is closed.
	ctx context.Context

	// mu guards the fields below, which describe what has been read ahead since the last drop.
	mu            sync.Mutex
	plans         []*readahead.Plan // plans are those that have been given to the kernel.
	asked         pageset.Set       // asked has the blocks that guess has read.
	usual         readahead.Blocks  // usual has the blocks that startUsual was given.
	usualMetadata []uint32          // usualMetadata has the metadata blocks that startUsual chose to read.
	dropped       int64             // dropped is disk.Guessed as of the last drop.
}

func newFileReader(ctx context.Context, disk *checkpoint.Space, size int64, mount func() (*volume.Volume, error)) *fileReader {
	return &fileReader{disk: disk, size: size, mount: mount, ctx: context.WithoutCancel(ctx)}
}

// startUsual starts to read what the guest has read in every recent awake period, and then perhaps all of a small actor's own files.
func (r *fileReader) startUsual() {
	blocks := readahead.Blocks{Constant: r.disk.Constant(), Latest: r.disk.Latest()}
	r.mu.Lock()
	r.usual = blocks
	r.mu.Unlock()
	go func() {
		if plan, err := readahead.NewPlan(iopriority.With(r.ctx, iopriority.Prefetch), r.disk, r.size, blocks); err == nil {
			r.mu.Lock()
			r.usualMetadata = plan.Metadata()
			r.mu.Unlock()
			_ = r.read(plan)
		}
		if v, err := r.mount(); err == nil {
			v.BeginSweep()
		}
	}()
}

func (r *fileReader) read(plan *readahead.Plan) error {
	v, err := r.mount()
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.plans = append(r.plans, plan)
	r.mu.Unlock()
	return v.ReadAhead(plan)
}

// predictedDisk tells a fileReader of each read.
type predictedDisk struct {
	*checkpoint.Space
	files *fileReader
}

func (d predictedDisk) ReadAt(p []byte, off int64) error {
	d.files.noteRead(uint32(off/actor.PageSize), len(p)/actor.PageSize)
	return d.Space.ReadAt(p, off)
}

// noteRead reads the rest of the earlier awake periods that this one is like,
// once the guest's reads have shown which those are.
func (r *fileReader) noteRead(block uint32, count int) {
	if r.expected(block) {
		return
	}
	if blocks := r.disk.Miss(block, count); len(blocks) > 0 {
		ctx := iopriority.With(r.ctx, iopriority.Prefetch)
		go func() { _ = r.guess(ctx, append(r.disk.Recent(), blocks), [][]uint32{blocks}) }()
	}
}

// expected reports whether a read of a block may be our own, which says nothing about the guest.
func (r *fileReader) expected(block uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, constant := slices.BinarySearch(r.usual.Constant, block)
	_, metadata := slices.BinarySearch(r.usualMetadata, block)
	return constant || metadata || r.asked.Has(block)
}

// fill reads the blocks that the guest has used in this awake period and in recent ones, at the priority of ctx.
// They do not count as used. It returns when the node has them all, and the kernel has begun to read the last.
func (r *fileReader) fill(ctx context.Context) error {
	recent := r.disk.Recent()
	return r.guess(ctx, recent, recent)
}

// guess reads the wanted lists of blocks in order. It looks for their inodes among the known blocks.
func (r *fileReader) guess(ctx context.Context, known, wanted [][]uint32) error {
	wanted = r.unasked(wanted)
	if len(wanted) == 0 {
		return nil
	}
	all := slices.Concat(known...)
	slices.Sort(all)
	all = slices.Compact(all)
	layout, err := readahead.NewLayout(ctx, r.disk, r.size, all)
	if err != nil {
		return err
	}
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(guessDepth)
	for _, blocks := range wanted {
		for batch := range slices.Chunk(blocks, guessBatch) {
			batches.Go(func() error { return r.guessBatch(ctx, layout, batch) })
		}
	}
	return batches.Wait()
}

func (r *fileReader) guessBatch(ctx context.Context, layout *readahead.Layout, blocks []uint32) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	plan, err := layout.Plan(ctx, blocks)
	if err != nil {
		return err
	}
	r.disk.Guess(blocks)
	r.mu.Lock()
	for _, block := range blocks {
		r.asked.Add(block)
	}
	r.mu.Unlock()
	return r.read(plan)
}

// unasked returns those of the first maxPredicted blocks of some lists that have not been asked for. It returns no empty list.
func (r *fileReader) unasked(lists [][]uint32) (rest [][]uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	room := maxPredicted
	for _, blocks := range lists {
		blocks = blocks[:min(len(blocks), room)]
		room -= len(blocks)
		blocks = slices.DeleteFunc(slices.Clone(blocks), r.asked.Has)
		if len(blocks) > 0 {
			rest = append(rest, blocks)
		}
	}
	return rest
}

// resident returns about how many bytes of the page cache have been read ahead.
func (r *fileReader) resident() int64 {
	v, err := r.mount()
	if err != nil {
		return 0
	}
	neighbours := v.NeighboursCached()
	swept, _ := v.Swept()
	r.mu.Lock()
	defer r.mu.Unlock()
	return neighbours + swept + r.usual.Size() + (r.disk.Guessed()-r.dropped)*actor.PageSize
}

// unfilled returns about how many more bytes a fill would read.
func (r *fileReader) unfilled() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return int64(max(0, min(r.disk.Recalled(), maxPredicted)-r.asked.Len())) * actor.PageSize
}

// drop evicts what has been read ahead. The next fill reads it all again.
func (r *fileReader) drop() {
	v, err := r.mount()
	if err != nil {
		return
	}
	r.mu.Lock()
	plans := r.plans
	r.plans = nil
	r.asked = pageset.Set{}
	r.usual = readahead.Blocks{}
	r.usualMetadata = nil
	r.dropped = r.disk.Guessed()
	r.mu.Unlock()
	for _, plan := range plans {
		_ = v.DropReadAhead(plan) // This fails only if the volume is closed.
	}
}
