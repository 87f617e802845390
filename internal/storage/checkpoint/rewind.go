package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/ledger"
)

// undonePerSave bounds the request ids that a rewind holds in RAM, to about 20 MiB with their buckets.
const undonePerSave = 100_000

// SaveRewound is Save for a checkpoint that has the memory, files, answers and output of an earlier one, and none of the cut's.
// It copies no page. Each request id since then stays spent, and is marked as undone. It returns the seqs of those, in order.
//
// The new checkpoint may name packs that the image's parent had dropped.
//
// Preconditions: the earlier checkpoint was a head of the image's owner, or else what it began from. A pin keeps it until the commit.
func (c *Cut) SaveRewound(ctx context.Context, fence actor.Fence, to actor.Rewind) (Saved, []actor.Seq, error) {
	return c.saveInstead(ctx, fence, to, func(ctx context.Context, r *rewind) error {
		if err := r.undoLater(ctx); err != nil {
			return err
		}
		return r.save(ctx)
	})
}

// saveInstead has an image of another checkpoint take the place of the cut. fill changes that image, and saves it.
func (c *Cut) saveInstead(ctx context.Context, fence actor.Fence, to actor.Rewind,
	fill func(context.Context, *rewind) error) (Saved, []actor.Seq, error) {
	im := c.im
	im.saving.Lock()
	defer im.saving.Unlock()
	head, err := c.start()
	if err != nil {
		return Saved{}, nil, err
	}
	ctx, cancel := withLifetime(ctx, im.life)
	defer cancel()
	r := &rewind{cut: c, head: head, fence: fence, to: to}
	err = finalIfDamaged(r.run(ctx, fill))

	im.mu.Lock()
	defer im.mu.Unlock()
	im.orphans = slices.Concat(im.orphans, r.written)
	if err != nil {
		im.orphans = im.orphans[max(0, len(im.orphans)-maxOrphans):]
		im.foldLocked()
		return Saved{}, nil, fmt.Errorf("replace the checkpoint of %v: %w", head.owner, err)
	}
	c.saved = r.image.parent
	kept := setOf(c.saved.packs())
	dropped := setOf(slices.Concat(im.orphans, head.packs()))
	maps.DeleteFunc(dropped, func(id actor.PackID, _ bool) bool { return kept[id] || id.Owner != head.owner })
	c.dropped = slices.SortedFunc(maps.Keys(dropped), actor.PackID.Compare)
	slices.Sort(r.undone)
	return Saved{Root: c.saved.root, Dropped: slices.Clone(c.dropped)}, slices.Compact(r.undone), nil
}

// finalIfDamaged has the actor go on from its head, as after a crash, if a rewind has met damage. No later try would do better.
func finalIfDamaged(err error) error {
	if errors.Is(err, actor.ErrDamaged) {
		return fmt.Errorf("%w, and %w", err, actor.ErrChangesDamaged)
	}
	return err
}

// Requests returns, in order, the requests that the checkpoint of a rewind holds, and those earlier ones that it counts as undone.
// inPart has those of either kind that it was cut in the middle of. The preconditions are those of SaveRewound.
func (c *Cut) Requests(ctx context.Context, of actor.Rewind) (held, undone, inPart []actor.Seq, _ error) {
	c.im.mu.Lock()
	owner := c.im.parent.owner
	c.im.mu.Unlock()
	image, err := c.im.engine.Open(ctx, owner, of.Root)
	if err != nil {
		return nil, nil, nil, finalIfDamaged(err)
	}
	defer image.Close()
	err = image.parent.eachEntry(ctx, func(e actor.Entry) {
		if !e.Undone {
			held = append(held, e.Seq)
		} else if e.Reach != actor.NeverSent {
			undone = append(undone, e.Seq)
		}
		if e.Reach == actor.UndoneInPart || e.Reach == actor.InStream {
			inPart = append(inPart, e.Seq)
		}
	})
	slices.Sort(held)
	slices.Sort(undone)
	slices.Sort(inPart)
	return slices.Compact(held), slices.Compact(undone), slices.Compact(inPart), finalIfDamaged(err)
}

// A rewind adds the undone ids to an image of the earlier checkpoint, and saves that.
type rewind struct {
	cut   *Cut
	head  *storedCheckpoint
	fence actor.Fence
	to    actor.Rewind

	image   *Image
	inPart  map[actor.Seq]actor.Reach // inPart has the requests that the earlier checkpoint holds the start of.
	undone  []actor.Seq
	written []actor.PackID // written has every pack that may have been put.
}

