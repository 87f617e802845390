package sim

import (
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// localActor is an actor that has requests, an incarnation or a guest on a node. It models the type of that name in
// internal/node, where its fields are described. Both take their actions from lifecycle.Next.
type localActor struct {
	node     *node
	simActor *simActor
	task     *task
	changed  bool // changed is set if the facts may have changed since they were last gathered.

	mailbox mailbox.Box[*queuedRequest]
	waking  bool // waking is set if the actor has been given a worker, and has not yet used it.
	waits   bool // waits is set while the actor counts in node.waiting.
	dropped bool // dropped is set if a router has said that the frozen copy is of no use.
	movable bool

	lastDeadline time.Time

	guest      *guest
	frozen     bool
	cachedRoot actor.Root
	inc        *incarnation
	fence      actor.Fence
	pause      *queuedRequest
	lastWake   wake
	yielded    time.Time
	growth     lifecycle.Growth
	turns      lifecycle.Turns
	arrival    arrival
	move       *move
	workerWait time.Duration
	waited     *queuedRequest // waited is the request for whose sake the actor last stopped resting.
}

// wake describes a wake, for the first request after it.
type wake struct {
	unused bool
	from   string
	at     time.Time
}

// incarnation is the time for which a node holds an actor under one fence.
type incarnation struct {
	lifecycle.Incarnation
	rec         actor.Record
	over        error       // over says why the incarnation has ended, once anyone knows that it has.
	endRecorded latch       // endRecorded is closed once the registry knows that too.
	head        actor.Epoch // head is the newest complete checkpoint.
	headMoved   latch
	save        *save
	uncutAt     time.Time     // uncutAt is when the oldest answer began that is in no cut.
	recordedAt  time.Duration // recordedAt is when the catalog has the activation, or zero once the node knows that.
}

// save is a cut that is being uploaded.
type save struct {
	ownership.Checkpoint
	done bool
}

func (r *localActor) notify() {
	r.changed = true
	r.task.notify()
}

func (r *localActor) head() *queuedRequest {
	if slot := r.mailbox.Head(); slot != nil {
		return slot.Value
	}
	return nil
}

// observe gathers the facts that package lifecycle decides on.
func (r *localActor) observe(f *lifecycle.Facts) {
	n := r.node
	uid := r.simActor.uid
	now := n.time()
	*f = lifecycle.Facts{
		Now:             now,
		Order:           n.table.Order(uid),
		Move:            n.table.Move(uid),
		Crowded:         n.table.Crowded(),
		Turn:            n.table.Turn(uid),
		WorkerFree:      n.table.WorkerFree(),
		MustShareWorker: n.table.Overdue(uid, now),
		Workers:         n.self.Workers,
		CheckpointEvery: n.cfg.CheckpointEvery,
		Broken:          r.failure() != nil,
		DropAsked:       r.dropped,
		Arriving:        r.arrival.fetch != nil || r.arrival.cold || r.arrival.fresh,
		Pausing:         r.pause != nil,
		HasInstance:     r.guest != nil,
		Frozen:          r.frozen,
		Unused:          r.lastWake.unused,
		WokeAt:          r.lastWake.at,
		GrewAt:          r.growth.At(),
		Yielded:         r.yielded,
		Turns:           r.turns,
		Movable:         r.movable,
		GoesHome:        r.guest != nil && r.guest.goesHome,
		Fence:           r.fence,
		Moving:          r.move != nil,
		FillReasons:     lifecycle.FillReasons{Costly: r.guest != nil && r.guest.costly},
	}
	if r.arrival.far && !r.arrival.cold {
		f.Fetched = r.arrival.fetchedAt
		f.Refetch = n.table.RefetchDelay()
	}
	if r.guest != nil {
		f.Refetch = max(f.Refetch, r.workerWait)
	}
	if l := r.head(); l != nil {
		f.Head = r.withLimitedWait(l)
		f.Refetch = max(f.Refetch, l.homeWait)
	}
	if inc := r.inc; inc != nil {
		inc.UploadEnded = inc.save != nil && inc.save.done
		inc.MayRest = !n.cfg.naive && !n.cfg.oldProtocol && (!inc.rec.Unsaved || inc.save != nil)
		f.Inc = &inc.Incarnation
	}
}

// withLimitedWait returns the facts of the first request. That of a resting actor waits briefly for a worker, and only once.
func (r *localActor) withLimitedWait(l *queuedRequest) *lifecycle.Request {
	head := l.Request
	head.LastDeadline = r.lastDeadline
	switch {
	case r.inc != nil && r.inc.Resting && head.WorkerWait <= placement.RoundWorkerWait:
		head.WorkerWait = min(head.WorkerWait, placement.LastNodeWorkerWait)
	case r.waited != nil && r.waited.routedRequest == l.routedRequest && head.WorkerWait <= placement.LastNodeWorkerWait:
		head.Queued = r.waited.Queued
	}
	return &head
}

// failure returns why the guest must be thrown away, or nil if it is sound.
func (r *localActor) failure() error {
	if r.guest != nil && r.guest.crashed {
		return errCrashed
	}
	if r.inc == nil {
		return nil
	}
	head := r.head()
	if r.inc.over != nil || head != nil && head.Record.Fence > r.inc.Fence {
		return actor.ErrFenced
	}
	return nil
}

func (r *localActor) run(t *task) {
	f := new(lifecycle.Facts)
	for {
		r.changed = false
		r.observe(f)
		if f.Running() && r.guest.loading && f.Head == nil && !f.Busy() { // Its request has gone.
			r.endLoading()
			continue
		}
		if r.step(f) {
			continue
		}
		s := f.State()
		s.Wants = s.Wants || r.savesOnWorker(f)
		if !r.updateScheduler(s) {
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
	for action := lifecycle.Next(f); action != lifecycle.Wait; action = lifecycle.Next(f) {
		if r.do(action, f) {
			return true
		}
		f.Skip(action)
	}
	return false
}

// do carries out an action. It returns false if the action has to wait for something.
func (r *localActor) do(action lifecycle.Action, f *lifecycle.Facts) bool {
	head := r.head()
	switch action {
	case lifecycle.Fail:
		r.fail(r.failure())
	case lifecycle.Commit:
		r.commit(f)
	case lifecycle.Fetch:
		return r.stepFetch(f)
	case lifecycle.Drop:
		r.dropped = false
		if r.inc == nil {
			r.guest = nil
		}
	case lifecycle.SetAside:
		return r.setAside(f)
	case lifecycle.Move:
		return r.stepMove(f)
	case lifecycle.CutLocally:
		r.cutLocally()
	case lifecycle.RejectStale:
		r.withdraw(head)
	case lifecycle.BeginPause:
		if ok, _ := r.mailbox.Take(&head.slot); ok {
			r.pause = head
		}
	case lifecycle.Leave:
		if !r.pause.canceled {
			return false
		}
		r.pause = nil
	case lifecycle.Freeze:
		r.freeze(f)
	case lifecycle.Preempt:
		return r.preempt()
	case lifecycle.Continue:
		r.continueGuest()
	case lifecycle.Release:
		if r.inc.Resting {
			r.waited = head
		}
		rec := r.inc.rec
		r.apply(ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: rec.Head, Seq: rec.Seq}))
	case lifecycle.Rest:
		r.inc.Resting = true
	case lifecycle.Cut:
		r.cut(f)
	case lifecycle.Wake:
		r.wake(head)
	case lifecycle.TryElsewhere:
		turnBack(r.mailbox.Drain(), peer.Busy)
	case lifecycle.Deliver:
		if r.guest.loading && !f.Unused { // Only the request that woke the guest is delivered without a worker.
			r.endLoading()
			break
		}
		if !f.Busy() {
			r.turns.NoteBusy(f.Now)
		}
		r.deliver(head)
	default:
		panic(fmt.Sprintf("the simulator has no model of action %d", action))
	}
	return true
}

// updateScheduler tells the scheduler what the actor holds and needs.
// If that is nothing, it removes the actor from the node and returns false.
func (r *localActor) updateScheduler(s schedule.State) bool {
	n := r.node
	uid := r.simActor.uid
	s.Awake = r.guest != nil && !r.frozen
	running := s.Awake && !r.turns.Stopped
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
		s.Bytes = r.guest.holds(r.guest.rung)
	} else if !s.Wants && r.mailbox.Len() == 0 && r.arrival.fetch == nil && r.move == nil {
		n.table.Remove(uid)
		delete(n.actors, uid)
		return false
	}
	if running && !r.lastWake.unused && !r.inc.AwaitingResponse {
		n.sizes.Observe(uid, r.simActor.rec.Template, s.Bytes)
	}
	if r.growth.MayGrow(s, s.Awake && r.guest.rung == schedule.Frozen, n.time()) {
		s.Expect = n.sizes.Expect(uid, r.simActor.rec.Template)
	}
	if n.cfg.naive {
		s.MayStepAside = false
		s.Deadline = time.Time{}
	} else {
		r.addToReport(&s)
	}
	n.table.Update(uid, s)
	r.waking = r.waking && running && r.lastWake.unused
	return true
}

