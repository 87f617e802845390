package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/overlay"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// Space is an image's memory or its disk: a sparse array of pages. Offsets and lengths are multiples of actor.PageSize.
//
// While the store is unreachable, reads retry until the image is closed. An error wraps actor.ErrDamaged or ErrClosed.
type Space struct {
	im      *Image
	id      index.Space
	tracker *workset.Tracker
	working func() []uint32 // working returns the predicted working set, which it computes once.

	matching sync.Mutex       // matching guards matcher, and is taken before im.mu.
	matcher  *workset.Matcher // matcher is nil until prepareMatcher, or the first miss of the awake period.
}

// runPages is the most pages that LoadRuns passes in one call.
const runPages = 64

var (
	zeroPage   [pageSize]byte
	runBuffers = buffer.NewPool(runPages*pageSize, 16)
)

func isZero(data []byte) bool { return bytes.Equal(data, zeroPage[:]) }

// check returns the first page of a range, if the range is one that the space can have.
func (s *Space) check(off, n int64) (uint32, error) {
	const size = pageSize << 32
	if off < 0 || n < 0 || off > size-n || (off|n)%pageSize != 0 {
		return 0, fmt.Errorf("%d bytes at %d are not whole pages of %v", n, off, s.id)
	}
	return uint32(off / pageSize), nil
}

// ReadAt fills p. It also counts the pages as used, unless Guess has announced the read.
func (s *Space) ReadAt(p []byte, off int64) error {
	first, err := s.check(off, int64(len(p)))
	if err != nil {
		return err
	}
	pages := pageRange(first, len(p)/pageSize)
	s.tracker.MarkRead(slices.Clone(pages))
	clear(p)
	return s.load(s.im.life, pages, false, func(batch []page) error {
		for _, got := range batch {
			copy(p[int(got.n-first)*pageSize:], got.data)
		}
		return nil
	})
}

// LoadRuns fetches sorted pages in parallel, and calls fn, concurrently, with runs of them as they arrive. It passes each
// page once, and leaves out pages of zeros. The runs are valid only during the call, and fn must not change them.
// Many pages of memory are swept.
func (s *Space) LoadRuns(ctx context.Context, pages []uint32, fn func([]actor.PageRun) error) error {
	return s.loadRuns(ctx, pages, s.id == index.Memory && len(pages) >= sweepPages, fn)
}

// Load is LoadRuns for one run at a time.
func (s *Space) Load(ctx context.Context, pages []uint32, fn func(first uint32, data []byte) error) error {
	return s.LoadRuns(ctx, pages, eachRun(fn))
}

// Sweep is Load for many pages that are needed only once. It is much quicker, but leaves few of them in the caches.
func (s *Space) Sweep(ctx context.Context, pages []uint32, fn func(first uint32, data []byte) error) error {
	return s.loadRuns(ctx, pages, true, eachRun(fn))
}

func eachRun(fn func(first uint32, data []byte) error) func([]actor.PageRun) error {
	return func(runs []actor.PageRun) error {
		for _, run := range runs {
			if err := fn(run.First, run.Data); err != nil {
				return err
			}
		}
		return nil
	}
}

func (s *Space) loadRuns(ctx context.Context, pages []uint32, sweep bool, fn func([]actor.PageRun) error) error {
	return s.load(ctx, pages, sweep, func(batch []page) error { return passRuns(batch, fn) })
}

// passRuns calls fn with the runs of neighbours in a batch, as many at once as runPages allows.
func passRuns(batch []page, fn func([]actor.PageRun) error) error {
	buf, free := runBuffers.Get()
	defer free()
	runs := make([]actor.PageRun, 0, min(len(batch), runPages))
	for len(batch) > 0 {
		runs = runs[:0]
		for taken := 0; len(batch) > 0; {
			n := 1
			for n < min(len(batch), runPages) && batch[n].n == batch[0].n+uint32(n) {
				n++
			}
			if taken+n > runPages {
				break
			}
			runs = append(runs, actor.PageRun{First: batch[0].n, Data: joinPages(batch[:n], buf[taken*pageSize:])})
			taken += n
			batch = batch[n:]
		}
		if err := fn(runs); err != nil {
			return err
		}
	}
	return nil
}

