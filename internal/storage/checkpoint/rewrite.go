package checkpoint

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const (
	// A compaction is worth its writes once an actor's dead bytes are one part in worthCompacting of its live ones. It then empties
	// each pack that has one part in worthEmptying. Both leave room below the target of a tenth: see journal/cold-tier.md.
	worthCompacting = 16
	worthEmptying   = 32
	// A ledger of up to smallLedger pages counts as a part of the working set. That holds a few thousand ids.
	smallLedger = 64
	// The writer compresses so few pages on one processor.
	serialPages = 2 * pack.FramePages
)

// A Rewrite makes a checkpoint with the same contents as another, and without some of its packs. It needs no image,
// and shares no cache and no buffer with the node's engine, so no wake and no save waits for it.
type Rewrite struct {
	// Pace, if set, is called after each few megabytes of pages. It may sleep. Its error ends the rewrite.
	Pace func(context.Context) error

	from    *storedCheckpoint
	victims map[uint32]bool // victims has the serials of the packs to empty.
	edit    *index.Editor
	out     *writer
}

// Rewritten is the result of a Rewrite.
type Rewritten struct {
	Saved
	Sizes
}

// OpenRewrite reads the manifest of a checkpoint that its owner has saved. cold is as in Config.
func OpenRewrite(ctx context.Context, st, cold store.Store, key *Key, root actor.Root) (*Rewrite, error) {
	reader := uncachedReader(st, key)
	reader.Cold = cold
	from, err := readCheckpoint(ctx, reader, root.Pack.Owner, root)
	if err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	return &Rewrite{from: from}, nil
}

// OwnPacks lists the packs of the checkpoint's owner.
func (r *Rewrite) OwnPacks() []actor.PackID {
	return slices.DeleteFunc(r.from.packs(), func(id actor.PackID) bool { return id.Owner != r.from.owner })
}

// Live returns the stored bytes of the pages and leaves that the checkpoint uses in those packs.
func (r *Rewrite) Live() int64 {
	_, live := totals(r.rowsOf(r.OwnPacks()), nil)
	return live
}

func (r *Rewrite) rowsOf(packs []actor.PackID) []index.Pack {
	wanted := map[actor.PackID]bool{}
	for _, id := range packs {
		wanted[id] = true
	}
	return slices.DeleteFunc(slices.Clone(r.from.index.Packs), func(p index.Pack) bool { return !wanted[p.ID] })
}

// Choose picks the packs to empty among free, which are those of OwnPacks that nobody else keeps.
// It reports false if the checkpoint reaches the stage without a rewrite, as far as those packs go.
func (r *Rewrite) Choose(free []actor.PackID, to actor.CoolingStage) bool {
	r.victims = map[uint32]bool{}
	var freed int64
	for _, p := range r.rowsOf(free) {
		dead := p.Size - p.Live
		if p.ID == r.from.root.Pack {
			dead -= int64(r.from.root.Length) + pack.Overhead
		}
		if to == actor.InBucket || !p.ID.IsCold() && dead > p.Live/worthEmptying {
			r.victims[p.Serial] = true
			freed += dead
		}
	}
	if to == actor.InBucket {
		return slices.ContainsFunc(free, func(id actor.PackID) bool { return !id.IsCold() })
	}
	return freed > r.Live()/worthCompacting
}

// Run writes the new packs, under names that count up from first. After an error some of them may exist.
//
// Preconditions: Choose has reported true, and Run has not been called before.
func (r *Rewrite) Run(ctx context.Context, first actor.PackID) (Rewritten, error) {
	ctx, abort := context.WithCancelCause(iopriority.With(ctx, iopriority.Background))
	defer abort(nil)
	apart := &Engine{
		reader:     r.from.reader,
		near:       func(actor.PackID) bool { return false },
		largePacks: make(chan struct{}, minLargePacks),
	}
	r.edit = r.from.index.Edit()
	r.out = newWriter(ctx, apart, r.edit, &first)
	defer r.out.close()
	done, err := r.write()
	if err != nil {
		abort(err)
		_ = r.out.uploads.Wait() // If an upload failed first, err is already that failure.
		return Rewritten{}, err
	}
	return done, r.out.uploads.Wait()
}

