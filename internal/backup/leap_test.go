package backup

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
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

func TestAPruneDoesNotLowerTheNextRestoresCounters(t *testing.T) {
	ctx := t.Context()
	d := newDestination(t)
	Must(t, d.putSummary(ctx, Summary{Generation: 1, Began: time.Now().Add(-4 * week), Pages: []uint64{1 << pageBits}}))
	var reached uint64
	for prunes := range 3 {
		to := newFolder(t)
		_, err := d.Restore(ctx, addBackup(t, d), to, new(Progress))
		Must(t, err)
		restored, err := catalog.Catalog{Store: to, Key: d.Key}.Read(ctx)
		Must(t, err)
		if restored.Generation < reached {
			t.Fatalf("after %d prunes a restore has generation %d, and an earlier one had %d", prunes, restored.Generation, reached)
		}
		reached = restored.Generation
		_, err = d.Prune(ctx, 1, new(Progress))
		Must(t, err)
	}
}
