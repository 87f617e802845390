package repair_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// The server has missed the deletion, so its copy is the only one.
func TestARottenLeftoverOfADeletedPackIsNoLostPack(t *testing.T) {
	r := newRig(t, 3, 0)
	r.put(1, 64<<10)
	id, rotten := r.live[0], r.Servers[0]
	place := seaweed.PlaceOf(id)
	rotten.Kill()
	r.dead.Store(id, true)
	_, _ = r.st.Delete(t.Context(), id) // It may fail for the server that is down.
	volume, err := os.OpenFile(rotten.File(place.Volume, ".dat"), os.O_RDWR, 0)
	Must(t, err)
	_, err = volume.WriteAt([]byte("rotten bytes"), 32<<10)
	Must(t, errors.Join(err, volume.Close()))
	rotten.Start()

	repair.Key(t.Context(), r.config(r.Store("")), place.Volume, place.Key, rotten.Name)
	if lost := r.stats.Unrepairable.Load(); lost > 0 {
		err = fmt.Errorf("%d packs are counted as lost", lost)
	}
	knownbug.Expect(t, "FIN-3", err)
}