// joinPages returns the bytes of some pages. It copies them to buf, unless they are already contiguous, as those of one
// frame are.
func joinPages(run []page, buf []byte) []byte {
	size := len(run) * pageSize
	if first := run[0].data; cap(first) >= size {
		whole := first[:size]
		inPlace := true
		for i, p := range run {
			inPlace = inPlace && &whole[i*pageSize] == &p.data[0]
		}
		if inPlace {
			return whole
		}
	}
	for i, p := range run {
		copy(buf[i*pageSize:], p.data)
	}
	return buf[:size]
}

// load passes each of the pages that is not zeros to fn, once.
func (s *Space) load(ctx context.Context, pages []uint32, sweep bool, fn func([]page) error) error {
	var parent *storedCheckpoint
	stored := make([]uint32, 0, len(pages))
	for part := range slices.Chunk(pages, 1024) {
		unsaved, rest, from, err := s.readLayers(part)
		if err == nil && len(unsaved) > 0 {
			err = fn(unsaved)
		}
		if err != nil {
			return err
		}
		// A later parent is as good as an earlier one for the pages found so far.
		parent = from
		stored = append(stored, rest...)
	}
	if len(stored) == 0 {
		return nil
	}
	err := s.im.read(ctx, parent, func(ctx context.Context, from *storedCheckpoint) error {
		var mu sync.Mutex
		done := make([]uint32, 0, len(stored))
		err := from.readForGuest(ctx, s.id, stored, sweep, func(batch []page) error {
			if err := fn(batch); err != nil {
				return callerError{err}
			}
			mu.Lock()
			defer mu.Unlock()
			for _, p := range batch {
				done = append(done, p.n)
			}
			return nil
		})
		if err != nil {
			// The next try asks only for the pages that have not been passed to fn.
			slices.Sort(done)
			stored = without(stored, done)
		}
		return err
	})
	if s.id == index.Memory {
		return inMemory(err)
	}
	return err
}

// inMemory marks the error of a read of an actor's memory, if that shows the memory to be lost.
func inMemory(err error) error {
	if errors.Is(err, actor.ErrDamaged) && !errors.Is(err, actor.ErrPackNotFound) {
		return fmt.Errorf("%w: %w", actor.ErrMemoryDamaged, err)
	}
	return err
}

// readLayers returns those of the pages that are unsaved, and lists those that must be read from the parent.
func (s *Space) readLayers(pages []uint32) (unsaved []page, stored []uint32, parent *storedCheckpoint, err error) {
	im := s.im
	im.mu.RLock()
	defer im.mu.RUnlock()
	if err := context.Cause(im.life); err != nil {
		return nil, nil, nil, err
	}
	if len(im.top.pages[s.id]) == 0 && len(s.cutLocked()) == 0 {
		return nil, im.parent.index.Among(s.id, pages), im.parent, nil
	}
	stored = make([]uint32, 0, len(pages))
	for _, n := range pages {
		p, changed := im.top.pages[s.id].Get(n)
		if !changed {
			p, changed = s.cutLocked().Get(n)
		}
		if p != nil {
			data, err := im.holder.Read(p)
			if err != nil {
				return nil, nil, nil, err
			}
			unsaved = append(unsaved, page{n, data})
		} else if !changed {
			stored = append(stored, n)
		}
	}
	return unsaved, im.parent.index.Among(s.id, stored), im.parent, nil
}

// cutLocked returns the cut's changes to this space, or nil if there is no cut.
func (s *Space) cutLocked() overlay.Layer {
	if s.im.cut == nil {
		return nil
	}
	return s.im.cut.pages[s.id]
}

// belowLocked returns the pages of a group that are not zeros under the top layer.
func (s *Space) belowLocked(group uint32) (pages pageset.Bits) {
	if b := s.im.parent.index.Branch(s.id, group); b != nil {
		pages = b.Pages
	}
	return s.cutLocked().Over(group, pages)
}

