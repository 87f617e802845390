package sim

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// This file models the rungs, as ladder.go in internal/node has them. journal/ladder.md has the measurements behind its costs.
const (
	// A lowering takes this much processor time.
	loweringBase   = 50 * time.Millisecond
	loweringPerMiB = time.Millisecond
	// A fill takes this much for each MiB that it loads.
	fillPerMiB = 6 * time.Millisecond
	// An image is one part in compression of the memory that it holds. That is a guess.
	compression = 2
)

// move is a change of rung in progress.
type move struct {
	kind            schedule.Move
	guest           *guest
	done, cancelled bool
}

// memory is what a node knows of a guest's memory.
type memory struct {
	rung schedule.Rung
	// wokeFrom is the rung of its latest wake. The guest has yet to pay for that while rising is set.
	wokeFrom schedule.Rung
	rising   bool
	stalled  time.Duration // stalled is what that wake has added to its request.

	costly, transient bool // These are as in the node's memoryState.
}

func (g *guest) image() int64 { return (g.ramBytes - g.node.cfg.Actor.Sandbox) / compression }

// lacks returns the bytes of its memory that only its packs have.
func (g *guest) lacks() int64 { return g.node.cfg.Actor.Sandbox + g.node.cfg.Actor.Memory - g.ramBytes }

// holds returns the RAM that the guest would hold on a rung.
func (g *guest) holds(on schedule.Rung) int64 {
	switch on {
	case schedule.Compressed:
		return g.node.cfg.Actor.Sandbox + g.image()
	case schedule.Parked:
		return g.node.cfg.Actor.Sandbox
	}
	return g.ramBytes
}

// beginRise puts a guest on the top rung, and returns the value of Torpor-Woke-From.
func (r *localActor) beginRise() string {
	g := r.guest
	r.stopLowering()
	g.wokeFrom = g.rung
	g.rising = g.rung != schedule.Frozen
	g.rung = schedule.Frozen
	g.stalled = 0
	r.node.meter.rises[g.wokeFrom]++
	if g.wokeFrom == schedule.Parked {
		return "disk"
	}
	return "memory"
}

// rise has a guest that has woken from an image wait for the pages that it uses. The rest come in the background.
func (g *guest) rise(t *task) {
	if !g.rising {
		return
	}
	n := g.node
	began := n.now
	g.rising = false
	used := min(g.image()*compression, n.cfg.Actor.WorkingSet+n.cfg.Actor.Fresh)
	rest := g.image()*compression - used
	if g.wokeFrom == schedule.Parked {
		n.useDisk(iopriority.Prefetch, used/compression).wait(t, forever)
		n.useDisk(iopriority.Background, rest/compression)
	}
	n.compute(t, n.machine, schedule.Guess(schedule.Compressed, used), n.cfg.Costs.Cores)
	n.startWork(n.machine, loweringPerMiB*time.Duration(rest/mib), 1, func() {})
	g.stalled = n.now - began
}

// useDisk reads or writes so many bytes of an image.
func (n *node) useDisk(class iopriority.Class, bytes int64) *latch {
	return inParts(bytes, func(bytes int64, done func()) {
		n.transferInTurn(&n.direct, &iopriority.Request{Class: class, Since: n.time(), Bytes: bytes}, n.readDisk, done)
	})
}

// inParts transfers so many bytes one part after another, and returns a latch that is closed at the end.
func inParts(bytes int64, transfer func(bytes int64, done func())) *latch {
	ended := new(latch)
	var next func()
	next = func() {
		part := min(bytes, readSize)
		bytes -= part
		if part > 0 {
			transfer(part, next)
		} else {
			ended.close()
		}
	}
	next()
	return ended
}

func (r *localActor) stopLowering() {
	if r.move != nil && r.move.kind.Lowers() {
		r.move.cancelled = true
	}
}

// stepMove begins, stops or completes a move.
func (r *localActor) stepMove(f *lifecycle.Facts) bool {
	m, g := r.move, r.guest
	switch next := f.NextMove(); {
	case m != nil && m.done:
		r.endMove(f)
	case m != nil:
		wanted := f.Head != nil || f.Stopped() && f.WantsWorker()
		if m.cancelled || !m.kind.Lowers() || !wanted || f.StaysAside() {
			return false
		}
		m.cancelled = true
	case g == nil:
		return false
	case next.Lowers() && f.MayLower() && g.rung < next.Target(), next == schedule.Fill && g.costly:
		r.move = &move{kind: next, guest: g}
		r.node.spawn(r.move.work(r))
	default:
		return false
	}
	return true
}

