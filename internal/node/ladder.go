package node

import (
	"cmp"
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// A resident moves its guest between rungs when the scheduler says so. A move runs in a goroutine of its own, so that
// the resident can take a request at any moment. A request ends a lowering, and runs beside a fill.
// It waits only for the start of a frozen guest, which is work that its own wake would have to do.

// moveTimeout keeps a disk or a store that does not answer from using up the few moves that may run at once.
const moveTimeout = time.Minute

// move is a change of rung in progress.
type move struct {
	kind      schedule.Move
	guest     Guest // nil if the move starts one
	before    int64 // the RAM that the guest held
	began     time.Time
	cancel    context.CancelFunc
	cancelled bool
	done      chan struct{}

	// These are set only if the move starts a guest.
	record actor.Record
	from   string // the tier

	// These are complete once done is closed.
	started Guest
	err     error
}

func (m *move) stop() {
	m.cancelled = true
	m.cancel()
}

// starts reports whether m, which may be nil, is the start of a frozen guest.
func (m *move) starts() bool { return m != nil && m.guest == nil }

// standing is what a resident knows of its guest's memory. It is reset with each new guest.
type standing struct {
	// partial is set if the guest was restored from packs, and has not been filled since. Some of its pages are only there.
	partial bool
	// filled is set from a fill until the guest is next lowered.
	filled bool
	// costly is set if the guest has run while some of its memory was missing, and is lifecycle.WorthFilling.
	costly bool
	// comingFrom names the tier that a fill has begun to bring the guest from, and has not finished.
	comingFrom string
	// awake is the most RAM that the guest has held just before a lowering. It is zero until the first.
	awake int64
	// image is the RAM that its compressed image holds. A wake gives that back only once it has loaded all the pages.
	image int64

	// These describe its latest wake.
	wokeFrom     schedule.Rung
	restore      time.Duration
	stalledUntil time.Duration // Meter.Stalled at that moment
	useObserved  bool          // the node's Costs know what the guest has used since
}

// A drop is a call of Node.Drop that waits for the resident.
type drop struct {
	park bool // see peer.Drop
	done chan struct{}
}

// stepMove begins, stops or completes a move.
func (r *resident) stepMove(v view) bool {
	m := r.move
	switch {
	case m == nil:
		return r.beginMove(v)
	case closed(m.done):
		r.move = nil
		r.endMove(m)
	case !m.cancelled && r.shouldStop(m, v):
		m.stop()
	default:
		return false
	}
	return true
}

func (r *resident) shouldStop(m *move, v view) bool {
	switch {
	case v.Closing || v.deleted:
		return true
	case m.kind.Lowers():
		return v.head != nil || v.reboot != nil || v.ReasonToFill() == schedule.Hinted
	case m.starts():
		outdated := v.head != nil && v.head.Record.Head.Root != m.record.Head.Root
		return outdated || v.reboot != nil || v.order == schedule.Displace || v.order == schedule.Evict && v.head == nil
	}
	return false
}

func (r *resident) beginMove(v view) bool {
	switch reason := v.ReasonToFill(); {
	case v.Move.Lowers() && v.MayLower() && r.guest.Rung() < v.Move.Target():
		r.lower(v.Move)
	case v.Move != schedule.Fill || reason == schedule.NoReason || len(v.drops) > 0:
		return false
	case r.guest == nil:
		r.startAhead(v.hinted)
	case !r.standing.filled:
		r.n.cfg.Metrics.Fills.WithLabelValues(reason.String()).Inc()
		r.fill()
	default:
		return false
	}
	return true
}

// launch runs m's work in the background.
func (r *resident) launch(m *move, work func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.n.ctx, moveTimeout)
	m.began = time.Now()
	m.cancel = cancel
	m.done = make(chan struct{})
	r.move = m
	go func() {
		defer close(m.done)
		defer cancel()
		m.err = work(ctx)
	}()
}

func (r *resident) lower(kind schedule.Move) {
	m := &move{kind: kind, guest: r.guest, before: r.guest.Resident()}
	if r.guest.Rung() == schedule.Frozen {
		r.standing.awake = max(r.standing.awake, m.before)
	}
	r.standing.filled = false
	r.standing.costly = r.standing.costly && r.standing.partial // A whole guest is not raised only to be lowered again.
	r.launch(m, func(ctx context.Context) error { return m.guest.Lower(ctx, kind.Target()) })
}

func (r *resident) fill() {
	m := &move{kind: schedule.Fill, guest: r.guest}
	if r.guest.Rung() == schedule.Parked {
		r.standing.comingFrom = "disk"
	}
	r.launch(m, func(ctx context.Context) error { return m.guest.Fill(iopriority.With(ctx, iopriority.Background)) })
}

// startAhead starts a frozen guest for a hint. The fill is a second move, since only a guest can say how much RAM that needs.
func (r *resident) startAhead(rec actor.Record) {
	m := &move{kind: schedule.Fill, record: rec, from: r.tier(rec)}
	r.launch(m, func(ctx context.Context) (err error) {
		m.started, err = r.n.startFrozen(r.scope.In(ctx), rec)
		return err
	})
}

