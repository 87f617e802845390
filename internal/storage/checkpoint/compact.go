package checkpoint

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// Compaction copies pages that have not changed into a save's packs, for two purposes.
// Layout puts the pages that a wake reads next to each other, so that the wake takes few requests.
// Cleaning empties packs that are mostly dead, so that they can be deleted.
//
// Neither touches a template's packs. What cannot be read is left where it is, which fails only a save that needs a loan.
// journal/compaction.md and journal/edit-bytes.md have the measurements behind the sizes here. The timeouts are judgements.
const (
	// A request that brings fewer useful bytes of pages than smallRead, or of leaves than smallLeafRead, is worth
	// avoiding.
	smallRead     = 512 << 10
	smallLeafRead = 32 << 10
	// A wake may make spareReads such requests for the pages of each space. They run at once, and cost less than copying does.
	spareReads = 12
	// Layout helps only a wake from packs. So an image that stays open attends to it at its first save, and then at one in layoutEvery.
	layoutEvery = 8
	// The packs of the last recentSaves saves are not merged, and sparePacks more are allowed than the live bytes need.
	recentSaves = 4
	sparePacks  = 4
	// One save spends up to cleanBatch of credit on cleaning. That leaves room for the index in its last pack.
	cleanBatch = 2*pack.Size - pack.Size/8
	// A sweep earns one byte of credit for each sweptPerCopied. That holds its dead pages near a fifth: see journal/aging.md.
	sweptPerCopied = 256
	// maxCredit bounds the credit that can be saved up for each purpose.
	maxCredit = 3 * pack.Size
	// copyReadTimeout bounds the wait for one batch of pages to copy.
	copyReadTimeout = time.Second
	// compactionTimeout bounds all the reading that one save does for compaction.
	compactionTimeout = 10 * time.Second
	// loanReadTimeout takes the place of both for a save that fails unless it copies, because only that earns it a loan.
	loanReadTimeout = 2 * time.Minute
)

// credit is how many bytes compaction may copy, for layout and for cleaning. The manifest carries it from save to save.
type credit struct{ layout, clean int64 }

// allowance is what a save may store beyond the pages that changed. The aim is
// 1.5 times what the guest meant to change, plus 1 MiB, and a real guest's
// interpreter and file system dirty a fifth more than it meant to.
func allowance(changed int64) int64 { return changed*3/10 + 640<<10 }

// earn adds to the credit whatever part of its allowance a save did not use. Two thirds go to cleaning, and the rest to
// layout. overhead is the bytes that the save stored which were neither the guest's changes nor copies.
func (c *credit) earn(changed, overhead int64) {
	income := max(allowance(changed)-overhead, changed/5+128<<10)
	clean := min(income*2/3, maxCredit-c.clean)
	layout := min(income-clean, maxCredit-c.layout)
	c.layout += layout
	c.clean = min(c.clean+income-layout, maxCredit)
}

// earnForSweep adds to the credit for cleaning what a wake earns by sweeping so many bytes.
func (c *credit) earnForSweep(bytes int64) { c.clean = min(c.clean+bytes/sweptPerCopied, maxCredit) }

// A compaction is the part of a save that copies unchanged pages.
type compaction struct {
	*save
	deadline    time.Time     // deadline is when compaction stops reading.
	readTimeout time.Duration // readTimeout bounds each read.
	// isSwept is set if each wake sweeps all of memory. Its layout is then of no use, but each dead page in its packs is read.
	isSwept bool
}

// limitReads gives each read and all of them together a time. They get at most half of the time that the save has left.
func (c *compaction) limitReads(each, all time.Duration) {
	if deadline, ok := c.ctx.Deadline(); ok {
		all = min(all, time.Until(deadline)/2)
	}
	c.deadline = time.Now().Add(all)
	c.readTimeout = each
}

