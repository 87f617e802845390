package pager

import (
	"math/rand/v2"
	"testing"
)

const recordedPieces = 10_000

// stay records a stay that used the pieces from start to end of each range.
func (s *stays) stay(ranges ...[2]uint32) {
	touched := map[uint32]bool{}
	for number := range uint32(recordedPieces) {
		touched[number] = false
	}
	for _, r := range ranges {
		for number := r[0]; number < r[1]; number++ {
			touched[number] = true
		}
	}
	s.record(touched, 0)
}

func (s *stays) predicted() (count int) {
	for number := range uint32(recordedPieces) {
		if s.reachOf(number) == reachPredicted {
			count++
		}
	}
	return count
}

func TestABootPredictsNothing(t *testing.T) {
	var s stays
	s.stay([2]uint32{0, recordedPieces})
	if s.predicted() > 0 || s.firstReach() != reachPredicted {
		t.Errorf("%d pieces are predicted, and the reach is %d", s.predicted(), s.firstReach())
	}
}

func TestAGuestThatDriftsGetsWhatItUsedLast(t *testing.T) {
	var s stays
	for start := uint32(0); start <= 2000; start += 100 {
		s.stay([2]uint32{start, start + 500})
	}
	if got := s.predicted(); got < 400 || got > 500 || s.reachOf(2499) != reachPredicted || s.limit == fewFaults {
		t.Errorf("%d pieces are predicted, and a stream takes %d faults", got, s.limit)
	}
}

func TestAGuestWithManyProgramsGetsWhatTheyShare(t *testing.T) {
	var s stays
	random := rand.New(rand.NewPCG(1, 2))
	program := uint32(0)
	for range 40 {
		program = (program + 1 + random.Uint32N(5)) % 6 // never the same twice in a row
		s.stay([2]uint32{0, 100}, [2]uint32{1000 + 1000*program, 2000 + 1000*program})
	}
	if s.reachOf(0) != reachPredicted || s.reachOf(1000+1000*program) != reachRemembered || s.reachOf(9000) != reachAll {
		t.Errorf("the odds are %.2f", s.odds)
	}
	if s.firstReach() != reachAll || s.limit != fewFaults {
		t.Errorf("every stay was heavy, and yet the reach is %d, and a stream takes %d faults", s.firstReach(), s.limit)
	}
}