// addToReport adds what the naive policy does not tell the scheduler.
func (r *localActor) addToReport(s *schedule.State) {
	g := r.guest
	s.Kind = r.simActor.rec.Template
	s.Dormant = r.simActor.dormant
	s.Answering = r.inc != nil && r.inc.Working > 0
	s.Loading = g == nil && r.head() != nil || g != nil && g.loading && s.Awake && !s.Idle
	if s.Wants && (s.Answering || !s.Awake) {
		s.Length = r.node.lengths.Least(r.simActor.uid, r.simActor.rec.Template)
	}
	if g != nil {
		r.addRungs(s)
	}
}

// endLoading stops a guest that has loaded, unless it has a worker.
func (r *localActor) endLoading() {
	n, g := r.node, r.guest
	uid := r.simActor.uid
	g.loading = false
	n.table.EndLoading(uid)
	if !n.table.HasWorker(uid) {
		n.planNow()
	}
	if !n.table.HasWorker(uid) {
		r.turns.NoteLoaded(n.time())
		g.stopped = true
	}
	r.notify()
}

func (r *localActor) withdraw(l *queuedRequest) {
	turnBack(r.mailbox.Withdraw(&l.slot), peer.Stale)
	r.notify()
}

// freeze gives up the worker, and decides when the actor will be saved.
func (r *localActor) freeze(f *lifecycle.Facts) {
	r.stopLowering()
	r.guest.loading = false
	r.guest.stopped = false
	r.frozen = true
	r.yielded = f.Now
	if r.node.cfg.naive && f.Head == nil {
		r.inc.DueAt = f.Now
		return
	}
	if !r.node.cfg.naive && !r.node.cfg.oldProtocol {
		r.recordWakeCost()
	}
	r.inc.DueAt = f.SaveAt(f.Now.Add(r.node.predictor.Next(r.simActor.uid, f.Now)))
	r.updateScheduler(schedule.State{})
}

