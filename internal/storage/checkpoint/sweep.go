package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// A large load is a sweep: it takes the pages in the order of the packs, and not of their numbers. Where they lie close
// together on this machine's disk, fetch.Sweep reads them. The rest are loose, and are read like the pages of a fault,
// through the caches and from any copy. journal/sweeps.md has the measurements.
const (
	// sweepPages is the least memory that Load sweeps.
	sweepPages = 4 << 20 / pageSize
	// A stretch reads across gaps of up to sweepGap, which a disk passes in less time than a call takes.
	sweepGap = 64 << 10
	// At least one byte in leastDensity of a stretch is wanted. A large sweep of this machine's disk goes down to one in
	// leastNearDensity, since its loose pages would cost more than the bytes between them do: see journal/aging.md.
	leastDensity     = 2
	leastNearDensity = 8
	// The newest programPages of those that compress well go first. They are likely a program's own state, without which that
	// cannot begin.
	programPages = 32 << 20 / pageSize
	// Loose pages are read looseBatch at a time, which bounds their plan's RAM. With looseDepth batches in flight, the
	// link is not idle while one is planned or ends.
	looseBatch = 16 << 20 / pageSize
	looseDepth = 3
)

// readFew is readPages for a guest.
func (s *storedCheckpoint) readFew(ctx context.Context, space index.Space, pages []uint32, fn func([]page) error) error {
	return s.readPages(ctx, space, pages, forGuest, fn)
}

// sweep is readFew for many pages. They are valid only during the call of fn.
func (s *storedCheckpoint) sweep(ctx context.Context, space index.Space, pages []uint32, fn func([]page) error) error {
	branches := s.index.Covering(space, pages)
	leafErr := s.readLeaves(ctx, branches)
	stretches, loose := s.planSweep(runsOf(branches, pages), len(pages) >= fetch.LargeSweep)
	var looseErr error
	var looseRead sync.WaitGroup
	looseRead.Go(func() { looseErr = s.readLoose(ctx, space, loose, fn) })
	var missed []fetch.Run
	var err error
	if len(stretches) > 0 {
		missed, err = s.reader.Sweep(ctx, stretches, func(runs []actor.PageRun) error {
			batch := make([]page, 0, fetch.RunPages)
			for _, run := range runs {
				for i := range len(run.Data) / pageSize {
					batch = append(batch, page{run.First + uint32(i), run.Data[i*pageSize:][:pageSize]})
				}
			}
			return fn(batch)
		})
	}
	looseRead.Wait()
	if err == nil {
		err = s.readLoose(ctx, space, missed, fn)
	}
	return errors.Join(leafErr, looseErr, err)
}

// runsOf returns the runs that the sorted pages make, in the order in which they lie in the packs, with the newest pack first.
// It leaves out pages of zeros, and those whose leaves have not been read.
func runsOf(branches []*index.Branch, pages []uint32) []fetch.Run {
	// A save writes its pages in a few ascending series, so each pack's runs are nearly in order already.
	byPack := map[uint32]*[]fetch.Run{}
	for _, b := range branches {
		if b.Leaf() == nil {
			continue
		}
		b.Leaf().Runs(func(i, count uint32, loc index.Loc) {
			start := b.Group*pageset.Group + i
			for len(pages) > 0 && pages[0] < start {
				pages = pages[1:]
			}
			for len(pages) > 0 && pages[0]-start < count {
				first := pages[0]
				most := min(count-(first-start), fetch.RunPages-first%fetch.RunPages, uint32(len(pages)))
				n := uint32(1)
				for n < most && pages[n] == first+n {
					n++
				}
				runs := byPack[loc.Serial]
				if runs == nil {
					runs = new([]fetch.Run)
					byPack[loc.Serial] = runs
				}
				*runs = append(*runs, fetch.Run{First: first, Count: n, Loc: loc.After(first - start)})
				pages = pages[n:]
			}
		})
	}
	var packs [][]fetch.Run
	for _, serial := range slices.Backward(slices.Sorted(maps.Keys(byPack))) {
		runs := *byPack[serial]
		slices.SortFunc(runs, func(a, b fetch.Run) int { return cmp.Compare(a.Offset, b.Offset) })
		packs = append(packs, runs)
	}
	return slices.Concat(packs...)
}