// compact improves the layout and then cleans.
func (s *save) compact() error {
	c := compaction{save: s}
	c.limitReads(copyReadTimeout, compactionTimeout)
	if room, tight := c.tightRoom(); tight {
		return c.cleanTightly(room)
	}
	c.isSwept = s.im.Memory.IsAlwaysSwept()
	c.gatherLeaves()
	layoutIsDue := s.im.compactions%layoutEvery == 0
	s.im.compactions++
	if layoutIsDue && c.isSwept {
		c.child.credit.earnForSweep(int64(c.parent.index.Count(index.Memory)) * pageSize)
	}
	if layoutIsDue {
		for _, space := range pagedSpaces {
			if c.isSwept && usedWith(space) == index.Memory {
				continue
			}
			if err := c.gather(space); err != nil {
				return err
			}
		}
	}
	return c.clean()
}

// try runs a read that the save can do without, at background priority. It only logs a failure.
func (c *compaction) try(read func(context.Context) error) {
	timeout := min(c.readTimeout, time.Until(c.deadline))
	if timeout <= 0 {
		return
	}
	ctx, cancel := context.WithTimeout(iopriority.With(c.ctx, iopriority.Background), timeout)
	defer cancel()
	err := read(ctx)
	if err != nil && c.ctx.Err() == nil {
		c.im.engine.log.Warn("compaction left behind what it could not read", "owner", c.parent.owner, "error", err)
	}
	if err != nil && !isPermanent(err) {
		c.deadline = time.Now() // The store is in trouble, so compaction adds no more load to it.
	}
}

// gatherLeaves rewrites the hot leaves of any pack that holds only a few of them, so that a wake need not read that
// pack.
func (c *compaction) gatherLeaves() {
	predicted := [guestSpaces][]uint32{c.child.used[index.Memory].Predict(), c.child.used[index.Disk].Predict()}
	hot := c.parent.hotLeaves(predicted)
	inPack := map[uint32]int{}
	for space := range index.Spaces {
		hot[space] = slices.DeleteFunc(slices.Clone(hot[space]), func(b *index.Branch) bool {
			return b.Leaf() == nil || c.edit.Rewrites(space, b.Group) || !c.parent.own(b.Place)
		})
		for _, b := range hot[space] {
			inPack[b.Place.Serial] += int(b.Place.Length)
		}
	}
	for space := range index.Spaces {
		for _, b := range hot[space] {
			if inPack[b.Place.Serial] < smallLeafRead {
				c.edit.Rewrite(space, b.Group)
			}
		}
	}
}