// WriteAt copies p into the space. A Cut has either all of a write or none of it. WriteAt does not fail for lack of
// room.
func (s *Space) WriteAt(p []byte, off int64) error {
	first, err := s.check(off, int64(len(p)))
	if err != nil {
		return err
	}
	im := s.im
	pages := make([]*overlay.Page, len(p)/pageSize) // A page of zeros is nil.
	for start := 0; start < len(pages); start++ {
		end := start
		for end < len(pages) && !isZero(p[end*pageSize:][:pageSize]) {
			end++
		}
		if end > start {
			copy(pages[start:], im.holder.Hold(im.life, p[start*pageSize:end*pageSize]))
		}
		start = end
	}

	var displaced []*overlay.Page
	defer func() { im.holder.Release(displaced) }()
	im.mu.Lock()
	defer im.mu.Unlock()
	if err := context.Cause(im.life); err != nil {
		return err
	}
	top := im.top.pages[s.id]
	for i, held := range pages {
		n := first + uint32(i)
		if held != nil {
			displaced = append(displaced, top.Put(n, held))
			continue
		}
		group, bit := n/pageset.Group, n%pageset.Group
		displaced = append(displaced, top.Zero(group, pageset.Range(bit, bit+1), s.belowLocked(group))...)
	}
	return nil
}

// Discard turns pages into zeros. It does no I/O, and changes nothing where they are zeros already.
func (s *Space) Discard(off, n int64) error {
	first, err := s.check(off, n)
	if err != nil || n == 0 {
		return err
	}
	last := first + uint32(n/pageSize-1)
	im := s.im
	var displaced []*overlay.Page
	defer func() { im.holder.Release(displaced) }()
	im.mu.Lock()
	defer im.mu.Unlock()
	if err := context.Cause(im.life); err != nil {
		return err
	}
	for _, group := range s.groupsLocked(first/pageset.Group, last/pageset.Group) {
		start := group * pageset.Group
		pages := pageset.Range(max(first, start)-start, min(last-start, pageset.Group-1)+1)
		displaced = append(displaced, im.top.pages[s.id].Zero(group, pages, s.belowLocked(group))...)
	}
	return nil
}

// groupsLocked lists, in order, the groups from lo to hi that may have pages.
func (s *Space) groupsLocked(lo, hi uint32) (groups []uint32) {
	if hi-lo < 16 {
		return pageRange(lo, int(hi-lo+1))
	}
	for _, b := range s.im.parent.index.From(s.id, lo) {
		if b.Group > hi {
			break
		}
		groups = append(groups, b.Group)
	}
	for _, c := range s.im.layersLocked() {
		for group := range c.pages[s.id] {
			if lo <= group && group <= hi {
				groups = append(groups, group)
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// Extents calls fn with ascending runs that cover exactly the pages that are not zeros. It does no I/O.
func (s *Space) Extents(fn func(first, count uint32)) {
	type extent struct{ first, count uint32 }
	var extents []extent
	s.im.mu.RLock()
	for _, group := range s.groupsLocked(0, 1<<32/pageset.Group) {
		for i, count := range s.im.top.pages[s.id].Over(group, s.belowLocked(group)).Runs() {
			first := group*pageset.Group + i
			if n := len(extents) - 1; n >= 0 && extents[n].first+extents[n].count == first {
				extents[n].count += count
			} else {
				extents = append(extents, extent{first, count})
			}
		}
	}
	s.im.mu.RUnlock()
	for _, e := range extents {
		fn(e.first, e.count)
	}
}

// MarkUsed says that the guest has touched these sorted pages since it woke. Calls add up.
func (s *Space) MarkUsed(pages []uint32) { s.tracker.Mark(pages) }

// BeginAwakePeriod starts a new awake period, for a guest that has given up its pages but has not ended. The last period
// is remembered as far as it was committed.
func (s *Space) BeginAwakePeriod() {
	s.im.mu.RLock()
	history := s.im.parent.used[s.id]
	s.im.mu.RUnlock()
	s.matching.Lock()
	defer s.matching.Unlock()
	s.tracker.Restart(history)
	s.matcher = nil
}

// WorkingSet returns, sorted, the stored pages that this wake is likely to touch. It does no I/O.
func (s *Space) WorkingSet(context.Context) ([]uint32, error) {
	pages := s.working()
	s.im.mu.RLock()
	defer s.im.mu.RUnlock()
	return s.im.parent.index.Among(s.id, pages), nil
}

// Constant returns, sorted, the part of the working set that every recent awake period has touched. It does no I/O.
func (s *Space) Constant() []uint32 { return s.tracker.Before().Constant() }

// Latest returns, sorted, the pages that the last awake period touched. It does no I/O.
func (s *Space) Latest() []uint32 { return s.tracker.Before().Latest() }