// preempt gives up the worker at the end of a time slice. The model can interrupt only a tool's run, and returns false at other times.
// Its guests never block, so there is no model of lifecycle.Stop.
func (r *localActor) preempt() bool {
	g := r.guest
	if g.tool == nil || r.node.cfg.naive {
		return false
	}
	now := r.node.time()
	r.turns.NoteStop(now, true)
	r.turns.RunnableAt = now
	g.stopped = true
	g.tool.notify()
	r.updateScheduler(schedule.State{})
	return true
}

// continueGuest lets a stopped guest run on the worker that it has been given.
func (r *localActor) continueGuest() {
	if r.turns.Aside != schedule.NoMove {
		r.beginRise()
	}
	r.turns.NoteContinue(r.node.time())
	r.inc.Dirty = true
	r.guest.release()
}

// wake gets the guest running.
func (r *localActor) wake(l *queuedRequest) {
	r.waking = true
	if r.inc == nil && r.cachedRoot != l.Record.Head.Root {
		r.guest = nil // The actor has run elsewhere since.
	}
	var from string
	if r.guest == nil {
		from = r.tier(l.Record)
	} else {
		from = r.beginRise()
	}
	if r.inc == nil && !r.activate(l.Record) {
		r.withdraw(l)
		return
	}
	now := r.node.time()
	delete(r.node.homebound, r.simActor)
	r.frozen = false
	r.inc.Resting = false
	r.turns = lifecycle.Turns{}
	r.inc.Dirty = true
	r.inc.LastBusy = now
	r.lastWake = wake{unused: true, from: from, at: now}
}

