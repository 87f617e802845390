package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A node may be frozen in a put while the registry is put back to just before that object's claim. No check can see that such
// a registry is old, so it goes on, and the object of the lost history arrives later. Four rules keep it out of the catalog.
//
//  1. After its start, and whenever all the members may have restarted, a node enters a new era before it puts anything.
//     It puts an empty marker far above all that the store has, and only then skips the claims forward to that marker.
//     So every number of a lost history is in an earlier era than the numbers of the history that goes on.
//  2. A reader ignores a segment that reaches beyond the point from which a later era goes on. If the two eras have one
//     history, the later era has those changes too. A segment that is ignored does not count for that point.
//  3. A claim raises no mark once its era is over.
//  4. A snapshot is put only after a part with a later claim. So a registry that lacks anything of a snapshot is seen to be old.
//
// A node that stands alone needs no eras. Its store is locked, or else it has a tenure.

var errRestarted = errors.New("the registry may have restarted since this node entered an era of the catalog")

// eras is what one process knows of the eras.
type eras struct {
	// doubts counts the times that the process has lost touch and found no member that had lasted, or has taken a shared tenure.
	doubts atomic.Uint64

	mu      sync.Mutex
	chosen  era  // chosen is the latest era that the process has tried to enter.
	entered bool // entered is set once the claims have been skipped to chosen.
}

// era is a process's right to put objects under the claims above first, until all the members may have restarted.
// The zero value is for a process that needs no era.
type era struct {
	of     *eras
	doubts uint64
	first  uint64
}

// check returns errRestarted if the right has ended. It speaks for the answers that the registry has given so far.
func (e era) check() error {
	if e.of != nil && e.of.doubts.Load() != e.doubts {
		return errRestarted
	}
	return nil
}

// eraOf returns a number that is higher for an object of a later era.
func eraOf(o store.Object) uint64 { return o.Number / tenureGap }

// enterEra returns this process's era. It enters a new one unless it has done so since its last doubt.
func (w *Writer) enterEra(ctx context.Context) (era, error) {
	if w.StandsAlone || w.NeedsTenure {
		return era{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	e := &w.eras
	e.mu.Lock()
	defer e.mu.Unlock()
	for {
		doubts := e.doubts.Load()
		// This read waits for any check, whose listing hears enough servers to meet every marker.
		state, err := w.Registry.Catalog().State(ctx)
		if err != nil {
			return era{}, err
		}
		if e.chosen.of != nil && e.chosen.check() == nil {
			break
		}
		first, err := claimFarAbove(max(state.Claims, w.listed.highestIn(w.generation)))
		if err != nil {
			return era{}, err
		}
		e.chosen = era{of: e, doubts: doubts, first: first}
		e.entered = false
	}
	if e.entered {
		return e.chosen, nil
	}
	marker := store.Object{Kind: kindEra, Number: numberOf(w.generation, e.chosen.first)}
	// Two copies are enough, because the check of a registry that has restarted hears from one of the two.
	if err := store.PutObject(ctx, store.Under(w.Store, store.Quorum{SettleForTwo: true}), marker, nil); err != nil {
		return era{}, fmt.Errorf("put the marker of an era of the catalog: %w", err)
	}
	if err := w.Registry.Catalog().SkipClaims(ctx, e.chosen.first); err != nil {
		return era{}, err
	}
	e.entered = true
	return e.chosen, e.chosen.check()
}

// listedClaims remembers the highest claim that any listing has shown, since the next listing may hear other servers.
type listedClaims struct {
	mu      sync.Mutex
	highest map[uint64]uint64 // highest is by generation.
}

// note takes in a listing. It does nothing if l is nil.
func (l *listedClaims) note(objects []store.Object) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.highest == nil {
		l.highest = map[uint64]uint64{}
	}
	for _, o := range objects {
		if o.Kind == kindEra || o.Kind == kindTenure || hasChanges(o) {
			l.highest[generationOf(o)] = max(l.highest[generationOf(o)], claimOf(o))
		}
	}
}

func (l *listedClaims) highestIn(generation uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.highest[generation]
}

// eraStarts has, for some eras, the lowest revision from which a segment of that era goes on.
type eraStarts map[uint64]int64

// findEraStarts reads the segments of every era but the earliest. They are in the order of their numbers.
// It takes the latest first, because a segment that is itself ignored stands in for nothing, and so must hide no other.
func (c Catalog) findEraStarts(ctx context.Context, segments []store.Object) (eraStarts, error) {
	starts := eraStarts{}
	later := slices.IndexFunc(segments, func(o store.Object) bool { return eraOf(o) != eraOf(segments[0]) })
	if later < 0 {
		return starts, nil
	}
	latestFirst := slices.Clone(segments[later:])
	slices.Reverse(latestFirst)
	return starts, c.readEach(ctx, latestFirst, objectsAtOnce, func(o store.Object, segment contents, err error) error {
		if isLost(err) || err == nil && starts.overrule(o, segment.To) {
			return nil
		}
		if from, known := starts[eraOf(o)]; err == nil && (!known || segment.From < from) {
			starts[eraOf(o)] = segment.From
		}
		return err
	})
}

// overrule reports whether an era after o's goes on from before the revision at which o ends.
func (s eraStarts) overrule(o store.Object, end int64) bool {
	for later, from := range s {
		if later > eraOf(o) && from < end {
			return true
		}
	}
	return false
}