// work returns the task that takes the move's time.
func (m *move) work(r *localActor) func(*task) {
	n, g := r.node, m.guest
	return func(t *task) {
		if m.kind == schedule.Fill {
			arrived := inParts(g.lacks(), func(bytes int64, done func()) { n.read(g.simActor, iopriority.Background, n.time(), bytes, done) })
			n.compute(t, n.machine, fillPerMiB*time.Duration(g.lacks()/mib), 1)
			arrived.wait(t, forever)
		} else {
			n.compute(t, n.machine, loweringBase+loweringPerMiB*time.Duration(g.ramBytes/mib), 1)
		}
		if m.kind == schedule.Park && !m.cancelled {
			n.useDisk(iopriority.Background, g.image()).wait(t, forever)
		}
		m.done = true
		r.notify()
	}
}

func (r *localActor) endMove(f *lifecycle.Facts) {
	m, g := r.move, r.guest
	r.move = nil
	if m.cancelled || m.guest != g {
		return
	}
	g.rung = m.kind.Target()
	g.costly = false
	if m.kind == schedule.Fill {
		r.node.cache.add(r.simActor, g.root, g.lacks(), r.node.cfg.Actor.Memory)
		g.grow(g.lacks())
		r.node.meter.fills++
	} else if f.Stopped() {
		r.turns.LoweredAt = f.Now
	}
}

// setAside has a busy guest stopped and lowered. The model's guests never wait, so none is set aside for being quiet.
func (r *localActor) setAside(f *lifecycle.Facts) bool {
	if f.Running() && !r.preempt() {
		return false
	}
	r.turns.StepAside(f.Move, f.Now)
	r.node.meter.stepsAside++
	return true
}

// cutLocally takes the time of a cut that is never stored.
func (r *localActor) cutLocally() {
	n := r.node
	r.stopLowering()
	n.compute(r.task, n.machine, scale(n.cfg.Costs.Cut, n.slowdown()), 1)
	r.turns.CutLocally = true
}

// recordWakeCost follows a freeze. It notes what the last wake has cost, and decides whether the guest is worth a fill.
func (r *localActor) recordWakeCost() {
	n, g := r.node, r.guest
	uid, kind := r.simActor.uid, r.simActor.rec.Template
	own := schedule.Use{Stalled: g.stalled, Holds: g.ramBytes}
	regular := lifecycle.Regular(uint64(r.inc.rec.Seq), g.wokeFrom != schedule.Closed || n.costs.Knows(uid))
	if g.wokeFrom != schedule.Frozen {
		n.costs.ObserveUse(kind, own)
		n.costs.ObserveWake(uid, kind, g.wokeFrom, g.stalled)
	}
	if g.wokeFrom == schedule.Closed {
		n.costs.ObserveOneWake(kind, own.Holds)
	}
	g.transient = !lifecycle.LikelyToStay(n.costs.ArrivalsSince(uid), g.holds(schedule.Parked), n.table.Memory())
	room := lifecycle.Room{
		Whole: g.ramBytes + g.lacks(), Sandbox: g.holds(schedule.Parked), Touched: g.ramBytes, OneWake: n.costs.OneWake(kind),
		Others: n.table.Held() - g.ramBytes, Memory: n.table.Memory(),
	}
	fits := g.lacks() > 0 && room.Whole <= room.Memory/2 && room.WorthItsRoom()
	g.costly = regular && fits && !g.transient && lifecycle.WorthFilling(own, n.costs.Heaviest(kind), g.lacks())
	n.costs.ObserveSleep(uid, g.wokeFrom)
}

// addRungs adds the guest's place on the ladder to a report for the scheduler.
func (r *localActor) addRungs(s *schedule.State) {
	n, g := r.node, r.guest
	s.Rung = g.rung
	if r.move != nil && r.move.guest == g {
		s.Moving = r.move.kind
	}
	if aside := r.turns.Aside; s.Awake && aside.Lowers() && !s.Wants && g.rung < aside.Target() {
		s.Moving = aside // The cut that comes first is part of the move.
	}
	if g.rung == schedule.Parked {
		s.Disk = g.image()
	}
	if s.Expect > 0 {
		s.Expect = max(s.Expect, g.ramBytes)
	}
	s.Floor = g.holds(schedule.Parked)
	s.Footprint = [...]int64{g.ramBytes + g.lacks(), g.holds(schedule.Compressed), s.Floor}
	s.Image = g.image()
	s.Filled = !g.costly
	s.Transient = g.transient
	s.Cost = n.costs.Wake(r.simActor.uid, r.simActor.rec.Template, g.ramBytes)
	s.Whole = g.lacks() == 0 || g.costly
	r.workerWait = 0
	if s.Whole {
		s.Cost[schedule.Closed] = max(s.Cost[schedule.Closed], schedule.Guess(schedule.Closed, s.Footprint[schedule.Frozen]))
		r.workerWait = lifecycle.WorkerWait(s.Cost, s.Rung)
	}
}
