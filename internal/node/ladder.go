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

// A sleeping instance is on one of three rungs: frozen in RAM, compressed in RAM, or parked on the disk. To lower it is to
// move it down, which frees RAM. To fill it is to bring all that it will need back into RAM. See docs/architecture.md.
//
// An actor moves its instance when the scheduler says so. A move runs in a goroutine of its own, so that the actor
// can take a request at any moment. A request ends a lowering, and runs beside a fill. It waits only for the start
// of a frozen instance, which is work that its own wake would have to do.

// moveTimeout keeps a disk or a store that does not answer from using up the few moves that may run at once. It is a judgement.
const moveTimeout = time.Minute

// move is a change of rung in progress.
type move struct {
	kind      schedule.Move
	instance  Instance // instance is nil if the move starts one.
	before    int64    // before is the RAM that the instance held before a lowering.
	began     time.Time
	cancel    context.CancelFunc
	cancelled bool
	done      chan struct{}

	// These are set only if the move starts an instance.
	record actor.Record
	from   string // from is the value that Torpor-Woke-From will have.

	// These are complete once done is closed.
	started Instance
	err     error
}

func (m *move) stop() {
	m.cancelled = true
	m.cancel()
}

// starts reports whether m, which may be nil, is the start of a frozen instance.
func (m *move) starts() bool { return m != nil && m.instance == nil }

// memoryState is what a localActor knows of its instance's memory. It is reset with each new instance.
type memoryState struct {
	// partial is set if the instance was restored from packs or unloaded, and has not been filled since. Some of its pages are only there.
	partial bool
	// ownPacks is set if the instance was woken from a checkpoint of the actor's own, and not from its template.
	ownPacks bool
	// filled is set from a fill until the instance is next lowered.
	filled bool
	// costly is set if the instance has run while some of its memory was missing, and is lifecycle.WorthFilling.
	costly bool
	// transient is as in schedule.Ladder.
	transient bool
	// comingFrom is the value for Torpor-Woke-From if a request comes before a fill has finished.
	comingFrom string
	// awake is the most RAM that the instance has held just before a lowering. It is zero until the first.
	awake int64
	// beforeAside is the most that it has held just before it was set aside, since its latest wake. It may finish its work
	// without touching that memory again, and will still need it for the next request.
	beforeAside int64
	// guessed is the part of its RAM that had been loaded on a guess, when it was last measured.
	guessed int64
	// image is the RAM that its compressed image holds. A wake gives that back only once it has loaded all the pages.
	image int64

	// These describe the instance's latest wake.
	wokeFrom     schedule.Rung
	restore      time.Duration
	stalledUntil time.Duration // stalledUntil is what Instance.Stalled returned at the wake.
	useObserved  bool          // useObserved is set once the node's Costs know what the guest has used since.
}

// drop is a call of Node.Drop that waits for the actor's goroutine.
type drop struct {
	park bool // park is as in peer.Drop.
	done chan struct{}
}

// stepMove begins, stops or completes a move.
func (a *localActor) stepMove(v view) bool {
	m := a.move
	switch {
	case m == nil:
		return a.beginMove(v)
	case closed(m.done):
		a.move = nil
		a.endMove(m)
	case !m.cancelled && a.shouldStop(m, v):
		m.stop()
	default:
		return false
	}
	return true
}

// shouldStop reports whether a move in progress is no longer wanted.
func (a *localActor) shouldStop(m *move, v view) bool {
	switch {
	case v.deleted:
		return true
	case m.kind.Lowers() && v.StaysAside():
		return false
	case v.Closing:
		return true
	case m.kind.Lowers():
		return v.head != nil || v.Stopped() && v.WantsWorker() || v.reboot != nil || v.ReasonToFill() == schedule.Hinted
	case m.starts():
		outdated := v.head != nil && !v.head.Remembered && v.head.Record.Head.Root != m.record.Head.Root
		evicted := v.Order == schedule.Displace || v.Order == schedule.Evict && v.head == nil
		return outdated || evicted || v.reboot != nil
	}
	return false
}

// beginMove begins the move that the scheduler asks for, if it can be made now.
func (a *localActor) beginMove(v view) bool {
	reason := v.ReasonToFill()
	next := v.NextMove()
	switch {
	case next.Lowers() && v.MayLower() && a.instance.Rung() < next.Target():
		a.lower(next, iopriority.Background)
	case next != schedule.Fill || reason == schedule.NoReason || len(v.drops) > 0:
		return false
	case a.instance == nil:
		a.startAhead(v.hinted)
	case !a.memory.filled:
		a.node.cfg.Metrics.Fills.WithLabelValues(reason.String()).Inc()
		a.fill()
	default:
		return false
	}
	return true
}

