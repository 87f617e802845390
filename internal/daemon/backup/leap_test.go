package backup

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
)

func TestALaterRestoreBeginsAboveAllThatAnEarlierOneCanHaveServed(t *testing.T) {
	began := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	backups := []Summary{{Generation: 200, Began: began}, {Generation: 1, Began: began.Add(-week)}}
	reached := uint64(200+leastLeap)*registry.GenerationSpan - 1
	for now := began; now.Before(began.Add(3 * week)); now = now.Add(time.Hour) {
		floor := floorAfter(backups, now)
		if floor <= reached {
			t.Fatalf("at %v the floor is %d, and a client may have seen %d", now, floor, reached)
		}
		reached = floor + 3600*50_000
	}
}
