package pager

import (
	"cmp"
	"math/bits"
	"slices"
)

// The predictor says which pieces of a guest's image to load before the guest asks for them. Here an awake period, or
// just period, lasts from one lowering to the next. For each piece, the predictor keeps a history of which of the last
// 32 periods used it. It uses the histories in two ways.
//
//   - Before the guest runs, it goes by odds. For each pattern that the last four periods can make, it knows the share
//     of such pieces that the next period went on to use. That tells a guest that returns to what it touched last from
//     one that runs another program each time.
//   - While the guest runs, its faults show which earlier period this one is like. The rest of that period's pieces are
//     then loaded.
//
// journal/parking.md and journal/cycle-cpu.md have the measurements.
const (
	rememberedPeriods = 32
	// recentPeriods is a mask that picks the last four periods from a history.
	recentPeriods = 0b1111
	// A piece is predicted if its odds are at least predictAt. If that leaves out too much, a few faults bring the rest.
	predictAt = 0.5
	// learningRate is how far each period moves the odds towards what it showed.
	learningRate = 0.25

	// After every matchFaults faults, the pager looks for an earlier period that used at least half of those pieces.
	matchFaults = 8
	// It loads that period only if that costs no more than the faults so far have. So each fault pays for
	// maxPiecesPerFault pieces, or for faultBytes of the image if that is fewer.
	maxPiecesPerFault = 32

	// A fault takes about as long as streaming faultPieces does, or as reading faultBytes from a disk. Once a period's
	// faults have taken as long as a stream of the whole image would, and are at least minFaultLimit, that stream begins.
	faultPieces   = 24
	faultBytes    = 300 << 10
	minFaultLimit = 64

	// V8 visits the first page of every 256 KiB of its heap at each request. To load a piece for each would load a quarter
	// of the heap. So if a piece is used again, and only for up to sparsePages pages, those stay in RAM while they are in use.
	sparsePages = 2
	// maxKept bounds those pages. It is enough for a heap of 1 GiB.
	maxKept = 16 << 20 / pageSize
)

// A history has a bit for each of the remembered periods, with the latest as bit 0.
type history uint32

// periodCounts has a number for each of the remembered periods.
type periodCounts [rememberedPeriods]int

// add adds n to the count of each period in h.
func (c *periodCounts) add(h history, n int) {
	for ; h != 0; h &= h - 1 {
		c[bits.TrailingZeros32(uint32(h))] += n
	}
}

// A streamScope says how much of the image a stream loads. Every scope includes the predicted pieces.
type streamScope struct {
	periods history // The scope includes the pieces that these periods used.
	all     bool    // The scope is the whole image.
}

// with returns the union of two scopes.
func (r streamScope) with(other streamScope) streamScope {
	return streamScope{periods: r.periods | other.periods, all: r.all || other.all}
}

// A predictor learns which pieces one guest uses. It is guarded by Pager.mu.
type predictor struct {
	used map[uint32]history         // used has the history of each piece. It is nil until the first lowering.
	odds [recentPeriods + 1]float64 // odds is the chance that a piece will be used, by the recent part of its history.
	// faultLimit is how many faults start a stream of the whole image.
	faultLimit int
	// piecesPerFault is how many pieces of an earlier period each fault pays for.
	piecesPerFault int
	// heavy has the periods that would have reached faultLimit, whichever earlier period had been loaded.
	heavy history

	asleep bool   // asleep is set from a lowering until the guest next runs.
	match  *match // match is nil until the period's first fault.
	stream *imageStream
}

// A match is what the faults of the period in progress have shown. It leaves out the faults on pieces that were on their way.
type match struct {
	scope  streamScope  // scope is what the stream has been asked for so far.
	faults int          // faults counts the faults on pieces outside the scope.
	hits   periodCounts // hits counts the faults on each period's pieces, since the last search for a match.
	left   periodCounts // left counts each period's pieces that are outside the scope.
}