// launch runs m's work in the background.
func (a *localActor) launch(m *move, work func(context.Context) error) {
	ctx, cancel := context.WithTimeout(a.node.ctx, moveTimeout)
	m.began = time.Now()
	m.cancel = cancel
	m.done = make(chan struct{})
	a.move = m
	go func() {
		defer close(m.done)
		defer cancel()
		m.err = work(ctx)
	}()
}

// lower begins to compress, park or unload the instance.
func (a *localActor) lower(kind schedule.Move, priority iopriority.Class) {
	m := &move{kind: kind, instance: a.instance, before: a.instance.Resident()}
	if a.instance.Rung() == schedule.Frozen {
		a.memory.awake = max(a.memory.awake, m.before)
	}
	if a.aside() {
		a.memory.beforeAside = max(a.memory.beforeAside, m.before)
	}
	a.memory.filled = false
	// An instance that has all its memory is not filled unasked, only to be lowered again.
	a.memory.costly = a.memory.costly && a.memory.partial
	a.memory.partial = a.memory.partial || kind == schedule.Unload
	a.launch(m, func(ctx context.Context) error {
		ctx = iopriority.With(ctx, priority)
		if kind == schedule.Unload {
			return m.instance.Unload(ctx)
		}
		return m.instance.Lower(ctx, kind.Target())
	})
}

// fill begins to bring all that the guest is likely to need into RAM.
func (a *localActor) fill() {
	m := &move{kind: schedule.Fill, instance: a.instance}
	if a.instance.Rung() == schedule.Parked {
		a.memory.comingFrom = "disk"
	}
	a.launch(m, func(ctx context.Context) error { return m.instance.Fill(iopriority.With(ctx, iopriority.Background)) })
}

// startAhead starts a frozen instance for a hint. The fill is a second move, since only an instance can say how much RAM that needs.
func (a *localActor) startAhead(rec actor.Record) {
	m := &move{kind: schedule.Fill, record: rec, from: a.tier(rec)}
	a.launch(m, func(ctx context.Context) (err error) {
		m.started, err = a.node.startFrozen(a.scope.In(ctx), rec)
		return err
	})
}

// endMove counts a move that has ended, and takes its result.
func (a *localActor) endMove(m *move) {
	if m.err == nil && !m.cancelled {
		to := m.kind.Target().String()
		if m.starts() {
			to = "started"
		}
		a.node.cfg.Metrics.MoveSeconds.WithLabelValues(to).Observe(time.Since(m.began).Seconds())
	} else if !m.cancelled {
		a.node.cfg.Metrics.MoveFailures.Inc()
	}
	switch {
	case m.starts():
		a.endStart(m)
	case m.instance != a.instance: // It has been closed meanwhile.
	case m.kind == schedule.Fill:
		a.endFill(m)
	default:
		a.endLowering(m)
	}
}

// endStart makes the instance that startAhead has started the actor's, or closes it if it is no longer wanted.
func (a *localActor) endStart(m *move) {
	// A reboot may have begun meanwhile, with an instance of its own and perhaps from a later head.
	if a.inc != nil || a.instance != nil {
		m.stop()
	}
	if m.err != nil || m.cancelled {
		if m.started != nil {
			a.node.closeLater(m.started)
		}
		if !m.cancelled {
			a.log.Info("could not prefetch the actor", "error", m.err)
		}
		a.forgetHint()
		return
	}
	a.adoptCache(m.started, m.record, m.from)
	a.node.cfg.Passed("prefetch")
}

func (a *localActor) endFill(m *move) {
	if m.cancelled {
		return
	}
	// A fill that failed is not tried again. The guest gets each page when it needs it, as if there had been no fill.
	a.memory.filled = true
	a.memory.costly = false
	if m.err != nil {
		a.log.Info("could not fill the guest", "error", m.err)
		return
	}
	a.memory.partial = false
	a.memory.image = 0
	a.memory.comingFrom = ""
	a.node.cfg.Passed("fill")
}

func (a *localActor) endLowering(m *move) {
	if m.err != nil && !m.cancelled && (a.state == cached || a.state == resting) {
		a.log.Warn("could not lower the guest, so it will wake from its packs", "error", m.err)
		a.discardSleeper()
		return
	}
	if m.err != nil && !m.cancelled && a.aside() && m.kind == schedule.Park {
		a.log.Warn("could not park the waiting guest, so it will come back from its packs", "error", m.err)
		a.turns.Aside = schedule.Unload
		return
	}
	if m.err != nil && !m.cancelled && a.stopped() {
		a.log.Warn("could not lower the waiting guest, so it stays in RAM", "error", m.err)
		a.inc.loweringFailedAt = time.Now()
	}
	if m.err != nil || a.instance.Rung() != m.kind.Target() {
		return
	}
	if a.aside() {
		a.turns.LoweredAt = time.Now()
	}
	a.memory.image = 0
	if m.kind == schedule.Compress {
		a.memory.image = imageSize(a.instance.Resident(), a.instance.Footprint(schedule.Parked))
		share := float64(a.instance.Resident()) / float64(max(m.before, 1))
		a.node.mu.Lock()
		a.node.costs.ObserveShrink(a.template, share, time.Now())
		a.node.mu.Unlock()
	}
	a.node.cfg.Passed("lower")
}

