package backup

import (
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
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
