package checkpoint

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/ledger"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/overlay"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// A save writes one cut to the store, as a child of the image's parent checkpoint. It writes the changed pages, then
// whatever compaction copies, then the leaves of the index, and last the manifest.
type save struct {
	im      *Image
	changes changes
	lent    actor.PackID // lent is the cut's Lent.
	nonce   actor.Nonce  // nonce is the cut's.
	parent  *storedCheckpoint
	child   manifest // child is the new manifest, which starts as a copy of the parent's.
	edit    *index.Editor
	out     *writer
	ctx     context.Context // ctx ends when an upload fails, or abort is called.
	abort   context.CancelCauseFunc

	changed int64 // changed is the stored bytes of the guest's changes.
	copied  int64 // copied is the stored bytes of compaction's copies.
	pages   int64 // pages counts the pages that the guest changed.
	added   int64 // added counts those of them that were zeros before.
}

func newSave(ctx context.Context, c *Cut, parent *storedCheckpoint) *save {
	s := &save{
		im:      c.im,
		changes: c.changes,
		lent:    c.Lent,
		nonce:   c.nonce,
		parent:  parent,
		child:   parent.manifest,
		edit:    parent.index.Edit(),
	}
	ctx, s.abort = context.WithCancelCause(ctx)
	s.out = newWriter(ctx, c.im.engine, s.edit, &c.im.next)
	s.ctx = s.out.ctx
	return s
}

// run does the save. Once the store has all the new packs, it returns the child, and the packs that the child does not
// need.
func (s *save) run(fence actor.Fence) (child *storedCheckpoint, unused []actor.PackID, err error) {
	defer s.abort(nil)
	defer s.out.close()
	switch next := s.out.next; {
	case fence < next.Fence:
		return nil, nil, fmt.Errorf("fence %d is older than %d, which this image has used", fence, next.Fence)
	case fence > next.Fence, s.nonce != next.Nonce:
		next.Fence = fence
		next.Nonce = s.nonce
		next.N = 0
	}
	if err = s.writeChanges(); err == nil {
		before := s.out.bytes
		if err = s.compact(); err == nil {
			s.returnColdPacks()
		}
		s.copied = s.out.bytes - before
	}
	if err == nil {
		child, unused, err = s.writeManifest()
	}
	if err != nil {
		s.abort(err)
		_ = s.out.uploads.Wait() // If an upload failed first, err is already that failure.
		return nil, nil, err
	}
	return child, unused, s.out.uploads.Wait()
}

// writeManifest writes the changed leaves and the manifest, and starts to upload the last pack. Its results are like
// run's.
func (s *save) writeManifest() (*storedCheckpoint, []actor.PackID, error) {
	branches := s.out.writeLeaves()
	// Added pages leave no garbage. If they earned credit in full, each save after a large fill would store too much.
	grown := s.changed * s.added / max(s.pages, 1)
	earning := s.changed - grown + min(grown, 2*pack.Size)
	manifestSize := int64(s.parent.root.Length) // The new manifest is taken to be as large as the last.
	overhead := s.out.bytes - s.changed - s.copied + manifestSize
	s.child.credit.earn(earning, overhead)
	var unused []actor.PackID
	s.child.index, unused = s.edit.Finish(branches)
	if err := s.out.addManifest(&s.child); err != nil {
		return nil, nil, err
	}
	// Whatever was planned, a save that adds to the store ends only if there is room for that.
	s.out.borrows = s.out.borrows && s.growth() <= 0
	s.out.seal()
	child := &storedCheckpoint{manifest: s.child, root: s.out.root, owner: s.parent.owner, reader: s.parent.reader}
	child.countManifest()
	return child, unused, nil
}

// blobs holds new contents, by page, for the spaces that the engine itself fills. A short or nil page is padded with
// zeros.
type blobs [index.Spaces]map[uint32][]byte