// stepDrop parks or closes an instance that is only a cache, because a router has asked for that or the scheduler needs the RAM.
// It then answers the calls of Node.Drop that wait.
func (a *localActor) stepDrop(v view) bool {
	evict := v.ShouldEvict()
	a.forgetHint()
	a.memory.costly = false
	v.FillReasons = lifecycle.FillReasons{}
	park := !evict // The instance is parked only if nobody wants it closed.
	for _, d := range v.drops {
		park = park && d.park
	}
	onlyACache := a.instance != nil && a.inc == nil
	switch {
	case a.move.starts():
		a.move.stop()
		return false // The drop goes on when the move has ended.
	case !onlyACache: // There is nothing to drop, or it is in use.
	case park && (!v.MayLower() || a.isParked()):
		a.dropped = true
	case park && a.move != nil:
		if a.move.kind != schedule.Park {
			a.move.stop()
		}
		return false
	case park && a.hasRoomToPark():
		a.lower(schedule.Park, iopriority.Upload) // A client waits for it, as for a save.
		return true
	case evict:
		a.node.cfg.Metrics.Evictions.Inc()
		a.detachInstance().Close()
	default:
		a.node.closeForClient(a.detachInstance())
	}
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	for _, d := range v.drops {
		close(d.done)
	}
	a.drops = a.drops[len(v.drops):]
	return true
}

func (a *localActor) isParked() bool { return a.instance.Rung() == schedule.Parked && a.move == nil }

func (a *localActor) hasRoomToPark() bool {
	image := imageSize(a.instance.Footprint(schedule.Compressed), a.instance.Footprint(schedule.Parked))
	more := image - a.instance.DiskBytes()
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	return a.node.table.HasRoomToPark(more)
}

// imageSize estimates the size of an instance's compressed image, from the RAM that the instance holds on the two lower rungs.
func imageSize(compressed, parked int64) int64 { return max(compressed-parked, 0) }

// stopMove stops the instance's move, if it has one, and does not wait for that.
func (a *localActor) stopMove() {
	if a.move != nil && !a.move.starts() {
		a.move.stop()
	}
}

// awaitLowering is called before a freeze, a stop or a cut. The last wake has stopped any lowering, but the
// lowering may not have noticed yet. It must not find the instance at rest again, with changes that no cut holds.
func (a *localActor) awaitLowering() {
	if a.move != nil && a.move.kind.Lowers() {
		a.move.stop() // A waiting guest is frozen or cut without a wake.
		<-a.move.done
	}
}

// noteWakeFromInstance is called before an instance that the actor has kept is thawed. It returns the value of Torpor-Woke-From.
func (a *localActor) noteWakeFromInstance() string {
	s := &a.memory
	if a.move != nil && a.move.kind.Lowers() {
		a.move.stop()
	}
	s.wokeFrom = a.instance.Rung()
	s.stalledUntil = a.instance.Stalled()
	s.useObserved = false
	a.node.cfg.Metrics.RungWakes.WithLabelValues(s.wokeFrom.String()).Inc()
	from := cmp.Or(s.comingFrom, "memory")
	s.comingFrom = ""
	if s.wokeFrom == schedule.Parked {
		return "disk"
	}
	return from
}

// recordWakeCost is called after a freeze. It tells the scheduler what the last wake has cost, with the guest's waits for pages.
func (a *localActor) recordWakeCost() {
	a.decideFill()
	s := &a.memory
	n := a.node
	// What a partial instance waits for after a wake from an image is mostly its packs, and says nothing of the image.
	fromWholeImage := s.wokeFrom != schedule.Frozen && !s.partial
	cost := s.restore + a.instance.Stalled() - s.stalledUntil
	n.mu.Lock()
	defer n.mu.Unlock()
	n.costs.ObserveSleep(a.uid, s.wokeFrom)
	if s.wokeFrom == schedule.Closed || fromWholeImage {
		n.costs.ObserveWake(a.uid, a.template, s.wokeFrom, cost)
	}
}

