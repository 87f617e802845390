package checkpoint

import (
	"context"
	"math"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
)

// No history predicts a guest that picks among its pages or its files at random, and each of its misses waits behind all else
// that the disk is doing. But all that a small actor has of its own costs no more than a few misses. So those pages are
// swept far sooner than a whole space is, however large the template. journal/small-actors.md has the measurements.
const (
	// A space is small if it has at most smallSpace pages that are not the template's.
	smallSpace = 64 << 20 / pageSize
	// Memory is swept only up to smallMemory pages. At 43 MiB that gained nothing, and fetched twice what a request used.
	smallMemory = 32 << 20 / pageSize
	// A sweep of up to tinySpace pages costs about as much as the misses that it spares.
	tinySpace = 8 << 20 / pageSize
	// A wake that repeats the last may still have some faults and misses, where the prediction has gaps. These are more than that.
	minOwnFaults = 16
	minOwnMisses = 6
	// A sweep of the disk takes as long for blocksPerMiss blocks as one miss does.
	blocksPerMiss = 1 << 20 / pageSize
)

// SweptMarker returns a function that notes swept pages whose use nothing will show. If they counted as used, they would drown the
// real ones in the history. So they are remembered only for a fill, and only in a small space, which a fill can afford to bring whole.
// journal/file-sweeps.md has the figures. It walks the index to tell that, so a sweep asks once and not for each run.
func (s *Space) SweptMarker() (mark func(pages []uint32)) {
	if s.im.newest().countOwn(s.id, smallSpace) > smallSpace {
		return func([]uint32) {}
	}
	return s.tracker.MarkMaybe
}

// OwnSweepAfter returns how many misses this awake period should have before all that Own returns is loaded. It does no I/O.
//
// That is none if one of the last three periods has had so many. One is enough, since a period whose files were swept from
// the start shows no misses. It is math.MaxInt unless the space is small, and the node has room for the sweep.
func (s *Space) OwnSweepAfter() int {
	stored := s.im.newest()
	own := stored.countOwn(s.id, smallSpace)
	tooLarge := own > smallSpace || s.id == index.Memory && own > smallMemory
	if own == 0 || tooLarge || !s.hasRoomToSweep(stored, own) {
		return math.MaxInt
	}
	after := s.missesForSweep(own)
	if slices.ContainsFunc(s.tracker.Before().Needs(math.MaxInt), func(need workset.Need) bool { return need.Faults >= after }) {
		return 0
	}
	return after
}

// hasRoomToSweep reports whether a sweep of so many own pages would take nothing from other guests. A sweep multiplies a wake's bytes,
// and nothing says beforehand how many a link can carry. So only a tiny one may go to other machines.
func (s *Space) hasRoomToSweep(stored *storedCheckpoint, own int) bool {
	e := s.im.engine
	packs := slices.DeleteFunc(slices.Clone(stored.index.Packs), func(p index.Pack) bool { return !stored.movable(p.ID) })
	if !stored.isMostlyNear(packs) {
		return own <= tinySpace && e.reader.LinkHasRoom != nil && e.reader.LinkHasRoom()
	}
	if own <= tinySpace {
		return true
	}
	if s.id == index.Disk { // Memory has the first claim on the RAM, since its pages cost less to sweep.
		if memory := stored.countOwn(index.Memory, smallMemory); memory <= smallMemory {
			own += memory
		}
	}
	return !e.reader.SweepsAreSlow() && (e.mayLoadWhole == nil || e.mayLoadWhole(int64(own)*pageSize))
}

// missesForSweep returns how many misses pay for a sweep of so many own pages.
func (s *Space) missesForSweep(own int) int {
	if s.id == index.Memory {
		return max(s.im.engine.sweepCost(own-len(s.working()))/2, minOwnFaults)
	}
	cost := 1 + own/blocksPerMiss
	return max(cost/3, min(cost, minOwnMisses))
}

// countOwn counts a space's pages that are not the template's, until it has passed limit.
// All the pages of an own leaf count, unless that has been read.
func (s *storedCheckpoint) countOwn(space index.Space, limit int) (count int) {
	for _, b := range s.index.Branches[space] {
		leaf := b.Leaf()
		switch {
		case count > limit:
			return count
		case !s.own(b.Place): // A leaf is stored again whenever one of its pages is.
		case leaf == nil:
			count += b.Pages.Len()
		default:
			serial, isOwn := b.Place.Serial, true // Most runs are in the same pack as the last.
			leaf.Runs(func(_, pages uint32, loc index.Loc) {
				if loc.Serial != serial {
					serial, isOwn = loc.Serial, s.own(loc.Place)
				}
				if isOwn {
					count += int(pages)
				}
			})
		}
	}
	return count
}

// Own returns, sorted, the stored pages that are not the template's.
func (s *Space) Own(ctx context.Context) ([]uint32, error) {
	stored := s.im.newest()
	var pages []uint32
	for _, b := range stored.index.Branches[s.id] {
		if stored.own(b.Place) {
			for i := range b.Pages.All() {
				pages = append(pages, b.Group*pageset.Group+i)
			}
		}
	}
	return s.WithoutTemplate(ctx, pages)
}
