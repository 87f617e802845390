package pager

import (
	"cmp"
	"math/bits"
	"slices"
)

// A guest's own record says which pieces of its image to load before it asks for them. For each piece, the record
// has which of the last eight stays used it. For each pattern that the last four can make, it has the share of
// such pieces that the next stay went on to use. So a guest that returns to what it touched last is told from one
// that runs another program each time. journal/parking.md has the measurements.
const (
	// recentStays picks the last four from a history.
	recentStays = 0b1111
	// A piece is predicted if its odds are at least predictAt. A needless load takes about half the processor time of a fault.
	predictAt = 0.4
	// Each stay moves the odds so much of the way to what it showed.
	learningRate = 0.25

	// A fault takes about as long as streaming faultPieces does, or as reading faultBytes from a disk.
	// A stay is heavy if faults for the pieces that were not predicted would take longer than a stream of the whole image.
	faultPieces, faultBytes = 24, 300 << 10
	// A guest that had a heavy stay lately is streamed after so many faults. Light commands in a real workspace need fewer.
	fewFaults = 64
)

// A reach is how much of the image a stream loads. Each includes the one before.
type reach int

const (
	reachPredicted  reach = iota
	reachRemembered       // the pieces that any of the last eight stays used
	reachAll
)

// stays is the record. Each history has a bit for each of the last eight stays, with the latest as bit 0.
// It is guarded by Pager.mu.
type stays struct {
	used  map[uint32]uint8         // by piece: the stay used it. It is nil until the first lowering
	odds  [recentStays + 1]float64 // by the recent part of a piece's history
	heavy uint8                    // the stay was heavy

	asleep bool              // the guest has not run since it was lowered
	faults [reachAll + 1]int // the pieces that this stay's faults have loaded, by the least reach that covers them
	limit  int               // so many faults start a stream of their reach
	stream *stream
}

// firstOdds guess that a guest uses again what it used last time, or nearly always.
func firstOdds() (odds [recentStays + 1]float64) {
	for recent := range uint8(len(odds)) {
		odds[recent] = 0.15 * float64(bits.OnesCount8(recent))
		if recent&1 != 0 {
			odds[recent] += 0.3
		}
	}
	return odds
}

// reachOf returns the least reach that covers a piece.
func (s *stays) reachOf(number uint32) reach {
	switch history := s.used[number]; {
	case history == 0:
		return reachAll
	case s.odds[history&recentStays] >= predictAt:
		return reachPredicted
	}
	return reachRemembered
}

// firstReach returns what to load as soon as the guest wakes. That is everything if three of the last four stays were heavy.
func (s *stays) firstReach() reach {
	if bits.OnesCount8(s.heavy&recentStays) >= 3 {
		return reachAll
	}
	return reachPredicted
}

// ranking returns all histories, beginning with those whose pieces are the likeliest to be used.
func (s *stays) ranking() []uint8 {
	histories := make([]uint8, 256)
	for i := range histories {
		histories[i] = uint8(i)
	}
	slices.SortFunc(histories, func(a, b uint8) int {
		byOdds := cmp.Compare(s.odds[b&recentStays], s.odds[a&recentStays])
		return cmp.Or(byOdds, bits.OnesCount8(b)-bits.OnesCount8(a))
	})
	return histories
}

// record adds a stay. touched has every piece that the guest has, and says whether the stay used it.
func (s *stays) record(touched map[uint32]bool, imageBytes int64) {
	var seen, usedAgain [recentStays + 1]float64
	unpredicted := 0
	used := make(map[uint32]uint8, len(s.used))
	for number, wasUsed := range touched {
		before := s.used[number]
		seen[before&recentStays]++
		history := before << 1
		if wasUsed {
			history |= 1
			usedAgain[before&recentStays]++
			if s.reachOf(number) != reachPredicted {
				unpredicted++
			}
		}
		if history != 0 {
			used[number] = history
		}
	}
	s.limit = max(fewFaults, len(touched)/faultPieces, int(imageBytes/faultBytes))
	heavy := unpredicted >= s.limit
	clear(s.faults[:])
	s.asleep = true

	if s.used == nil {
		// Nothing could have predicted the first stay. If it was heavy it was probably a boot, which says nothing about the next.
		s.odds = firstOdds()
		s.used = used
		if heavy {
			clear(s.used)
		}
		return
	}
	s.used = used
	for recent := range s.odds {
		if seen[recent] > 0 {
			s.odds[recent] += learningRate * (usedAgain[recent]/seen[recent] - s.odds[recent])
		}
	}
	s.heavy <<= 1
	if heavy {
		s.heavy |= 1
	}
	if s.heavy != 0 {
		s.limit = fewFaults
	}
}

// recordStayLocked adds the stay that has just ended to the record.
//
// Preconditions: p.mu is held.
func (p *Pager) recordStayLocked(imageBytes int64) {
	if p.stays.asleep {
		return
	}
	touched := map[uint32]bool{}
	for n, b := range p.blocks.all() {
		if b.stored == 0 {
			continue
		}
		used := b.stored &^ b.absent & (b.used | ^p.shared.cold[n].Load())
		for number := range piecesOf(n, b.stored) {
			touched[number] = used&pieceMask(number) != 0
		}
	}
	p.stays.record(touched, imageBytes)
	p.pattern = pattern{}
	p.looks = 0
}