// decideFill is called when the guest has answered and is idle. It decides whether a fill would spare its next requests a wait.
//
// Preconditions: r.inc != nil.
func (a *localActor) decideFill() {
	s := &a.memory
	n := a.node
	if s.filled || !s.partial && s.awake == 0 { // Nothing is missing.
		return
	}
	own := schedule.Use{Stalled: a.instance.Stalled(), Holds: a.instance.Resident()}
	if !s.partial {
		own.Stalled -= s.stalledUntil
	}
	lacks := a.instance.Footprint(schedule.Frozen) - own.Holds
	parked := a.instance.Footprint(schedule.Parked)
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.wokeFrom != schedule.Frozen && !s.useObserved {
		s.useObserved = true
		n.costs.ObserveUse(a.template, own)
		if a.wokeFromOwnPacks() {
			n.costs.ObserveOneWake(a.template, own.Holds)
		}
	}
	wokeHereBefore := s.wokeFrom != schedule.Closed || n.costs.Knows(a.uid)
	regular := lifecycle.Regular(uint64(a.inc.rec.Seq), wokeHereBefore)
	memory := n.table.Memory() - n.lentMemory.Load()
	room := lifecycle.Room{
		Whole: own.Holds + lacks, Sandbox: parked, OneWake: n.costs.OneWake(a.template), Others: n.table.Held() - own.Holds, Memory: memory,
	}
	if s.partial {
		room.Touched = max(own.Holds, s.awake)
	}
	fits := room.Whole <= memory/2 && room.WorthItsRoom()
	s.transient = !lifecycle.LikelyToStay(n.costs.ArrivalsSince(a.uid), parked, memory)
	s.costly = regular && fits && !s.transient && lifecycle.WorthFilling(own, n.costs.Heaviest(a.template), lacks)
}

// measureRungs adds the instance's rung and sizes to a report for the scheduler. It asks the kernel, so it is called without the lock.
func (a *localActor) measureRungs(s *schedule.State) {
	if a.move != nil && (a.move.starts() || a.move.instance == a.instance) {
		s.Moving = a.move.kind
	}
	if a.instance == nil {
		if a.move.starts() {
			s.Bytes = 1
		}
		return
	}
	s.Rung = a.instance.Rung()
	if a.aside() && !s.Wants && s.Rung < a.turns.Aside.Target() {
		s.Moving = a.turns.Aside // The save that comes first is part of the move.
	}
	s.Disk = a.instance.DiskBytes()
	s.Filled = a.memory.filled
	s.Transient = a.memory.transient
	if s.Moving == schedule.Fill || s.Reason != schedule.NoReason || !s.Wants {
		// Near the end of a fill, the instance holds both its pages and its image.
		s.Footprint[schedule.Frozen] = a.instance.Footprint(schedule.Frozen) + a.memory.image
	}
	if !s.Wants {
		s.Footprint[schedule.Compressed] = a.instance.Footprint(schedule.Compressed)
		s.Footprint[schedule.Parked] = a.instance.Footprint(schedule.Parked)
	}
}

// addRungCostsLocked adds to that report what a wake from each rung would cost, from what the node has measured.
func (a *localActor) addRungCostsLocked(s *schedule.State) {
	n := a.node
	awake := max(s.Bytes, a.memory.awake)
	if a.instance == nil {
		awake = n.sizes.Expect(a.uid, a.template)
		s.Footprint[schedule.Frozen] = awake
	}
	// An instance that holds less than three quarters of what it did before its lowering still has much of its memory in the image.
	shrunken := s.Bytes < a.memory.awake/4*3
	s.Imaged = a.instance != nil && shrunken && !s.Filled && s.Moving != schedule.Fill
	if s.Expect > 0 && (s.Imaged || s.Rung != schedule.Frozen) {
		s.Expect = max(s.Expect, awake+a.memory.image)
	}
	if s.Rung == schedule.Frozen && s.Footprint[schedule.Compressed] > 0 {
		likely := int64(n.costs.Shrink(a.template, time.Now()) * float64(s.Bytes))
		s.Footprint[schedule.Compressed] = max(s.Footprint[schedule.Compressed], likely)
	}
	s.Image = imageSize(s.Footprint[schedule.Compressed], s.Footprint[schedule.Parked])

	s.Cost = n.costs.Wake(a.uid, a.template, awake)
	a.workerWait = 0
	wholeOrWorthFilling := a.instance != nil && (!a.memory.partial || a.memory.costly)
	if wholeOrWorthFilling || s.Moving == schedule.Fill {
		// Closing such an instance loses more than one wake from packs shows: each later tool would miss other pages.
		// And a disk that is slow for its image would be slower for its packs.
		guess := schedule.Guess(schedule.Closed, max(awake, s.Footprint[schedule.Frozen]))
		s.Cost[schedule.Closed] = max(s.Cost[schedule.Closed], guess, 3*s.Cost[schedule.Parked])
		s.Whole = true
		a.workerWait = lifecycle.WorkerWait(s.Cost, s.Rung)
	}
}
