package repair_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAPackIsPiecedTogetherFromItsDamagedCopies(t *testing.T) {
	r := newRig(t, 3, 0)
	const size = 4 << 20
	for _, damage := range [][3][]int{
		{{AtData}, {AtData + 1}, {AtData + 2}},         // Only a vote on each byte mends this one.
		{{AtData, 9000}, {AtData, 20_000}, {size - 1}}, // Here the vote is wrong.
		{{AtData, 9000}, {5000, size - 1}, nil},        // This one has only two copies.
		{{AtKey, AtData}, {AtSize, 5000}, {9000}},
	} {
		id := NewID()
		for i, s := range r.Servers {
			if damage[i] != nil {
				Must(t, s.Put(t.Context(), id, Pack(id, size)))
			}
			for _, at := range damage[i] {
				Rot(t, s.File(seaweed.PlaceOf(id).Volume, ".dat"), id, at)
			}
		}
		r.live = append(r.live, id)
	}
	r.run(true)
	r.settle()
}

// forge gives the first server of a pack's order a forgery with a good checksum, and the last two true copies. It returns
// when repair has been over the pack a few times.
func (r *rig) forge() (id actor.PackID, order []*Server) {
	id = NewID()
	order = r.Order(r.st, id.Owner)
	Must(r.t, order[0].Put(r.t.Context(), id, Pack(id, 1001)))
	for _, s := range order[len(order)-2:] {
		Must(r.t, s.Put(r.t.Context(), id, Pack(id, 1000)))
	}
	r.run(true)
	Eventually(r.t, func() error {
		if r.stats.ScrubbedBytes.Load() < 20*1000 {
			return errors.New("the scrubber has not been over the pack a few times")
		}
		return nil
	})
	return id, order
}

func hasTrueCopy(t *testing.T, s *Server, id actor.PackID) error {
	if data, err := s.Get(t.Context(), id, 0, -1); len(data) != 1000 {
		return fmt.Errorf("%s has %d bytes in place of the true copy: %v", s.Name, len(data), err)
	}
	return nil
}

// The pack belongs on the server with the forgery, and on two new ones.
func TestAForgedCopyDisplacesNoTrueOne(t *testing.T) {
	id, order := newRig(t, 5, 0).forge()
	for _, s := range order[3:] {
		Must(t, hasTrueCopy(t, s, id))
	}
}

func TestAForgedCopyIsReplaced(t *testing.T) {
	r := newRig(t, 3, 0)
	r.authentic = func(data []byte) bool { return len(data) == 1000 }
	id, order := r.forge()
	Eventually(t, func() error { return hasTrueCopy(t, order[0], id) })
}

// Repair removes no copy of such a pack, but a retirement needs only that the servers which stay have three.
func TestCopiesThatDifferDoNotHoldUpARetirement(t *testing.T) {
	r := newRig(t, 4, 0)
	id, order := r.forge()
	leaving := order[2]
	leaving.Retiring = true
	r.announce()
	Eventually(t, func() error {
		if left, err := repair.Remaining(t.Context(), r.st, leaving.Name); left > 0 || err != nil {
			return fmt.Errorf("%d packs are said to need the server: %v", left, err)
		}
		return nil
	})
	Must(t, hasTrueCopy(t, order[3], id))
}
