package repair_test

import (
	"errors"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestARottenRowOfADeletedPackIsNoLostPack(t *testing.T) {
	r := newRig(t, 3, 0)
	r.put(1, 64<<10)
	volume := seaweed.PlaceOf(r.live[0]).Volume
	r.collect(r.live)
	rotten := r.Servers[0]
	Must(t, rotten.Punch(t.Context()))
	rotten.Kill()
	index, err := os.OpenFile(rotten.File(volume, ".idx"), os.O_RDWR, 0)
	Must(t, err)
	key := seaweed.PlaceOf(r.live[0]).Key ^ 1
	_, err = index.WriteAt([]byte{byte(key)}, 7)
	Must(t, errors.Join(err, index.Close()))
	rotten.Start()

	repair.Key(t.Context(), r.config(r.Store("")), volume, key, rotten.Name)
	if lost := r.stats.Unrepairable.Load(); lost > 0 {
		t.Errorf("%d packs are counted as lost", lost)
	}
}