func (r *rewind) run(ctx context.Context, fill func(context.Context, *rewind) error) (err error) {
	im := r.cut.im
	if r.image, err = im.engine.Open(ctx, r.head.owner, r.to.Root); err != nil {
		return err
	}
	defer r.image.Close()
	defer context.AfterFunc(ctx, r.image.Close)() // Nothing else ends the reads of a volume that fill mounts.
	if r.to.Build == "" && r.image.Build() != "" {
		if err := r.image.ForgetMemory(); err != nil {
			return err
		}
	}
	// The two images write under one fence and nonce, so they share one count of packs.
	r.image.next = im.next
	defer func() { im.next = r.image.next }()
	return fill(ctx, r)
}

// undoLater marks each request since the earlier checkpoint as undone.
func (r *rewind) undoLater(ctx context.Context) error {
	r.inPart = map[actor.Seq]actor.Reach{}
	err := r.image.parent.eachEntry(ctx, func(e actor.Entry) {
		if e.Reach == actor.UndoneInPart || e.Reach == actor.InStream {
			r.inPart[e.Seq] = e.Reach
		}
	})
	if err != nil {
		return err
	}
	for pages := range slices.Chunk(r.newerLedgerPages(), window) {
		entries, err := r.head.readEntries(ctx, pages)
		if err != nil {
			return err
		}
		if err := r.undo(ctx, slices.DeleteFunc(entries, func(e actor.Entry) bool { return e.Epoch <= r.to.Epoch })); err != nil {
			return err
		}
	}
	return r.undo(ctx, slices.Collect(maps.Values(r.cut.entries)))
}

// newerLedgerPages lists the pages of the head's buckets of ids. There are none if nothing was saved since the earlier checkpoint.
func (r *rewind) newerLedgerPages() []uint32 {
	if r.head.root == r.to.Root {
		return nil
	}
	return r.head.ledgerPages()
}

// ledgerPages lists the pages of the buckets of the owner's ids.
func (s *storedCheckpoint) ledgerPages() (pages []uint32) {
	if !s.hasIDs() {
		return nil
	}
	for _, n := range storedPages(s.index.Branches[index.Ledger]) {
		if n%ledger.BucketPages == 0 {
			pages = append(pages, pageRange(n, ledger.BucketPages)...)
		}
	}
	return pages
}

func (r *rewind) undo(ctx context.Context, entries []actor.Entry) error {
	for _, e := range entries {
		reach := r.inPart[e.Seq]
		if reach == actor.InStream { // Only the end of its response has come since.
			continue
		}
		e.Undone = true
		if reach == actor.UndoneInPart || e.Reach != actor.NeverSent {
			e.Reach = reach
		}
		r.image.Ledger.Add(e)
		r.undone = append(r.undone, e.Seq)
		if len(r.undone)%undonePerSave != 0 {
			continue
		}
		if err := r.save(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *rewind) save(ctx context.Context) error { return r.saveCut(ctx, r.image.Cut()) }

func (r *rewind) saveCut(ctx context.Context, cut *Cut) error {
	cut.Lent = r.cut.Lent
	cut.SetNonce(r.cut.nonce)
	_, err := cut.Save(ctx, r.fence)
	r.written = append(r.written, r.image.orphans...)
	if err == nil {
		cut.Committed()
	}
	return cmp.Or(err, context.Cause(r.image.life))
}

// eachEntry calls fn with each of the owner's request ids.
func (s *storedCheckpoint) eachEntry(ctx context.Context, fn func(actor.Entry)) error {
	for pages := range slices.Chunk(s.ledgerPages(), window) {
		entries, err := s.readEntries(ctx, pages)
		if err != nil {
			return err
		}
		for _, e := range entries {
			fn(e)
		}
	}
	return nil
}

// readEntries returns the request ids in the sorted pages, which are whole buckets.
func (s *storedCheckpoint) readEntries(ctx context.Context, pages []uint32) (entries []actor.Entry, _ error) {
	buckets := make([]byte, len(pages)*pageSize)
	err := s.readPages(ctx, index.Ledger, pages, forCopy, func(batch []page) error {
		for _, p := range batch {
			at, _ := slices.BinarySearch(pages, p.n)
			copy(buckets[at*pageSize:], p.data)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for bucket := range slices.Chunk(buckets, ledger.BucketSize) {
		some, err := ledger.Decode(bucket)
		if err != nil {
			return nil, err
		}
		entries = append(entries, some...)
	}
	return entries, nil
}

func setOf(packs []actor.PackID) map[actor.PackID]bool {
	set := make(map[actor.PackID]bool, len(packs))
	for _, id := range packs {
		set[id] = true
	}
	return set
}