// hotPages returns, sorted, the pages of a space that nearly every wake reads. A page of memory that has been patched
// again is one of them: a guest that stays in RAM has no working set to say so, and its base would never move.
func (c *compaction) hotPages(space index.Space) []uint32 {
	pages := c.child.used[usedWith(space)].Stable()
	if space != index.Memory {
		return pages
	}
	written, _ := c.changes.pages[space].Changes()
	for _, n := range written {
		if c.parent.index.Has(index.Patches, n) {
			pages = append(pages, n)
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages)
}

// gather plans the next wake's reads of a space, and copies the pages of the reads that would bring the fewest useful
// bytes.
func (c *compaction) gather(space index.Space) error {
	pages := slices.DeleteFunc(c.hotPages(space), func(n uint32) bool { return c.edit.Changed(space, n) })
	wants, frames, err := c.parent.locate(space, pages)
	if err != nil {
		return nil // Layout is optional, so a damaged index does not fail the save here.
	}
	wants = slices.DeleteFunc(wants, func(w fetch.Want) bool { return !c.parent.movable(w.Pack) })
	type read struct {
		useful int64
		pages  []uint32
	}
	var poor []read
	for _, span := range fetch.Neighbours(wants) {
		var r read
		for _, w := range span {
			f := frames[w.Tag]
			r.useful += f.loc.Weight() * int64(len(f.pages))
			r.pages = append(r.pages, f.pages...)
		}
		_, length := span.Bounds()
		mostlyWaste := r.useful < int64(length)/2
		small := r.useful < smallRead && len(r.pages)*pageSize < 2*smallRead
		if mostlyWaste || small {
			poor = append(poor, r)
		}
	}
	if len(poor) <= spareReads {
		return nil
	}
	slices.SortStableFunc(poor, func(a, b read) int { return cmp.Compare(a.useful, b.useful) })
	pages = nil
	// The credit may be large, but no single save should be.
	room := min(c.child.credit.layout, pack.Size, allowance(c.changed))
	for _, r := range poor {
		room -= r.useful
		if room < 0 {
			break
		}
		c.child.credit.layout -= r.useful
		pages = append(pages, r.pages...)
	}
	slices.Sort(pages)
	return c.copyPages(space, pages)
}

// clean copies all the live pages and leaves out of the packs that overLimit, toFreeRoom, toMerge or toSpeedSweeps picks.
func (c *compaction) clean() error {
	old, added := c.edit.Packs()
	old = c.worthCopying(old)
	// Inherited packs are pinned, so copying them frees nothing. Only toMerge, which spends credit, considers them.
	own := slices.DeleteFunc(slices.Clone(old), func(p index.Pack) bool { return p.ID.Owner != c.parent.owner })
	victims, cost := overLimit(own, added)
	if len(victims) == 0 {
		victims, cost = c.toFreeRoom(own, added)
	}
	if len(victims) == 0 {
		victims, cost = toMerge(old, c.child.credit.clean)
		if c.isSwept {
			victims, cost = toSpeedSweeps(own, victims, cost, c.child.credit.clean)
		}
	}
	if len(victims) == 0 {
		return nil
	}
	c.child.credit.clean = max(c.child.credit.clean-cost, 0)
	return c.evacuate(victims, cost)
}

// worthCopying returns the packs that have live pages, which compaction may move.
func (c *compaction) worthCopying(packs []index.Pack) []index.Pack {
	return slices.DeleteFunc(slices.Clone(packs), func(p index.Pack) bool { return !c.parent.movable(p.ID) || p.Live == 0 })
}

// evacuate copies what is live in the packs with the given serials, which is cost bytes in all.
func (c *compaction) evacuate(victims map[uint32]bool, cost int64) error {
	var filter index.Filter
	for serial := range victims {
		filter.Add(serial)
	}
	var suspects [index.Spaces][]*index.Branch
	for space := range index.Spaces {
		for _, b := range c.parent.index.Branches[space] {
			if b.Packs&filter != 0 || victims[b.Place.Serial] {
				suspects[space] = append(suspects[space], b)
			}
		}
	}
	c.try(func(ctx context.Context) error { return c.parent.readLeaves(ctx, slices.Concat(suspects[:]...)) })
	if cost >= pack.Size/2 {
		// Pages that have lived this long will outlive the fresh ones, so they get packs of their own.
		c.out.seal()
	}
	for space := range index.Spaces {
		var pages []uint32
		for _, b := range suspects[space] {
			if b.Leaf() == nil {
				continue
			}
			if victims[b.Place.Serial] {
				c.edit.Rewrite(space, b.Group)
			}
			for i := range b.Leaf().In(func(serial uint32) bool { return victims[serial] }) {
				if n := b.Group*pageset.Group + i; !c.edit.Changed(space, n) {
					pages = append(pages, n)
				}
			}
		}
		cold := pages
		if space < guestSpaces {
			cold = without(pages, c.child.used[space].Stable())
		}
		for _, pages := range [][]uint32{without(pages, cold), cold} {
			if err := c.copyPages(space, pages); err != nil {
				return err
			}
		}
	}
	return nil
}

// overLimit picks the packs of old that must be emptied, whatever the credit, to keep an actor's stored bytes below
// twice its live bytes. It returns their serials, and how many live bytes they hold.
func overLimit(old, added []index.Pack) (victims map[uint32]bool, cost int64) {
	victims = map[uint32]bool{}
	size, live := totals(old, added)
	// A long-lived actor remains at this limit. The second term leaves room for a large actor's template. With a lower
	// limit, each save would have to copy too much.
	limit := min(live*19/10, live*7/4+4*pack.Size)
	if size <= limit {
		return nil, 0
	}
	slices.SortStableFunc(old, emptiestFirst)
	for _, p := range old {
		withinLimit := size <= limit
		wellWithinLimit := size <= limit-live/5
		if withinLimit && (wellWithinLimit || cost+p.Live > pack.Size) {
			break
		}
		victims[p.Serial] = true
		cost += p.Live
		size -= p.Size - p.Live
	}
	return victims, cost
}

// toMerge picks the smallest packs, as far as credit allows, to keep the number of packs near what the live bytes need.
// Its results are like overLimit's. A pack is merged only with packs that together are about its size, so that the same
// bytes are not copied over and over.
func toMerge(old []index.Pack, credit int64) (victims map[uint32]bool, cost int64) {
	victims = map[uint32]bool{}
	old = settled(old)
	_, live := totals(old, nil)
	needed := int(live/pack.Size) + 1
	if len(old) <= needed+max(needed/5, sparePacks) {
		return nil, 0
	}
	slices.SortStableFunc(old, func(a, b index.Pack) int { return cmp.Compare(a.Live, b.Live) })
	for _, p := range old {
		muchLarger := len(victims) >= 2 && p.Live > max(2*cost, 64<<10)
		if p.Live > pack.Size/2 || cost+p.Live > cleanBatch || muchLarger {
			break
		}
		victims[p.Serial] = true
		cost += p.Live
	}
	if len(victims) < 2 || cost > credit {
		return nil, 0
	}
	return victims, cost
}

// toSpeedSweeps adds to toMerge's results the emptiest packs that are a quarter dead or more. It waits until the credit allows
// a batch that gets packs of its own.
func toSpeedSweeps(old []index.Pack, merged map[uint32]bool, mergeCost, credit int64) (victims map[uint32]bool, cost int64) {
	victims = map[uint32]bool{}
	maps.Copy(victims, merged)
	cost = mergeCost
	old = slices.DeleteFunc(slices.Clone(settled(old)), func(p index.Pack) bool { return merged[p.Serial] })
	slices.SortStableFunc(old, emptiestFirst)
	for _, p := range old {
		if 4*p.Live > 3*p.Size || cost+p.Live > cleanBatch {
			break
		}
		victims[p.Serial] = true
		cost += p.Live
	}
	if cost < pack.Size/2 || cost > credit {
		return merged, mergeCost
	}
	return victims, cost
}

// settled returns the packs but for those of the latest recentSaves saves, whose pages are still dying.
func settled(packs []index.Pack) []index.Pack {
	for range recentSaves {
		end := len(packs)
		for end > 0 && packs[end-1].Salt == packs[len(packs)-1].Salt { // Each save draws a salt of its own.
			end--
		}
		packs = packs[:end]
	}
	return packs
}

// emptiestFirst orders packs by the share of their bytes that is live.
func emptiestFirst(a, b index.Pack) int { return cmp.Compare(a.Live*b.Size, b.Live*a.Size) }

// totals adds up the sizes and the live bytes of some packs.
func totals(old, added []index.Pack) (size, live int64) {
	for _, p := range slices.Concat(old, added) {
		size += p.Size
		live += p.Live
	}
	return size, live
}

// copyPages stores again as many of the parent's sorted pages as it can read. It returns an error only if the save has
// failed.
//
// Preconditions: their leaves have been read.
func (c *compaction) copyPages(space index.Space, pages []uint32) error {
	for part := range slices.Chunk(pages, 2*window) {
		var mu sync.Mutex
		got := map[uint32][]byte{}
		c.try(func(ctx context.Context) error {
			return c.parent.readPages(ctx, space, part, forCopy, func(batch []page) error {
				mu.Lock()
				defer mu.Unlock()
				for _, p := range batch {
					got[p.n] = p.data
				}
				return nil
			})
		})
		err := c.out.write(space, slices.Sorted(maps.Keys(got)), func(n uint32) ([]byte, error) { return got[n], nil })
		if err != nil {
			return err
		}
	}
	return nil
}