// firstOdds returns the odds to begin with. They guess that a guest uses again what it used last time, or nearly
// always.
func firstOdds() (odds [recentPeriods + 1]float64) {
	for recent := range uint8(len(odds)) {
		odds[recent] = 0.15 * float64(bits.OnesCount8(recent))
		if recent&1 != 0 {
			odds[recent] += 0.3
		}
	}
	return odds
}

// covers reports whether a scope includes the pieces whose history is h.
func (s *predictor) covers(r streamScope, h history) bool {
	predicted := h != 0 && s.odds[h&recentPeriods] >= predictAt
	return predicted || r.all || h&r.periods != 0
}

// firstScope returns what to load as soon as the guest wakes. That is everything if three of the last four periods were heavy.
func (s *predictor) firstScope() streamScope {
	return streamScope{all: bits.OnesCount32(uint32(s.heavy&recentPeriods)) >= 3}
}

// likelierFirst orders histories by how likely their pieces are to be used.
func (s *predictor) likelierFirst(a, b history) int {
	byOdds := cmp.Compare(s.odds[b&recentPeriods], s.odds[a&recentPeriods])
	return cmp.Or(byOdds, bits.OnesCount32(uint32(b))-bits.OnesCount32(uint32(a)))
}

// fault is told of a fault on a piece. If more is set, a wider scope has become worth streaming.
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
	// A period that touched most of memory explains any faults, so the smallest that explains them is the best guess.
	best := -1
	for period, hits := range m.hits {
		if 2*hits >= matchFaults && (best < 0 || m.left[period] < m.left[best]) {
			best = period
		}
	}
	m.hits = periodCounts{}
	if best < 0 || m.left[best] > s.piecesPerFault*m.faults {
		return m.scope, false
	}
	s.widen(streamScope{periods: 1 << best})
	return m.scope, true
}

// widen adds to the match's scope, and counts what is then left of each period.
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

// record adds a period. touched has every piece that the guest has, and says whether the period used it.
func (s *predictor) record(touched map[uint32]bool, imageBytes int64) {
	var seen, usedAgain [recentPeriods + 1]float64
	unpredicted := 0
	var explained periodCounts // explained counts the unpredicted pieces that each earlier period used.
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
	s.piecesPerFault = min(maxPiecesPerFault, int(faultBytes*int64(len(touched))/max(imageBytes, 1)))
	heavy := unpredicted-slices.Max(explained[:]) >= s.faultLimit
	s.match = nil
	s.asleep = true

	if s.used == nil {
		// Nothing could have predicted the first period. If it was heavy it was probably a boot, which says nothing about the next.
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

// worthKeeping returns the pages of a piece that should stay in RAM. used is the piece's pages that the period has used,
// and kept is the pages that stayed last time. All are sets of the block's pages.
func (s *predictor) worthKeeping(number uint32, used, kept uint64) uint64 {
	usedLastTime := s.used[number]&1 != 0
	if usedLastTime && bits.OnesCount64(used) <= sparsePages {
		return used
	}
	return used & kept
}

// recordPeriodLocked adds the period that has just ended to the predictor, and chooses the pages that stay in RAM.
//
// Preconditions: p.mu is held.
func (p *Pager) recordPeriodLocked(imageBytes int64) {
	if p.predictor.asleep {
		return
	}
	touched := map[uint32]bool{}
	room := maxKept
	for n, b := range p.blocks.all() {
		keptBefore := b.kept
		b.kept = 0
		if b.stored == 0 {
			continue
		}
		usedOfBlock := b.stored &^ b.absent & (b.used | ^p.shared.cold[n].Load())
		for number := range piecesOf(n, b.stored) {
			used := usedOfBlock & pieceMask(number)
			if room > 0 {
				keep := p.predictor.worthKeeping(number, used, keptBefore)
				b.kept |= keep
				room -= bits.OnesCount64(keep)
			}
			touched[number] = used&^b.kept != 0
		}
	}
	p.predictor.record(touched, imageBytes)
	p.pattern = accessPattern{}
	p.pageTableScans = 0
}
