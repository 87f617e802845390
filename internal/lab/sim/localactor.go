package sim

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// localActor is an actor that has requests, an incarnation or a guest on a node.
// It acts on the same decisions as internal/node's, in the same order.
type localActor struct {
	node    *node
	subject *subject
	task    *task
	changed bool

	box     mailbox.Box[*queuedRequest]
	waking  bool // it has been given a worker, and has not yet used it
	waits   bool // it counts in node.waiting
	dropped bool // a router has said that its frozen copy is of no use
	movable bool

	guest   *guest
	frozen  bool
	clean   actor.Root
	inc     *incarnation
	fence   actor.Fence
	pause   *queuedRequest
	woke    wake
	yielded time.Time
	growth  lifecycle.Growth
	arrival arrival
}

// wake is for the first request after one.
type wake struct {
	unused bool
	from   string
	at     time.Time
}

type incarnation struct {
	lifecycle.Incarnation
	rec       actor.Record
	over      error       // why, once anyone knows that it is
	settled   latch       // the registry knows too
	head      actor.Epoch // the newest complete checkpoint
	headMoved latch
	save      *save
	uncutAt   time.Time // when the oldest answer that is in no cut began
}

// save is a cut that is being uploaded.
type save struct {
	ownership.Checkpoint
	done bool
}

func (r *localActor) poke() {
	r.changed = true
	r.task.poke()
}

func (r *localActor) head() *queuedRequest {
	if slot := r.box.Head(); slot != nil {
		return slot.Value
	}
	return nil
}

func (r *localActor) look(f *lifecycle.Facts) {
	n, uid := r.node, r.subject.uid
	now := n.time()
	*f = lifecycle.Facts{Now: now, Order: n.table.Order(uid), Crowded: n.table.Crowded(), Overdue: n.table.Overdue(uid, now), Pausing: r.pause != nil,
		HasInstance: r.guest != nil, Frozen: r.frozen, Unused: r.woke.unused, WokeAt: r.woke.at, GrewAt: r.growth.At(), Yielded: r.yielded,
		Workers: n.self.Workers, Movable: r.movable, Fence: r.fence}
	f.CheckpointEvery = n.cfg.CheckpointEvery
	if a := r.arrival; a.far && !a.cold {
		f.Fetched, f.Refetch = a.fetchedAt, n.table.RefetchDelay()
	}
	if l := r.head(); l != nil {
		f.Head = &l.Request
	}
	if r.inc != nil {
		f.Inc = &r.inc.Incarnation
	}
}

func (r *localActor) run(t *task) {
	for f := new(lifecycle.Facts); ; {
		r.changed = false
		r.look(f)
		if r.step(f) {
			continue
		}
		s := f.State()
		s.Wants = s.Wants || r.savesOnWorker(f)
		if !r.tell(s) {
			return
		}
		alarm := forever
		if !f.Alarm.IsZero() {
			alarm = f.Alarm.Sub(epoch)
		}
		t.await(alarm, func() bool { return r.changed })
	}
}

// step does the most urgent thing, and reports whether there was one.
func (r *localActor) step(f *lifecycle.Facts) bool {
	switch inc, l := r.inc, r.head(); {
	case r.guest != nil && r.guest.crashed:
		r.fail(errCrashed)
	case inc != nil && (inc.over != nil || l != nil && l.Record.Fence > inc.Fence):
		r.fail(actor.ErrFenced)
	case inc != nil && inc.save != nil && inc.save.done:
		r.commit(f)
	case r.stepFetch(f):
	case f.ShouldEvict(), r.dropped:
		r.dropped = false
		if inc == nil {
			r.guest = nil
		}
	case f.Stale():
		r.withdraw(l)
	case r.pause != nil && r.pause.canceled:
		r.pause = nil
	case inc != nil && r.pause == nil && l != nil && l.Pause && !inc.AwaitingResponse:
		if ok, _ := r.box.Take(&l.slot); ok {
			r.pause = l
		}
	case f.ShouldFreeze():
		r.freeze(f)
	case inc != nil && inc.save == nil && f.MayRelease():
		r.apply(ownership.CommitAndRelease(inc.rec, ownership.Checkpoint{Head: inc.rec.Head, Seq: inc.rec.Seq}))
	case f.ShouldCut():
		r.cut(f)
	case !f.Running() && f.WantsWorker() && f.Order == schedule.Run:
		r.wake(l)
	case !f.Running() && f.WantsWorker() && inc == nil && f.ShouldTryElsewhere():
		turnBack(r.box.Drain(), peer.Busy)
	case f.MayDeliver():
		r.deliver(l)
	default:
		return false
	}
	return true
}

// tell reports to the scheduler. If the local actor holds and needs nothing, it is retired, and tell returns false.
func (r *localActor) tell(s schedule.State) bool {
	n := r.node
	uid := r.subject.uid
	running := r.guest != nil && !r.frozen
	defer n.plan()
	if waits := s.Wants && !running; waits != r.waits {
		r.waits = waits
		if waits {
			n.waiting++
		} else {
			n.waiting--
		}
	}
	s.Cold = r.arrival.cold
	s.Fresh = r.arrival.fresh
	if r.guest != nil {
		s.Bytes = r.guest.resident
	} else if !s.Wants && r.box.Len() == 0 && r.arrival.fetch == nil {
		n.table.Remove(uid)
		delete(n.actors, uid)
		return false
	}
	if running && !r.woke.unused && !r.inc.AwaitingResponse {
		n.sizes.Observe(uid, r.subject.rec.Template, s.Bytes)
	}
	if r.growth.MayGrow(s, running, n.time()) {
		s.Expect = n.sizes.Expect(uid, r.subject.rec.Template)
	}
	n.table.Update(uid, s)
	r.waking = r.waking && running && r.woke.unused
	return true
}