// planSweep divides sorted runs into the stretches that are worth sweeping, and the loose rest.
func (s *storedCheckpoint) planSweep(runs []fetch.Run, isLarge bool) (stretches []fetch.Stretch, loose []fetch.Run) {
	var compressed, plain []fetch.Stretch
	firstPages := 0
	sharesCache := s.sharesCache(runs)
	for len(runs) > 0 {
		n, pages, wanted := firstStretch(runs)
		ref, err := s.index.Ref(runs[0].Place) // readLoose meets the error again.
		stretch := fetch.Stretch{Pack: ref.Pack, Salt: ref.Salt, Runs: runs[:n]}
		runs = runs[n:]
		_, length := stretch.Bounds()
		density := leastDensity
		if isLarge && s.reader.HasStretch(stretch) {
			density = leastNearDensity
		}
		isDense := wanted >= sweepGap && density*wanted >= length && length <= fetch.MaxStretch
		switch {
		case err != nil || !isDense || sharesCache && ref.Pack.Owner != s.owner || !s.reader.Sweeps(stretch):
			loose = append(loose, stretch.Runs...)
		case 2*pages*pageSize <= 3*wanted:
			plain = append(plain, stretch)
		case firstPages < programPages:
			stretches = append(stretches, stretch)
			firstPages += pages
		default:
			compressed = append(compressed, stretch)
		}
	}
	// Compressed stretches keep the processors busy, and plain ones the disk.
	return append(stretches, interleave(compressed, plain)...), loose
}

// interleave merges two lists evenly, so that they end together.
func interleave[T any](a, b []T) (merged []T) {
	for i, j := 0, 0; i < len(a) || j < len(b); {
		if i < len(a) && i*len(b) <= j*len(a) {
			merged = append(merged, a[i])
			i++
		} else {
			merged = append(merged, b[j])
			j++
		}
	}
	return merged
}

// firstStretch returns how many of the sorted runs the first stretch takes, their pages, and the bytes of their frames.
func firstStretch(runs []fetch.Run) (n, pages, wanted int) {
	const maxPages = 4 << 20 / pageSize // More would leave one processor decoding long after the others.
	start := runs[0].Offset
	end := start
	for _, r := range runs {
		sameFrame := n > 0 && r.Place == runs[n-1].Place
		fits := r.Serial == runs[0].Serial && r.Offset <= end+sweepGap && r.End()-start <= fetch.MaxStretch && pages < maxPages
		if n > 0 && !sameFrame && !fits {
			break
		}
		n++
		pages += int(r.Count)
		if r.End() > end {
			wanted += int(r.End() - max(end, r.Offset))
			end = r.End()
		}
	}
	return n, pages, wanted
}

// sharesCache reports whether the runs in packs of other owners, such as a template's, are few enough to be worth a place
// in the RAM cache. The next actor of that template then finds them decoded.
func (s *storedCheckpoint) sharesCache(runs []fetch.Run) bool {
	var bytes int64
	var owned bool
	for i, r := range runs {
		if i == 0 || r.Serial != runs[i-1].Serial {
			ref, _ := s.index.Ref(r.Place) // readLoose meets the error again.
			owned = ref.Pack.Owner == s.owner
		}
		if !owned {
			bytes += int64(r.Count) * pageSize
		}
	}
	return bytes <= s.reader.RAM.Limit()/2
}

// readLoose reads the pages of some runs with readPages. After a failure it begins no more batches.
func (s *storedCheckpoint) readLoose(ctx context.Context, space index.Space, runs []fetch.Run, fn func([]page) error) error {
	batches, failed := errgroup.WithContext(ctx)
	batches.SetLimit(looseDepth)
	for len(runs) > 0 && failed.Err() == nil {
		var pages []uint32
		for len(runs) > 0 && len(pages) < looseBatch {
			pages = append(pages, pageRange(runs[0].First, int(runs[0].Count))...)
			runs = runs[1:]
		}
		slices.Sort(pages)
		batches.Go(func() error { return s.readFew(ctx, space, pages, fn) })
	}
	return cmp.Or(batches.Wait(), context.Cause(ctx))
}
