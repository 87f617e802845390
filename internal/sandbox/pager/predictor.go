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
	rememberedPeriods = 32
	// recentPeriods picks the last four from a history.
	recentPeriods = 0b1111
	// A piece is predicted if its odds are at least predictAt. If that leaves out too much, a few faults bring the rest.
	predictAt = 0.5
	// Each stay moves the odds so much of the way to what it showed.
	learningRate = 0.25

	// After every matchFaults faults, the pager looks for an earlier stay that used at least half of those pieces.
	matchFaults = 8
	// It loads that stay only if it has at most piecesPerFault pieces left for each fault so far.
	piecesPerFault = 32

	// A fault takes about as long as streaming faultPieces does, or as reading faultBytes from a disk. Once a stay's
	// faults have taken as long as a stream of the whole image would, and are at least minFaultLimit, that stream begins.
	faultPieces, faultBytes = 24, 300 << 10
	minFaultLimit           = 64
)

// A history has a bit for each of the remembered stays, with the latest as bit 0.
type history uint32

// periodCounts has a number for each of the remembered stays.
type periodCounts [rememberedPeriods]int

// add adds n to the count of each stay in h.
func (c *periodCounts) add(h history, n int) {
	for ; h != 0; h &= h - 1 {
		c[bits.TrailingZeros32(uint32(h))] += n
	}
}

// A streamScope is how much of the image a stream loads. Every reach includes the predicted pieces.
type streamScope struct {
	periods history // the pieces that these stays used
	all     bool
}

func (r streamScope) with(other streamScope) streamScope {
	return streamScope{r.periods | other.periods, r.all || other.all}
}

// predictor is the record. It is guarded by Pager.mu.
type predictor struct {
	used       map[uint32]history         // by piece: the stays that used it. It is nil until the first lowering
	odds       [recentPeriods + 1]float64 // by the recent part of a piece's history
	heavy      history                    // the stays that would have had limit faults, whichever earlier stay had been loaded
	faultLimit int                        // so many faults start a stream of the whole image

	asleep bool   // the guest has not run since it was lowered
	match  *match // is nil until the stay's first fault
	stream *imageStream
}

// A match is what the faults of the stay in progress have shown. It leaves out the faults on pieces that were on their way.
type match struct {
	scope  streamScope // has been asked for
	faults int
	hits   periodCounts // the faults on each stay's pieces, since the last look for a match
	left   periodCounts // each stay's pieces that are outside reach, and have not had a fault
}

// firstOdds guess that a guest uses again what it used last time, or nearly always.
func firstOdds() (odds [recentPeriods + 1]float64) {
	for recent := range uint8(len(odds)) {
		odds[recent] = 0.15 * float64(bits.OnesCount8(recent))
		if recent&1 != 0 {
			odds[recent] += 0.3
		}
	}
	return odds
}

// covers reports whether a reach includes the pieces that have a history.
func (s *predictor) covers(r streamScope, h history) bool {
	predicted := h != 0 && s.odds[h&recentPeriods] >= predictAt
	return predicted || r.all || h&r.periods != 0
}

// firstScope returns what to load as soon as the guest wakes. That is everything if three of the last four stays were heavy.
func (s *predictor) firstScope() streamScope {
	return streamScope{all: bits.OnesCount32(uint32(s.heavy&recentPeriods)) >= 3}
}

// likelierFirst orders histories by how likely their pieces are to be used.
func (s *predictor) likelierFirst(a, b history) int {
	byOdds := cmp.Compare(s.odds[b&recentPeriods], s.odds[a&recentPeriods])
	return cmp.Or(byOdds, bits.OnesCount32(uint32(b))-bits.OnesCount32(uint32(a)))
}

// fault is told of a fault on a piece. If more is set, a wider reach has become worth streaming.
func (s *predictor) fault(number uint32) (to streamScope, more bool) {
	if s.match == nil {
		s.match = new(match)
		s.widen(s.firstScope())
	}
	m := s.match
	h := s.used[number]
	if s.covers(m.scope, h) {
		return m.scope, false
	}
	m.faults++
	m.hits.add(h, 1)
	m.left.add(h, -1)
	if m.faults >= s.faultLimit {
		s.widen(streamScope{all: true})
		return m.scope, true
	}
	if m.faults%matchFaults != 0 {
		return m.scope, false
	}
	// A stay that touched most of memory explains any faults, so the smallest that explains them is the best guess.
	best := -1
	for period, hits := range m.hits {
		if 2*hits >= matchFaults && (best < 0 || m.left[period] < m.left[best]) {
			best = period
		}
	}
	m.hits = periodCounts{}
	if best < 0 || m.left[best] > piecesPerFault*m.faults {
		return m.scope, false
	}
	s.widen(streamScope{periods: 1 << best})
	return m.scope, true
}

// widen adds to the match's reach, and counts what is then left of each stay.
func (s *predictor) widen(by streamScope) {
	m := s.match
	m.scope = m.scope.with(by)
	m.left = periodCounts{}
	for _, h := range s.used {
		if !s.covers(m.scope, h) {
			m.left.add(h, 1)
		}
	}
}

// record adds a stay. touched has every piece that the guest has, and says whether the stay used it.
func (s *predictor) record(touched map[uint32]bool, imageBytes int64) {
	var seen, usedAgain [recentPeriods + 1]float64
	unpredicted := 0
	var explained periodCounts // the unpredicted pieces that each earlier stay used
	used := make(map[uint32]history, len(s.used))
	for number, wasUsed := range touched {
		before := s.used[number]
		seen[before&recentPeriods]++
		after := before << 1
		if wasUsed {
			after |= 1
			usedAgain[before&recentPeriods]++
			if !s.covers(streamScope{}, before) {
				unpredicted++
				explained.add(before, 1)
			}
		}
		if after != 0 {
			used[number] = after
		}
	}
	s.faultLimit = max(minFaultLimit, len(touched)/faultPieces, int(imageBytes/faultBytes))
	heavy := unpredicted-slices.Max(explained[:]) >= s.faultLimit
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

// recordPeriodLocked adds the stay that has just ended to the record.
//
// Preconditions: p.mu is held.
func (p *Pager) recordPeriodLocked(imageBytes int64) {
	if p.predictor.asleep {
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
	p.predictor.record(touched, imageBytes)
	p.pattern = accessPattern{}
	p.pageTableScans = 0
}
