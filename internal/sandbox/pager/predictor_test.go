package pager

import (
	"math/rand/v2"
	"testing"
)

const recordedPieces = 10_000

// period records a period that used the pieces from start to end of each range.
func (s *predictor) period(ranges ...[2]uint32) {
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

func (s *predictor) covered(r streamScope) (count int) {
	for number := range uint32(recordedPieces) {
		if s.covers(r, s.used[number]) {
			count++
		}
	}
	return count
}

func (s *predictor) predicted() int { return s.covered(streamScope{}) }

// touch has a guest fault on the pieces from start to end, until a stream covers them. It returns the faults and the last scope.
func (s *predictor) touch(start, end uint32) (faults int, r streamScope) {
	for number := start; number < end; number++ {
		if !s.covers(r, s.used[number]) {
			faults++
			r, _ = s.fault(number)
		}
	}
	return faults, r
}

func TestABootPredictsNothing(t *testing.T) {
	var s predictor
	s.period([2]uint32{0, recordedPieces})
	if s.predicted() > 0 || s.firstScope().all {
		t.Errorf("%d pieces are predicted, and the reach is %v", s.predicted(), s.firstScope())
	}
}

func TestAGuestThatDriftsGetsWhatItUsedLast(t *testing.T) {
	var s predictor
	for start := uint32(0); start <= 2000; start += 100 {
		s.period([2]uint32{start, start + 500})
	}
	if got := s.predicted(); got < 400 || got > 500 || !s.covers(streamScope{}, s.used[2499]) || s.firstScope().all {
		t.Errorf("%d pieces are predicted, and the reach is %v", got, s.firstScope())
	}
}

func TestAGuestWithManyProgramsGetsWhatTheyShare(t *testing.T) {
	var s predictor
	random := rand.New(rand.NewPCG(1, 2))
	program := uint32(0)
	for range 40 {
		program = (program + 1 + random.Uint32N(5)) % 6 // never the same twice in a row
		s.period([2]uint32{0, 100}, [2]uint32{1000 + 1000*program, 2000 + 1000*program})
	}
	if !s.covers(streamScope{}, s.used[0]) || s.covers(streamScope{}, s.used[1000+1000*program]) || s.firstScope().all {
		t.Errorf("%d pieces are predicted, the reach is %v, and the odds are %.2f", s.predicted(), s.firstScope(), s.odds)
	}
	// It gets the rest of one program as soon as it has shown which, and nothing of the others.
	faults, r := s.touch(1000+1000*program, 2000+1000*program)
	if faults > 1000/maxPiecesPerFault+matchFaults || s.covered(r) != s.predicted()+1000 {
		t.Errorf("a program of 1,000 pieces had %d faults, and %d pieces were loaded", faults, s.covered(r))
	}
}

func TestASmallProgramIsNotTakenForASweepOfMemory(t *testing.T) {
	var s predictor
	s.period()
	s.period([2]uint32{500, 700})
	s.period([2]uint32{0, 8000})
	for range 4 {
		s.period()
	}
	if faults, r := s.touch(500, 700); faults > matchFaults || s.covered(r) != 200 {
		t.Errorf("a program of 200 pieces had %d faults, and %d pieces were loaded", faults, s.covered(r))
	}
}

func TestAGuestThatIsLikeNoEarlierPeriodGetsEverything(t *testing.T) {
	var s predictor
	s.period()
	if faults, r := s.touch(0, 2000); faults != s.faultLimit || !r.all {
		t.Errorf("after %d faults the reach is %v, and the limit is %d", faults, r, s.faultLimit)
	}
	for start := uint32(0); start < 6000; start += 2000 {
		s.period([2]uint32{start, start + 2000})
	}
	if !s.firstScope().all {
		t.Error("three periods were like no other, and yet the next does not begin with a whole stream")
	}
}

func TestASweepThatDoesNotCompressTakesMoreFaultsToLoad(t *testing.T) {
	faultsBeforeSweep := func(imageBytes int64) int {
		var s predictor
		s.period()
		s.period([2]uint32{0, 4000})
		for range 4 {
			s.period()
		}
		untouched := map[uint32]bool{}
		for number := range uint32(recordedPieces) {
			untouched[number] = false
		}
		s.record(untouched, imageBytes)
		faults, _ := s.touch(0, 4000)
		return faults
	}
	small := faultsBeforeSweep(recordedPieces * pieceBytes / 8)
	large := faultsBeforeSweep(recordedPieces * pieceBytes)
	if small > 4000/maxPiecesPerFault+matchFaults || large < 4*small {
		t.Errorf("the sweep was loaded after %d faults from a small image, and after %d from a large one", small, large)
	}
}
