package backup

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// timeSaves returns how long 100 saves on one node take, on fake time.
func timeSaves(t *testing.T, each time.Duration) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var saved atomic.Int64
		saveInTurn(t.Context(), make([]actor.ID, 100), func(actor.ID) {
			time.Sleep(each)
			saved.Add(1)
		})
		took = time.Since(began)
		if saved.Load() != 100 {
			t.Errorf("only %d saves have ended", saved.Load())
		}
	})
	return took
}

func TestTheWaitsForSlowGuestsOverlap(t *testing.T) {
	t.Parallel()
	if took := timeSaves(t, saveWait); took > 2*saveWait {
		t.Errorf("they took %v", took)
	}
}

func TestANodeIsAskedForFewQuickSavesAtATime(t *testing.T) {
	t.Parallel()
	if took := timeSaves(t, 100*time.Millisecond); took != 10*time.Second/savesPerNode {
		t.Errorf("they took %v", took)
	}
}