// write copies the pages, the likeliest to be used last, and then writes the leaves and the manifest.
func (r *Rewrite) write() (Rewritten, error) {
	if err := r.from.readLeaves(r.out.ctx, slices.Concat(r.from.index.Branches[:]...)); err != nil {
		return Rewritten{}, fmt.Errorf("read the index: %w", err)
	}
	var unused, remembered, working [index.Spaces][]uint32
	for space := range index.Spaces {
		unused[space], remembered[space], working[space] = r.byUse(space, r.pagesToCopy(space))
		for _, b := range r.from.index.Branches[space] {
			if r.victims[b.Place.Serial] {
				r.edit.Rewrite(space, b.Group)
			}
		}
	}
	for _, pages := range [][index.Spaces][]uint32{unused, remembered} {
		if err := r.copy(pages); err != nil {
			return Rewritten{}, err
		}
	}
	child := *r.from
	r.out.begin()
	if r.out.open.ID().IsCold() {
		child.wakeFrom = position{r.out.serial, uint32(r.out.open.Len() - pack.Overhead)}
	}
	if err := r.copy(working); err != nil {
		return Rewritten{}, err
	}

	var dropped []actor.PackID
	child.index, dropped = r.edit.Finish(r.out.writeLeaves())
	if err := r.out.addManifest(&child.manifest); err != nil {
		return Rewritten{}, err
	}
	r.out.seal()
	child.root = r.out.root
	child.countManifest()
	dropped = slices.DeleteFunc(dropped, func(id actor.PackID) bool { return id.Owner != child.owner })
	return Rewritten{Saved{Root: child.root, Dropped: dropped}, child.sizes()}, nil
}

// pagesToCopy returns a space's pages that lie in the victims. It leaves out a patch whose base is copied, since the two become one page.
func (r *Rewrite) pagesToCopy(space index.Space) []uint32 {
	inVictim := func(space index.Space, n uint32) bool {
		loc, _ := r.from.index.Get(space, n)
		return !loc.IsZero() && r.victims[loc.Serial]
	}
	return slices.DeleteFunc(storedPages(r.from.index.Branches[space]), func(n uint32) bool {
		return !inVictim(space, n) || space == index.Patches && inVictim(index.Memory, n)
	})
}

// byUse divides sorted pages into the working set, those that some other remembered wake has used, and the rest.
func (r *Rewrite) byUse(space index.Space, pages []uint32) (unused, remembered, working []uint32) {
	switch {
	case space == index.Kernel, space == index.Ledger && len(pages) <= smallLedger:
		return nil, nil, pages
	case !slices.Contains(pagedSpaces, space):
		return pages, nil, nil
	}
	history := r.from.used[usedWith(space)]
	recent := slices.Concat(workset.NewTracker(history).Recent()...)
	slices.Sort(recent)
	others := without(without(pages, history.Predict()), history.First)
	unused = without(others, recent)
	return unused, without(others, unused), without(pages, others)
}

// copy stores the sorted pages of each space again. It fails unless it can read them all.
func (r *Rewrite) copy(pages [index.Spaces][]uint32) error {
	for space := range index.Spaces {
		for part := range slices.Chunk(pages[space], window) {
			if err := r.copyWindow(space, part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Rewrite) copyWindow(space index.Space, pages []uint32) error {
	var mu sync.Mutex
	got := make(map[uint32][]byte, len(pages))
	err := r.from.readForGuest(r.out.ctx, space, pages, func(batch []page) error {
		mu.Lock()
		defer mu.Unlock()
		for _, p := range batch {
			got[p.n] = bytes.Clone(p.data)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(got) != len(pages) {
		return fmt.Errorf("read %v: %d of %d pages came", space, len(got), len(pages))
	}
	if space == index.Memory {
		r.out.clear(index.Patches, pages)
	}
	for some := range slices.Chunk(pages, serialPages) {
		if err := r.out.write(space, some, func(n uint32) ([]byte, error) { return got[n], nil }); err != nil {
			return err
		}
	}
	if r.Pace == nil {
		return nil
	}
	return r.Pace(r.out.ctx)
}
