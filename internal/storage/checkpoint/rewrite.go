package checkpoint

import (
	"bytes"
	"context"
	"fmt"
	"maps"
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

// A Rewrite makes checkpoints with the same contents as an actor's head and fallbacks, and without some of their packs. It needs
// no image, and shares no cache and no buffer with the node's engine, so no wake and no save waits for it.
type Rewrite struct {
	// Pace, if set, is called after each few megabytes of pages. It may sleep. Its error ends the rewrite.
	Pace func(context.Context) error
	// Tier tells Choose which packs are in the bucket already.
	Tier actor.ColdPlace

	fallbacks []actor.Root
	from      []*storedCheckpoint // from has the head, and then those of the fallbacks that its owner has saved.
	// own has each of the owner's packs, with its row in the newest of the checkpoints that name it.
	own     map[actor.PackID]index.Pack
	victims map[actor.PackID]bool // victims has the packs to empty.
}

// Rewritten is the result of a Rewrite. Its Root and its Sizes are the head's.
type Rewritten struct {
	Saved
	Sizes
	Fallbacks []actor.Root // Fallbacks is in the order in which OpenRewrite got them.
	// ColdUpTo has, for each of those, the size of the owner's cold packs that it or a newer checkpoint names.
	ColdUpTo []int64
	// Freed is by how many bytes the owner's packs shrink. It may be negative, if checkpoints had patched one page in different ways.
	Freed int64
}

// OpenRewrite reads the manifests of a head that its owner has saved, and of its fallbacks, the newest first. cold is as in Config.
func OpenRewrite(ctx context.Context, st, cold store.Store, key *Key, head actor.Root, fallbacks ...actor.Root) (*Rewrite, error) {
	reader := uncachedReader(st, key)
	reader.Cold = cold
	owner := head.Pack.Owner
	r := &Rewrite{fallbacks: fallbacks, own: map[actor.PackID]index.Pack{}}
	for _, root := range append([]actor.Root{head}, fallbacks...) {
		if root.Pack.Owner != owner {
			continue
		}
		from, err := readCheckpoint(ctx, reader, owner, root)
		if err != nil {
			return nil, fmt.Errorf("read the manifest: %w", err)
		}
		r.from = append(r.from, from)
		for _, p := range from.index.Packs {
			if _, known := r.own[p.ID]; !known && p.ID.Owner == owner {
				r.own[p.ID] = p
			}
		}
	}
	return r, nil
}

// OwnPacks lists the packs of the checkpoints' owner.
func (r *Rewrite) OwnPacks() []actor.PackID {
	return slices.SortedFunc(maps.Keys(r.own), actor.PackID.Compare)
}

// Live returns the stored bytes of the pages and leaves that the checkpoints use in those packs.
func (r *Rewrite) Live() int64 {
	_, live := totals(slices.Collect(maps.Values(r.own)), nil)
	return live
}

// Choose picks the packs to empty among free, which are those of OwnPacks that nobody else keeps.
// It reports false if the checkpoints reach the stage without a rewrite, as far as those packs go.
func (r *Rewrite) Choose(free []actor.PackID, to actor.CoolingStage) bool {
	r.victims = map[actor.PackID]bool{}
	var freed int64
	for _, id := range free {
		p := r.own[id]
		dead := p.Size - p.Live
		for _, from := range r.from {
			if id == from.root.Pack {
				dead -= int64(from.root.Length) + pack.Overhead
			}
		}
		if to == actor.InBucket || !id.IsCold() && dead > p.Live/worthEmptying {
			r.victims[id] = true
			freed += dead
		}
	}
	if to == actor.InBucket {
		return slices.ContainsFunc(free, func(id actor.PackID) bool { return !r.Tier.Takes(id) })
	}
	return freed > r.Live()/worthCompacting
}

// Run writes the new packs, under names that count up from first. After an error some of them may exist.
//
// Preconditions: Choose or ChooseDirtiest has reported true, and Run has not been called before.
func (r *Rewrite) Run(ctx context.Context, first actor.PackID) (Rewritten, error) {
	if reader := r.from[0].reader; reader.Cold != nil {
		reader.Cold = newBulkReader(reader.Cold)
	}
	done := Rewritten{Fallbacks: slices.Clone(r.fallbacks), ColdUpTo: make([]int64, len(r.fallbacks))}
	cold, kept := actor.PackSizes{}, actor.PackSizes{}
	dropped := maps.Clone(r.own)
	var newer *rewriting
	for _, from := range r.from {
		one := &rewriting{Rewrite: r, from: from, newer: newer}
		if err := one.run(ctx, &first); err != nil {
			return Rewritten{}, err
		}
		for _, p := range one.child.index.Packs {
			if p.ID.Owner != from.owner {
				continue
			}
			kept[p.ID] = max(kept[p.ID], p.Size)
			if p.ID.IsCold() {
				cold[p.ID] = p.Size
			}
		}
		if newer == nil {
			done.Root, done.Sizes = one.child.root, one.child.sizes()
		} else {
			i := slices.Index(r.fallbacks, from.root)
			done.Fallbacks[i], done.ColdUpTo[i] = one.child.root, cold.Total()
		}
		for _, id := range one.child.packs() {
			delete(dropped, id)
		}
		newer = one
	}
	before, _ := totals(slices.Collect(maps.Values(r.own)), nil)
	done.Freed = before - kept.Total()
	done.Dropped = slices.SortedFunc(maps.Keys(dropped), actor.PackID.Compare)
	return done, nil
}

// A rewriting is the part of a Rewrite that makes one checkpoint.
type rewriting struct {
	*Rewrite
	from  *storedCheckpoint
	newer *rewriting // newer is that of the next newer checkpoint, which has been written. It is nil for the head.
	edit  *index.Editor
	out   *writer
	child *storedCheckpoint // child is the result.
}

func (r *rewriting) run(ctx context.Context, next *actor.PackID) error {
	ctx, abort := context.WithCancelCause(iopriority.With(ctx, iopriority.Background))
	defer abort(nil)
	apart := &Engine{
		reader:     r.from.reader,
		near:       func(actor.PackID) bool { return false },
		largePacks: make(chan struct{}, minLargePacks),
	}
	r.edit = r.from.index.Edit()
	r.out = newWriter(ctx, apart, r.edit, next)
	defer r.out.close()
	if err := r.write(); err != nil {
		abort(err)
		_ = r.out.uploads.Wait() // If an upload failed first, err is already that failure.
		return err
	}
	return r.out.uploads.Wait()
}

// inVictim reports whether a frame lies in a pack that is to be emptied.
func (r *rewriting) inVictim(place index.Place) bool {
	ref, _ := r.from.index.Ref(place) // A place in no pack is in no victim.
	return r.victims[ref.Pack]
}

// write copies the pages, the likeliest to be used last, and then writes the leaves and the manifest.
func (r *rewriting) write() error {
	if err := r.from.readLeaves(r.out.ctx, slices.Concat(r.from.index.Branches[:]...)); err != nil {
		return fmt.Errorf("read the index: %w", err)
	}
	var unused, remembered, working [index.Spaces][]uint32
	for space := range index.Spaces {
		pages, err := r.shareWithNewer(space, r.pagesToCopy(space))
		if err != nil {
			return err
		}
		unused[space], remembered[space], working[space] = r.byUse(space, pages)
		for _, b := range r.from.index.Branches[space] {
			if r.inVictim(b.Place) {
				r.edit.Rewrite(space, b.Group)
			}
		}
	}
	for _, pages := range [][index.Spaces][]uint32{unused, remembered} {
		if err := r.copy(pages); err != nil {
			return err
		}
	}
	child := *r.from
	r.out.begin()
	if r.out.open.ID().IsCold() {
		child.wakeFrom = position{r.out.serial, uint32(r.out.open.Len() - pack.Overhead)}
	}
	if err := r.copy(working); err != nil {
		return err
	}

	child.index, _ = r.edit.Finish(r.out.writeLeaves())
	if err := r.out.addManifest(&child.manifest); err != nil {
		return err
	}
	r.out.seal()
	child.root = r.out.root
	child.countManifest()
	r.child = &child
	return nil
}

// pagesToCopy returns a space's pages that lie in the victims. It leaves out a patch whose base is copied, since the two become one page.
func (r *rewriting) pagesToCopy(space index.Space) []uint32 {
	inVictim := func(space index.Space, n uint32) bool {
		loc, _ := r.from.index.Get(space, n)
		return !loc.IsZero() && r.inVictim(loc.Place)
	}
	return slices.DeleteFunc(storedPages(r.from.index.Branches[space]), func(n uint32) bool {
		return !inVictim(space, n) || space == index.Patches && inVictim(index.Memory, n)
	})
}

// byUse divides sorted pages into the working set, those that some other remembered wake has used, and the rest.
func (r *rewriting) byUse(space index.Space, pages []uint32) (unused, remembered, working []uint32) {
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
func (r *rewriting) copy(pages [index.Spaces][]uint32) error {
	for space := range index.Spaces {
		for part := range slices.Chunk(pages[space], window) {
			if err := r.copyWindow(space, part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *rewriting) copyWindow(space index.Space, pages []uint32) error {
	got, err := r.read(r.from, space, pages)
	if err != nil {
		return err
	}
	if space == index.Memory {
		r.out.clear(index.Patches, pages)
	}
	for some := range slices.Chunk(pages, serialPages) {
		if err := r.out.write(space, some, func(n uint32) ([]byte, error) { return got[n], nil }); err != nil {
			return err
		}
	}
	return r.pace()
}

func (r *rewriting) pace() error {
	if r.Pace == nil {
		return nil
	}
	return r.Pace(r.out.ctx)
}

// read returns sorted pages as the guest would see them. It fails unless it can read them all.
func (r *rewriting) read(from *storedCheckpoint, space index.Space, pages []uint32) (map[uint32][]byte, error) {
	var mu sync.Mutex
	got := make(map[uint32][]byte, len(pages))
	err := from.readForGuest(r.out.ctx, space, pages, false, func(batch []page) error {
		mu.Lock()
		defer mu.Unlock()
		for _, p := range batch {
			got[p.n] = bytes.Clone(p.data)
		}
		return nil
	})
	if err == nil && len(got) != len(pages) {
		err = fmt.Errorf("read %v: %d of %d pages came", space, len(got), len(pages))
	}
	return got, err
}