func (r *resident) endMove(m *move) {
	if m.err == nil && !m.cancelled {
		to := m.kind.Target().String()
		if m.starts() {
			to = "started"
		}
		r.n.cfg.Metrics.MoveSeconds.WithLabelValues(to).Observe(time.Since(m.began).Seconds())
	} else if !m.cancelled {
		r.n.cfg.Metrics.MoveFailures.Inc()
	}
	switch {
	case m.starts():
		r.endStart(m)
	case m.guest != r.guest: // It has been closed meanwhile.
	case m.kind == schedule.Fill:
		r.endFill(m)
	default:
		r.endLowering(m)
	}
}

func (r *resident) endStart(m *move) {
	if r.inc != nil || r.guest != nil { // A reboot has begun meanwhile, with a guest of its own and perhaps from a later head.
		m.stop()
	}
	if m.err != nil || m.cancelled {
		if m.started != nil {
			r.n.closeLater(m.started)
		}
		if !m.cancelled {
			r.log.Info("could not prefetch the actor", "error", m.err)
		}
		r.forgetHint()
		return
	}
	r.guest = m.started
	r.frozen = true
	r.clean = m.record.Head.Root
	r.disk = m.record.Limits.Disk
	r.standing = standing{partial: true, comingFrom: m.from}
	r.n.cfg.Passed("prefetch")
}

func (r *resident) endFill(m *move) {
	if m.cancelled {
		return
	}
	// A fill that failed is not tried again. The guest gets each page when it needs it, as if there had been no fill.
	r.standing.filled = true
	r.standing.costly = false
	if m.err != nil {
		r.log.Info("could not fill the guest", "error", m.err)
		return
	}
	r.standing.partial = false
	r.standing.image = 0
	r.standing.comingFrom = ""
	r.n.cfg.Passed("fill")
}

func (r *resident) endLowering(m *move) {
	if m.err != nil && !m.cancelled && r.inc == nil {
		r.log.Warn("could not lower the guest, so it will wake from its packs", "error", m.err)
		r.discard()
		return
	}
	if m.err != nil || r.guest.Rung() != m.kind.Target() {
		return
	}
	r.standing.image = 0
	if m.kind == schedule.Compress {
		r.standing.image = imageSize(r.guest.Resident(), r.guest.Footprint(schedule.Parked))
		share := float64(r.guest.Resident()) / float64(max(m.before, 1))
		r.n.mu.Lock()
		r.n.costs.ObserveShrink(r.template, share, time.Now())
		r.n.mu.Unlock()
	}
	r.n.cfg.Passed("lower")
}

// stepDrop parks or closes a guest that is only a cache.
func (r *resident) stepDrop(v view) bool {
	evict := v.ShouldEvict()
	if !evict && len(v.drops) == 0 {
		return false
	}
	r.forgetHint()
	r.standing.costly = false
	v.Rise = lifecycle.Rise{}
	park := !evict
	for _, d := range v.drops {
		park = park && d.park
	}
	switch cache := r.guest != nil && r.inc == nil; {
	case r.move.starts():
		r.move.stop()
		return false // Its end brings the resident back here.
	case !cache:
	case park && (!v.MayLower() || r.guest.Rung() == schedule.Parked && r.move == nil):
		r.dropped = true
	case park && r.move != nil:
		if r.move.kind != schedule.Park {
			r.move.stop()
		}
		return false
	case park && r.hasRoomToPark():
		r.lower(schedule.Park)
		return true
	default:
		if evict {
			r.n.cfg.Metrics.Evictions.Inc()
		}
		r.stopMove()
		r.guest.Close()
		r.guest = nil
	}
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	for _, d := range v.drops {
		close(d.done)
	}
	r.drops = r.drops[len(v.drops):]
	return true
}

func (r *resident) hasRoomToPark() bool {
	image := imageSize(r.guest.Footprint(schedule.Compressed), r.guest.Footprint(schedule.Parked))
	more := image - r.guest.DiskBytes()
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	return r.n.table.HasRoomToPark(more)
}

// imageSize returns about how large the image is of a guest that holds so many bytes on the two lower rungs.
func imageSize(compressed, parked int64) int64 { return max(compressed-parked, 0) }

// stopMove stops the guest's move, if it has one, and does not wait for that.
func (r *resident) stopMove() {
	if r.move != nil && !r.move.starts() {
		r.move.stop()
	}
}

// awaitLowering comes before a freeze. The wake before it has stopped any lowering, but that may not have noticed yet,
// and it must not find the guest frozen again with changes that are not saved.
func (r *resident) awaitLowering() {
	if r.move != nil && r.move.kind.Lowers() {
		<-r.move.done
	}
}