// put replaces count pages with data, and zeros after it.
func (b *blobs) put(space index.Space, first uint32, count int, data []byte) {
	if b[space] == nil {
		b[space] = map[uint32][]byte{}
	}
	for i := range count {
		b[space][first+uint32(i)] = data[min(i*pageSize, len(data)):min((i+1)*pageSize, len(data))]
	}
}

// page returns a whole page.
func (b *blobs) page(space index.Space, n uint32) []byte {
	switch data := b[space][n]; len(data) {
	case 0:
		return zeroPage[:]
	case pageSize:
		return data
	default:
		return slices.Concat(data, zeroPage[len(data):])
	}
}

// writeChanges stores all that the cut has changed.
func (s *save) writeChanges() error {
	if err := s.forgetSource(); err != nil {
		return err
	}
	var own blobs
	if err := s.kernelPages(&own); err != nil {
		return err
	}
	s.answerPages(&own)
	s.outputPages(&own)
	if err := s.ledgerPages(&own); err != nil {
		return err
	}

	var written, zeroed [index.Spaces][]uint32
	var leaves []*index.Branch
	for space := range index.Spaces {
		if space < guestSpaces {
			written[space], zeroed[space] = s.changes.pages[space].Changes()
		} else {
			written[space] = slices.Sorted(maps.Keys(own[space]))
		}
		leaves = append(leaves, s.branchesOf(space, slices.Concat(written[space], zeroed[space]))...)
	}
	leaves = append(leaves, s.branchesOf(index.Patches, slices.Concat(written[index.Memory], zeroed[index.Memory]))...)
	if err := s.parent.readLeaves(s.ctx, leaves); err != nil {
		return fmt.Errorf("read the index: %w", err)
	}

	// A large save uploads packs before it knows what it frees.
	s.out.borrows = s.im.noRoom != nil && s.mostlyRewrites(written)
	s.out.clear(index.Patches, zeroed[index.Memory])
	for _, space := range []*Space{s.im.Memory, s.im.Disk} {
		s.out.clear(space.id, zeroed[space.id])
		if err := s.writeGuest(space, written[space.id]); err != nil {
			return err
		}
	}
	s.changed = s.out.bytes

	// The output gets frames of its own, so that a wake reads none of it.
	statePages, _ := slices.BinarySearch(written[index.Kernel], outputFirst)
	runs := []struct {
		space index.Space
		pages []uint32
	}{
		{index.Kernel, written[index.Kernel][statePages:]},
		{index.Answers, written[index.Answers]},
		{index.Ledger, written[index.Ledger]},
		{index.Kernel, written[index.Kernel][:statePages]},
	}
	for _, run := range runs {
		err := s.out.write(run.space, run.pages, func(n uint32) ([]byte, error) { return own.page(run.space, n), nil })
		if err != nil {
			return err
		}
	}
	return nil
}

// forgetSource has a fork's first save drop the request ids and answers of its source.
func (s *save) forgetSource() error {
	if !s.parent.foreign() {
		return nil
	}
	for _, space := range []index.Space{index.Ledger, index.Answers} {
		branches := s.parent.index.Branches[space]
		if err := s.parent.readLeaves(s.ctx, branches); err != nil {
			return fmt.Errorf("read the index: %w", err)
		}
		s.out.clear(space, storedPages(branches))
	}
	return nil
}

// branchesOf returns the parent's branches for the groups that pages are in. It overwrites pages.
func (s *save) branchesOf(space index.Space, pages []uint32) (branches []*index.Branch) {
	for i := range pages {
		pages[i] /= pageset.Group
	}
	slices.Sort(pages)
	for _, group := range slices.Compact(pages) {
		if b := s.parent.index.Branch(space, group); b != nil {
			branches = append(branches, b)
		}
	}
	return branches
}