func (r *localActor) withdraw(l *queuedRequest) {
	turnBack(r.box.Withdraw(&l.slot), peer.Stale)
	r.poke()
}

func (r *localActor) freeze(f *lifecycle.Facts) {
	r.frozen = true
	r.yielded = f.Now
	if r.node.cfg.naive && f.Head == nil {
		r.inc.DueAt = f.Now
		return
	}
	r.inc.DueAt = f.SaveAt(f.Now.Add(r.node.predictor.Next(r.subject.uid, f.Now)))
	r.tell(schedule.State{})
}

// wake gets the guest running.
func (r *localActor) wake(l *queuedRequest) {
	from := "memory"
	r.waking = true
	if r.inc == nil {
		if r.guest != nil && r.clean != l.Record.Head.Root {
			r.guest = nil // the actor has run elsewhere since
		}
		if r.guest == nil {
			from = r.tier(l.Record)
		}
		if !r.activate(l.Record) {
			r.withdraw(l)
			return
		}
	}
	now := r.node.time()
	r.frozen = false
	r.inc.Dirty = true
	r.inc.LastBusy = now
	r.woke = wake{unused: true, from: from, at: now}
}

func (r *localActor) tier(rec actor.Record) string {
	defer delete(r.node.fetched, rec.Head.Root)
	if !r.node.fetched[rec.Head.Root] && r.node.cache.has(r.subject, rec.Head.Root) {
		return "disk"
	}
	return "remote"
}

// activate begins an incarnation. The guest starts while the lease is taken.
func (r *localActor) activate(rec actor.Record) bool {
	n, g := r.node, r.guest
	if g == nil {
		g = n.start(r.subject, rec.Head.Root)
	}
	now, undone, err := n.apply(r.task, forever, r.subject, ownership.Activate(rec, n.self.Holder))
	g.started.wait(r.task, forever)
	if err != nil {
		return false
	}
	r.inc = &incarnation{Incarnation: lifecycle.Incarnation{Fence: now.Fence, Epoch: now.Epoch}, rec: now, head: rec.Head.Epoch}
	r.guest = g
	r.fence = now.Fence
	for _, e := range undone {
		e.Undone = true
		g.note(e)
	}
	return true
}

// apply makes a step of the incarnation, and ends it if that cannot be done or the step releases it.
func (r *localActor) apply(s ownership.Step) bool {
	inc := r.inc
	rec, _, err := r.node.apply(r.task, forever, r.subject, s)
	if err != nil {
		r.fail(err)
		return false
	}
	inc.rec = rec
	if !rec.Held() {
		r.clean = rec.Head.Root
		if r.pause != nil {
			r.pause.tell(0, checkpointed(rec), nil)
		}
		r.ended(actor.ErrFenced)
	}
	return true
}

// fail throws the guest away, and has the registry count what that loses.
func (r *localActor) fail(cause error) {
	inc := r.inc
	r.guest = nil
	if inc == nil {
		return
	}
	inc.over = cause
	if cause != actor.ErrFenced {
		_, _, _ = r.node.apply(r.task, forever, r.subject, ownership.Abandon(inc.rec)) // an error means that another has done it
	}
	if r.pause != nil {
		r.pause.turnBack(peer.Stale)
	}
	r.ended(cause)
}

func (r *localActor) ended(cause error) {
	inc := r.inc
	inc.over, r.inc, r.pause, r.fence = cause, nil, nil, inc.Fence+1
	inc.settled.close()
	inc.headMoved.close()
	r.box.Reset()
}

// cut begins a checkpoint.
func (r *localActor) cut(f *lifecycle.Facts) {
	n := r.node
	inc := r.inc
	g := r.guest
	s := &save{Checkpoint: ownership.Checkpoint{Head: actor.Head{Epoch: inc.Epoch}, Seq: inc.rec.Seq, Busy: f.Busy()}}
	s.Root.Pack = ownership.FirstOrphan(inc.rec)
	r.tell(schedule.State{Wants: f.Running() || r.savesOnWorker(f), Saving: true})
	g.cut(r.task, s.Root, func() {
		s.done = true
		r.poke()
	})
	inc.save, inc.Uploading, inc.Epoch, inc.Dirty, inc.DueAt = s, n.time(), inc.Epoch+1, !r.frozen, time.Time{}
	inc.uncutAt = time.Time{}
	if s.Busy {
		inc.DueAt = f.Now.Add(n.cfg.CheckpointEvery)
	}
}

func (r *localActor) commit(f *lifecycle.Facts) {
	inc, s, step := r.inc, r.inc.save, ownership.Commit
	if f.MayRelease() {
		step = ownership.CommitAndRelease
		s.Busy = false
	}
	if r.apply(step(inc.rec, s.Checkpoint)) {
		inc.save = nil
		inc.Uploading = time.Time{}
		inc.head = s.Epoch
		inc.UnsavedAt = inc.uncutAt
		inc.headMoved.close()
		inc.headMoved = latch{}
	}
}