func (r *localActor) tier(rec actor.Record) string {
	defer delete(r.node.fetched, rec.Head.Root)
	if !r.node.fetched[rec.Head.Root] && r.node.cache.has(r.simActor, rec.Head.Root) {
		return "disk"
	}
	return "remote"
}

// activate begins an incarnation. The guest starts while the registry is asked.
func (r *localActor) activate(rec actor.Record) bool {
	n, g := r.node, r.guest
	if g == nil {
		g = n.start(r.simActor, rec.Head.Root)
	}
	now, undone, err := n.apply(r.task, forever, r.simActor, ownership.Activate(rec, n.self.Holder))
	g.started.wait(r.task, forever)
	if err != nil {
		return false
	}
	r.inc = &incarnation{Incarnation: lifecycle.Incarnation{Fence: now.Fence, Epoch: now.Epoch}, rec: now, head: rec.Head.Epoch}
	if !n.cfg.oldProtocol {
		r.inc.recordedAt = r.simActor.recordedAt
	}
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
	rec, _, err := r.node.apply(r.task, forever, r.simActor, s)
	if err != nil {
		r.fail(err)
		return false
	}
	inc.rec = rec
	if !rec.Held() {
		r.cachedRoot = rec.Head.Root
		if r.guest.goesHome {
			r.node.homebound[r.simActor] = true
		}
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
	if r.guest != nil {
		r.guest.release()
	}
	r.guest = nil
	if inc == nil {
		return
	}
	inc.over = cause
	if cause != actor.ErrFenced {
		// An error means that another node has made this step.
		_, _, _ = r.node.apply(r.task, forever, r.simActor, ownership.Abandon(inc.rec))
	}
	if r.pause != nil {
		r.pause.turnBack(peer.Stale)
	}
	r.ended(cause)
}

// ended forgets an incarnation that has ended in the registry.
func (r *localActor) ended(cause error) {
	inc := r.inc
	inc.over = cause
	r.inc = nil
	r.pause = nil
	r.fence = inc.Fence + 1
	inc.endRecorded.close()
	inc.headMoved.close()
	r.mailbox.Reset()
}

// cut begins a checkpoint.
func (r *localActor) cut(f *lifecycle.Facts) {
	n := r.node
	inc := r.inc
	g := r.guest
	r.stopLowering()
	s := &save{Checkpoint: ownership.Checkpoint{Head: actor.Head{Epoch: inc.Epoch}, Seq: inc.rec.Seq, Busy: f.Busy()}}
	s.Root.Pack = ownership.FirstOrphan(inc.rec)
	r.updateScheduler(schedule.State{Wants: f.Running() || r.savesOnWorker(f), Saving: true})
	g.cut(r.task, s.Root, func() {
		s.done = true
		r.notify()
	})
	inc.save = s
	inc.Uploading = n.time()
	inc.Epoch++
	inc.Dirty = f.Running()
	inc.DueAt = time.Time{}
	inc.uncutAt = time.Time{}
	if s.Busy {
		inc.DueAt = f.Now.Add(n.cfg.CheckpointEvery)
	}
}

// commit completes a checkpoint that has been uploaded.
func (r *localActor) commit(f *lifecycle.Facts) {
	inc := r.inc
	s := inc.save
	step := ownership.Commit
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
