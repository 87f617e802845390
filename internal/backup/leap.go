package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A restore cannot see how far the original's counters have come since its backups, so it leaps far beyond those.
// A store has about 8,000 generations in all, which bounds these judgements.
const (
	// leastLeap is how many generations a restore skips. It skips one more for each week since the backup, up to mostWeeks.
	leastLeap = registry.RestoreLeap
	mostWeeks = 520

	week = 7 * 24 * time.Hour
	// tick is the time in which the floor rises by one. No actor takes requests so quickly.
	tick = 10 * time.Microsecond
)

// floorAfter returns where the counters of a restore begin. Whichever of the backups is restored, a later restore begins higher.
func floorAfter(backups []Summary, now time.Time) uint64 {
	thisWeek := now.Truncate(week)
	var generation uint64
	for _, s := range backups {
		weeks := min(max(thisWeek.Sub(s.Began.Truncate(week))/week, 0), mostWeeks)
		generation = max(generation, s.Generation+leastLeap+uint64(weeks))
	}
	return generation*registry.GenerationSpan + uint64(now.Sub(thisWeek)/tick)
}

// floorSummaries returns the summaries that decide the floor: those of the backups, and any that keepFloor has left.
// It leaves out those that are damaged. With an error, it still returns those that it has read.
func (d Destination) floorSummaries(ctx context.Context) (map[store.Object]Summary, error) {
	objects, err := d.Store.Objects(ctx)
	summaries := map[store.Object]Summary{}
	for _, o := range ofKinds(objects, kindSummary, kindFloor) {
		if s, readErr := d.readSummary(ctx, o); readErr == nil {
			summaries[o] = s
		} else if !isLost(readErr) {
			err = errors.Join(err, readErr)
		}
	}
	return summaries, err
}

// keepFloor sees that the floor does not fall when the old summaries are deleted. The oldest backup often gives the highest floor,
// so its generation and its time stay, in an object that replaces any earlier one.
func (d Destination) keepFloor(ctx context.Context, old []actor.PackID) error {
	summaries, err := d.floorSummaries(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	objects := store.SortObjects(slices.Collect(maps.Keys(summaries)))
	var highest store.Object
	var floor uint64
	for _, o := range objects { // Of equals it takes the last, which is the likeliest to stay.
		if own := floorAfter([]Summary{summaries[o]}, now); own >= floor {
			highest, floor = o, own
		}
	}
	if !slices.Contains(old, highest.ID()) {
		return nil
	}
	kept := Summary{Began: summaries[highest].Began, Generation: summaries[highest].Generation}
	if err := d.putSummaryAs(ctx, store.Object{Kind: kindFloor, Number: newTurn(toPrune, now).Number}, kept); err != nil {
		return err
	}
	return d.delete(ctx, packsHolding(ofKinds(objects, kindFloor)))
}
