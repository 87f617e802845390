package pager

import (
	"cmp"
	"math/bits"
	"slices"
)

// A guest's own record says which pieces of its image to load before it asks for them. For each piece, the record
// has which of the last 32 stays used it. It is used in two ways.
//
//   - Before the guest runs. For each pattern that the last four stays can make, the record has the share of such pieces that
//     the next stay went on to use. So a guest that returns to what it touched last is told from one that runs another program each time.
//   - While it runs. Its faults show which earlier stay this one is like, and the rest of that stay is loaded.
//
// journal/parking.md and journal/cycle-cpu.md have the measurements.
const (
	rememberedStays = 32
	// recentStays picks the last four from a history.
	recentStays = 0b1111
	// A piece is predicted if its odds are at least predictAt. If that leaves out too much, a few faults bring the rest.
	predictAt = 0.5
	// Each stay moves the odds so much of the way to what it showed.
	learningRate = 0.25

	// After every matchFaults faults, the pager looks for an earlier stay that used at least half of those pieces.
	matchFaults = 8
	// It loads that stay only if it has at most piecesPerFault pieces left for each fault so far.
	piecesPerFault = 32

	// A fault takes about as long as streaming faultPieces does, or as reading faultBytes from a disk. Once a stay's
	// faults have taken as long as a stream of the whole image would, and are at least fewFaults, that stream begins.
	faultPieces, faultBytes = 24, 300 << 10
	fewFaults               = 64
)

// A history has a bit for each of the remembered stays, with the latest as bit 0.
type history uint32

// stayCounts has a number for each of the remembered stays.
type stayCounts [rememberedStays]int

// add adds n to the count of each stay in h.
func (c *stayCounts) add(h history, n int) {
	for ; h != 0; h &= h - 1 {
		c[bits.TrailingZeros32(uint32(h))] += n
	}
}

// A reach is how much of the image a stream loads. Every reach includes the predicted pieces.
type reach struct {
	stays history // the pieces that these stays used
	all   bool
}

func (r reach) with(other reach) reach { return reach{r.stays | other.stays, r.all || other.all} }

// stays is the record. It is guarded by Pager.mu.
type stays struct {
	used  map[uint32]history       // by piece: the stays that used it. It is nil until the first lowering
	odds  [recentStays + 1]float64 // by the recent part of a piece's history
	heavy history                  // the stays that would have had limit faults, whichever earlier stay had been loaded
	limit int                      // so many faults start a stream of the whole image

	asleep bool   // the guest has not run since it was lowered
	match  *match // is nil until the stay's first fault
	stream *stream
}

// A match is what the faults of the stay in progress have shown. It leaves out the faults on pieces that were on their way.
type match struct {
	reach  reach // has been asked for
	faults int
	hits   stayCounts // the faults on each stay's pieces, since the last look for a match
	left   stayCounts // each stay's pieces that are outside reach, and have not had a fault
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

// covers reports whether a reach includes the pieces that have a history.
func (s *stays) covers(r reach, h history) bool {
	predicted := h != 0 && s.odds[h&recentStays] >= predictAt
	return predicted || r.all || h&r.stays != 0
}

// firstReach returns what to load as soon as the guest wakes. That is everything if three of the last four stays were heavy.
func (s *stays) firstReach() reach {
	return reach{all: bits.OnesCount32(uint32(s.heavy&recentStays)) >= 3}
}

// likelierFirst orders histories by how likely their pieces are to be used.
func (s *stays) likelierFirst(a, b history) int {
	byOdds := cmp.Compare(s.odds[b&recentStays], s.odds[a&recentStays])
	return cmp.Or(byOdds, bits.OnesCount32(uint32(b))-bits.OnesCount32(uint32(a)))
}

// fault is told of a fault on a piece. If more is set, a wider reach has become worth streaming.
func (s *stays) fault(number uint32) (to reach, more bool) {
	if s.match == nil {
		s.match = new(match)
		s.widen(s.firstReach())
	}
	m := s.match
	h := s.used[number]
	if s.covers(m.reach, h) {
		return m.reach, false
	}
	m.faults++
	m.hits.add(h, 1)
	m.left.add(h, -1)
	if m.faults >= s.limit {
		s.widen(reach{all: true})
		return m.reach, true
	}
	if m.faults%matchFaults != 0 {
		return m.reach, false
	}
	// A stay that touched most of memory explains any faults, so the smallest that explains them is the best guess.
	best := -1
	for stay, hits := range m.hits {
		if 2*hits >= matchFaults && (best < 0 || m.left[stay] < m.left[best]) {
			best = stay
		}
	}
	m.hits = stayCounts{}
	if best < 0 || m.left[best] > piecesPerFault*m.faults {
		return m.reach, false
	}
	s.widen(reach{stays: 1 << best})
	return m.reach, true
}

// widen adds to the match's reach, and counts what is then left of each stay.
func (s *stays) widen(by reach) {
	m := s.match
	m.reach = m.reach.with(by)
	m.left = stayCounts{}
	for _, h := range s.used {
		if !s.covers(m.reach, h) {
			m.left.add(h, 1)
		}
	}
}

// record adds a stay. touched has every piece that the guest has, and says whether the stay used it.
func (s *stays) record(touched map[uint32]bool, imageBytes int64) {
	var seen, usedAgain [recentStays + 1]float64
	unpredicted := 0
	var explained stayCounts // the unpredicted pieces that each earlier stay used
	used := make(map[uint32]history, len(s.used))
	for number, wasUsed := range touched {
		before := s.used[number]
		seen[before&recentStays]++
		after := before << 1
		if wasUsed {
			after |= 1
			usedAgain[before&recentStays]++
			if !s.covers(reach{}, before) {
				unpredicted++
				explained.add(before, 1)
			}
		}
		if after != 0 {
			used[number] = after
		}
	}
	s.limit = max(fewFaults, len(touched)/faultPieces, int(imageBytes/faultBytes))
	heavy := unpredicted-slices.Max(explained[:]) >= s.limit
	s.match = nil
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