// noteWakeFromGuest comes before a guest that the resident has kept is thawed. It returns the tier for Torpor-Woke-From.
func (r *resident) noteWakeFromGuest() string {
	s := &r.standing
	if r.move != nil && r.move.kind.Lowers() {
		r.move.stop()
	}
	s.wokeFrom = r.guest.Rung()
	s.stalledUntil = stalled(r.guest)
	s.useObserved = false
	r.n.cfg.Metrics.RungWakes.WithLabelValues(s.wokeFrom.String()).Inc()
	from := cmp.Or(s.comingFrom, "memory")
	s.comingFrom = ""
	if s.wokeFrom == schedule.Parked {
		return "disk"
	}
	return from
}

// noteStay comes after a freeze. It records what the wake before has cost.
func (r *resident) noteStay() {
	r.judgeFill()
	s, n := &r.standing, r.n
	// What a partial guest waits for after a wake from an image is mostly its packs, and says nothing of the image.
	if s.wokeFrom == schedule.Closed || s.wokeFrom != schedule.Frozen && !s.partial {
		cost := s.restore + stalled(r.guest) - s.stalledUntil
		n.mu.Lock()
		defer n.mu.Unlock()
		n.costs.ObserveWake(r.uid, r.template, s.wokeFrom, cost)
	}
}

// judgeFill comes when the guest has answered and is at rest. It decides whether a fill would spare its next requests a wait.
//
// Preconditions: r.inc != nil.
func (r *resident) judgeFill() {
	s, n := &r.standing, r.n
	if s.filled || !s.partial && s.awake == 0 { // Nothing is missing.
		return
	}
	own := schedule.Use{Stalled: stalled(r.guest), Holds: r.guest.Resident()}
	if !s.partial {
		own.Stalled -= s.stalledUntil
	}
	lacks := r.guest.Footprint(schedule.Frozen) - own.Holds
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.wokeFrom != schedule.Frozen && !s.useObserved {
		s.useObserved = true
		n.costs.ObserveUse(r.template, own)
	}
	regular := lifecycle.Regular(uint64(r.inc.rec.Seq), s.wokeFrom != schedule.Closed || n.costs.Knows(r.uid))
	fits := own.Holds+lacks <= n.table.Memory()/2
	s.costly = regular && fits && lifecycle.WorthFilling(own, n.costs.Heaviest(r.template), lacks)
}

func stalled(g Guest) time.Duration {
	if m, ok := g.(Meter); ok {
		return m.Stalled()
	}
	return 0
}

// weighLadder adds the guest's place on the ladder to a report. It asks the kernel, so it is called without the lock.
func (r *resident) weighLadder(s *schedule.State) {
	if r.move != nil && (r.move.starts() || r.move.guest == r.guest) {
		s.Moving = r.move.kind
	}
	if r.guest == nil {
		if r.move.starts() {
			s.Bytes = 1
		}
		return
	}
	s.Rung = r.guest.Rung()
	s.Disk = r.guest.DiskBytes()
	s.Filled = r.standing.filled
	if s.Moving == schedule.Fill || s.Reason != schedule.NoReason || !s.Wants {
		s.Footprint[schedule.Frozen] = r.guest.Footprint(schedule.Frozen) + r.standing.image // at the height of a fill
	}
	if !s.Wants {
		s.Footprint[schedule.Compressed] = r.guest.Footprint(schedule.Compressed)
		s.Footprint[schedule.Parked] = r.guest.Footprint(schedule.Parked)
	}
}

// priceLadderLocked completes that report with what the node has measured.
func (r *resident) priceLadderLocked(s *schedule.State) {
	n := r.n
	awake := max(s.Bytes, r.standing.awake)
	if r.guest == nil {
		awake = n.sizes.Expect(r.uid, r.template)
		s.Footprint[schedule.Frozen] = awake
	}
	s.Imaged = r.guest != nil && !s.Filled && s.Moving != schedule.Fill && s.Bytes < r.standing.awake/4*3
	if s.Expect > 0 && (s.Imaged || s.Rung != schedule.Frozen) {
		s.Expect = max(s.Expect, awake+r.standing.image)
	}
	if s.Rung == schedule.Frozen && s.Footprint[schedule.Compressed] > 0 {
		likely := int64(n.costs.Shrink(r.template, time.Now()) * float64(s.Bytes))
		s.Footprint[schedule.Compressed] = max(s.Footprint[schedule.Compressed], likely)
	}
	s.Image = imageSize(s.Footprint[schedule.Compressed], s.Footprint[schedule.Parked])

	s.Cost = n.costs.Wake(r.uid, r.template, awake)
	r.patience = 0
	if r.guest != nil && (!r.standing.partial || r.standing.costly) || s.Moving == schedule.Fill {
		// Closing such a guest loses more than one wake from packs shows: each later tool would miss other pages.
		// And a disk that is slow for its image would be slower for its packs.
		guess := schedule.Guess(schedule.Closed, max(awake, s.Footprint[schedule.Frozen]))
		s.Cost[schedule.Closed] = max(s.Cost[schedule.Closed], guess, 3*s.Cost[schedule.Parked])
		s.Whole = true
		r.patience = lifecycle.Patience(s.Cost, s.Rung)
	}
}
