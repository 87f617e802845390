package repair_test

import (
	"errors"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestARetiringServerIsNeededWhileAnotherCopyIsRotten(t *testing.T) {
	r := newRig(t, 4, 0)
	id := NewID()
	for _, s := range r.Servers {
		Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
	}
	Rot(t, r.Servers[1].File(seaweed.PlaceOf(id).Volume, ".dat"), id, AtData)
	r.Servers[0].Retiring = true
	r.announce()
	if left, err := repair.Remaining(t.Context(), r.st, r.Servers[0].Name); left != 1 {
		t.Errorf("%d packs are said to need it: %v", left, err)
	}
}

// A bit of the key has flipped in the index, so no read finds the pack. Its bytes are sound, and can be rescued.
func TestTheLastCopyIsKeptThoughItIsUnderAnotherKey(t *testing.T) {
	r := newRig(t, 3, 0)
	s := r.Servers[0]
	id, later := NewID(), NewID()
	place := seaweed.PlaceOf(id)
	for seaweed.PlaceOf(later).Volume != place.Volume {
		later = NewID()
	}
	Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
	Must(t, s.Put(t.Context(), later, Pack(later, 1000)))
	s.Kill()
	index, err := os.ReadFile(s.File(place.Volume, ".idx"))
	Must(t, err)
	index[7] ^= 1
	Must(t, os.WriteFile(s.File(place.Volume, ".idx"), index, 0o600))
	s.Start()

	r.run(true)
	isThere := func() bool {
		keys, err := s.List(t.Context(), place.Volume)
		Must(t, err)
		return keys[place.Key^1]
	}
	Eventually(t, func() error {
		if r.stats.Damaged.Load() < 6 && isThere() {
			return errors.New("repair has not been over it twice")
		}
		return nil
	})
	if !isThere() {
		t.Fatal("the last copy has been erased")
	}

	Must(t, r.Servers[1].Put(t.Context(), id, Pack(id, 1000)))
	r.live = append(r.live, id, later)
	r.settle()
}