// writeGuest learns a space's working set, and writes its changed pages. The pages that nearly every wake uses go first,
// so that they can be read together.
func (s *save) writeGuest(space *Space, pages []uint32) (err error) {
	id := space.id
	stored := s.parent.index.Count(id)
	for _, n := range pages {
		if !s.parent.index.Has(id, n) {
			stored++
			s.added++
		}
	}
	s.pages += int64(len(pages))
	// After ForgetMemory, the memory's history is that of processes which are gone, so it is not kept.
	if id != index.Memory || !s.changes.memoryForgotten {
		s.child.used[id] = space.tracker.Learn(stored)
	}

	get := func(n uint32) ([]byte, error) {
		p, _ := s.changes.pages[id].Get(n)
		return s.im.holder.Read(p)
	}
	if id == index.Disk {
		pages = slices.DeleteFunc(pages, func(n uint32) bool { return s.unchanged(id, n, get) })
	} else if pages, err = s.writePatches(pages, get); err != nil {
		return err
	}
	cold := without(pages, s.child.used[id].Stable())
	for _, run := range [][]uint32{without(pages, cold), cold} {
		if err := s.out.writeSlow(id, run, get, func(part []uint32) { s.prefetch(id, part) }); err != nil {
			return err
		}
	}
	return nil
}

// prefetch starts to read some of the cut's changed pages, in case they have spilled to the disk.
func (s *save) prefetch(space index.Space, pages []uint32) {
	held := make([]*overlay.Page, len(pages))
	for i, n := range pages {
		held[i], _ = s.changes.pages[space].Get(n)
	}
	s.im.holder.Prefetch(held)
}

// unchanged reports whether the RAM cache shows that a page was rewritten with the bytes that it had.
func (s *save) unchanged(space index.Space, n uint32, get func(uint32) ([]byte, error)) bool {
	loc, _ := s.parent.index.Get(space, n)
	if loc.IsZero() {
		return false
	}
	ref, _ := s.parent.index.Ref(loc.Place)
	old := s.parent.reader.RAM.Get(ref)
	if len(old) != int(loc.Pages)*pageSize {
		return false
	}
	data, err := get(n)
	return err == nil && bytes.Equal(data, old[int(loc.Slot)*pageSize:][:pageSize])
}

// kernelPages adds the kernel's state to own, if it has changed.
func (s *save) kernelPages(own *blobs) error {
	k := s.changes.kernel
	if k == nil {
		return nil
	}
	if len(k.state) > maxKernel {
		return fmt.Errorf("the kernel's state is %d bytes, and at most %d can be saved", len(k.state), maxKernel)
	}
	own.put(index.Kernel, 0, pagesFor(max(len(k.state), s.parent.kernelSize)), k.state)
	s.child.kernelSize = len(k.state)
	s.child.build = k.build
	return nil
}

// answerPages adds the new answers to own.
func (s *save) answerPages(own *blobs) {
	for _, a := range s.changes.answers {
		var slot ledger.Slot
		s.child.answers, slot = s.child.answers.Add(a.seq, len(a.data))
		own.put(index.Answers, slot.Page, ledger.AnswerPages, a.data)
	}
}

// ledgerPages adds the buckets that the new request ids change to own.
func (s *save) ledgerPages(own *blobs) error {
	if len(s.changes.entries) == 0 {
		return nil
	}
	ids := s.parent.ids()
	if !s.parent.hasIDs() {
		ids.Salt = rand.Uint64()
		s.child.ledgerSalt = ids.Salt
	}
	changed, err := ids.Update(s.changes.entries, func(firsts []uint32) (map[uint32][]byte, error) {
		buckets := map[uint32][]byte{}
		if !s.parent.hasIDs() {
			return buckets, nil
		}
		var pages []uint32
		for _, first := range firsts {
			buckets[first] = make([]byte, ledger.BucketSize)
			pages = append(pages, pageRange(first, ledger.BucketPages)...)
		}
		return buckets, s.parent.readPages(s.ctx, index.Ledger, pages, forCopy, func(batch []page) error {
			for _, p := range batch {
				within := p.n % ledger.BucketPages
				copy(buckets[p.n-within][within*pageSize:], p.data)
			}
			return nil
		})
	})
	for first, bucket := range changed {
		own.put(index.Ledger, first, ledger.BucketPages, bucket)
	}
	return err
}
