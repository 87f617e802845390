package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

const (
	// A running instance's RAM is measured this often.
	measureEvery = 200 * time.Millisecond

	stopping, draining = "the node is stopping", "the node is draining"
)

// localActor is an actor that has requests, an incarnation or an instance on this node.
//
//	instance    inc
//	nil      nil    asleep, on disk or in the store
//	frozen   nil    asleep on some rung, as a cache of the checkpoint at clean
//	frozen   set    off its worker, but not yet saved and released
//	running  set    on a worker
type localActor struct {
	node     *Node
	id       actor.ID
	uid      actor.UID
	template string
	log      *slog.Logger
	notified chan struct{}
	scope    *tracing.Scope // of its instances' reads
	// cutting is set while the instance's changes are copied, which takes as long as they are many.
	cutting atomic.Bool

	// Guarded by Node.mu.
	mailbox        mailbox.Box[*queuedRequest]
	waitingFor     string // what a request that expires is told
	saveErr        error  // of the latest save that has ended. Unlike incarnation.failure, it outlasts the start of a pause
	waking         bool   // it has been given a worker, and has not yet used it
	drops          []drop
	hint           hint
	deleted        bool
	endIncarnation context.CancelCauseFunc // ends the latest incarnation, if there has been one
	lastFence      actor.Fence             // that incarnation's
	published      *incarnation            // inc, once it has an instance
	reboot         *reboot                 // only run clears it
	starting       starting
	limits         []*queuedRequest // changes of limits, in order. Only run removes them

	// The rest belongs to run.
	instance    Instance
	frozen      bool
	cachedRoot  actor.Root
	disk        int64 // the actor's own limit on it when instance started
	inc         *incarnation
	fence       actor.Fence // the highest that this node has seen
	pause       *pause
	fork        *fork
	lastWake    wakeReport
	workingSet  workingSet
	yielded     time.Time // when it last gave up a worker
	resumed     bool      // it was resumed here, and has had no request since
	movable     bool      // its last request was ready to try another node
	keepRunning bool      // it should run although no request asks for that
	growth      lifecycle.Growth

	// These are zero unless it is idle on a worker.
	idleSince time.Time
	computing lifecycle.Computing

	move       *move // in progress
	memory     memoryState
	dropped    bool          // a client has parked it, so it stays parked until a request or a hint comes
	workerWait time.Duration // see lifecycle.WorkerWait
}

func newLocalActor(n *Node, rec actor.Record) *localActor {
	return &localActor{node: n, id: rec.ID, uid: rec.UID, template: rec.Template, log: n.cfg.Log.With("actor", rec.ID), notified: make(chan struct{}, 1),
		scope: tracing.NewScope(nil), waitingFor: "the actor was still being woken"}
}

// notify makes run look again.
func (a *localActor) notify() {
	select {
	case a.notified <- struct{}{}:
	default:
	}
}

func (a *localActor) running() bool { return a.instance != nil && !a.frozen }

// view is a copy of what other goroutines change, and of all else that lifecycle asks.
type view struct {
	*lifecycle.Facts
	head     *queuedRequest
	order    schedule.Order
	closing  time.Time
	draining time.Time
	deleted  bool
	drops    []drop
	hinted   actor.Record // the record that came with the hint
	reboot   *reboot
	limits   *queuedRequest
	failure  error
	activity
}

func (a *localActor) observe() view {
	v := a.observeShared()
	v.failure = a.failure(v)
	v.Broken = v.failure != nil
	if a.inc != nil && a.inc.save != nil {
		v.Inc.UploadEnded = closed(a.inc.save.done)
	}
	v.Rebooting = v.reboot != nil
	v.LimitsWaiting = v.limits != nil
	v.DropAsked = len(v.drops) > 0
	v.Draining = !v.draining.IsZero()
	v.Moving = a.move != nil
	v.Arriving = a.workingSet.done != nil || a.workingSet.cold || a.workingSet.fresh
	return v
}

func (a *localActor) observeShared() view {
	n := a.node
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	v := view{order: n.table.Order(a.uid), closing: n.closing, draining: n.draining, deleted: a.deleted, drops: a.drops}
	v.Facts = &lifecycle.Facts{Now: now, Order: v.order, Crowded: n.table.Crowded(), Overdue: n.table.Overdue(a.uid, now), Closing: !n.closing.IsZero(), Pausing: a.pause != nil, Forking: a.fork != nil,
		HasInstance: a.instance != nil, Frozen: a.frozen, Unused: a.lastWake.unused, WokeAt: a.lastWake.at, GrewAt: a.growth.At(), Yielded: a.yielded,
		Workers: n.cfg.Workers, Movable: a.movable, Resumed: a.resumed, KeepRunning: a.keepRunning, Fence: a.fence}
	if len(a.limits) > 0 {
		v.limits = a.limits[0]
	}
	v.reboot = a.reboot
	v.CheckpointEvery = n.cfg.CheckpointEvery
	if set := a.workingSet; set.far && !set.cold {
		v.Fetched, v.Refetch = set.fetchedAt, n.table.RefetchDelay()
	}
	v.Refetch = max(v.Refetch, a.workerWait)
	v.ComputingUntil = a.computing.Until()
	v.Move = n.table.Move(a.uid)
	v.hinted = a.hint.record
	v.FillReasons = lifecycle.FillReasons{HintedUntil: a.hint.until, Doubted: a.hint.doubted, Costly: a.memory.costly}
	if !a.dropped && len(a.drops) == 0 && a.memory.awake > 0 { // It has been lowered before.
		v.FillReasons.DueAt = n.predictor.Due(a.uid)
	}
	if v.Closing {
		turnBack(a.mailbox.Drain(), peer.Busy, stopping)
	} else if !v.draining.IsZero() {
		a.leaveLocked(v)
	}
	if slot := a.mailbox.Head(); slot != nil {
		req := slot.Value
		v.head, v.Head = req, &lifecycle.Request{Pause: req.Kind == peer.Pause, Fork: req.Kind == peer.Fork, Held: req.Record.Held(), Fence: req.Fence(),
			WorkerWait: req.WorkerWait, Arrived: slot.Arrived, Queued: req.queued, Deadline: req.deadline}
	}
	if inc := a.inc; inc != nil {
		v.activity = inc.activity
		v.Inc = &lifecycle.Incarnation{Fence: inc.rec.Fence, Epoch: inc.epoch, AwaitingResponse: inc.awaitingResponse, Working: inc.working,
			Finishing: inc.working > 0 && !v.ReachedOrSetAlarm(inc.finishByLocked(now)), Open: inc.open,
			HoldUntil: inc.holdUntil, LastBusy: inc.lastBusy, DialAt: inc.dialAt,
			Dirty: inc.dirty, DueAt: inc.dueAt, Awaited: inc.awaited, Failed: inc.failure != nil, RetryAt: inc.retryAt}
		v.Inc.UnsavedAt = inc.oldestUnsavedLocked()
		if inc.save != nil {
			v.Inc.Uploading = inc.save.began
		}
	}
	return v
}

func (a *localActor) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		v := a.observe()
		if a.step(v) {
			continue
		}
		a.watchCatalog(v)
		if !a.updateScheduler(v.State()) {
			return
		}
		var crashed, ended, uploaded, moved <-chan struct{}
		if a.instance != nil {
			crashed = a.instance.Done()
		}
		if a.inc != nil {
			ended = a.inc.ctx.Done()
			if a.inc.save != nil {
				uploaded = a.inc.save.done
			}
		}
		if a.move != nil {
			moved = a.move.done
		}
		if a.running() || a.move != nil {
			v.ReachedOrSetAlarm(time.Now().Add(measureEvery))
		}
		timer.Stop()
		if !v.Alarm.IsZero() {
			timer.Reset(time.Until(v.Alarm))
		}
		select {
		case <-a.notified:
		case <-timer.C:
		case <-crashed:
		case <-ended:
		case <-uploaded:
		case <-moved:
		case <-a.workingSet.done:
		}
	}
}

// step does the most urgent thing, and reports whether there was one.
func (a *localActor) step(v view) bool {
	for action := lifecycle.Next(v.Facts); action != lifecycle.Wait; action = lifecycle.Next(v.Facts) {
		if a.do(action, v) {
			return true
		}
		v.Skip(action)
	}
	return false
}

// do carries out an action. It returns false if the action has to wait for something, so that a less urgent one may be done.
// Each method whose name begins with "step" reports the same.
func (a *localActor) do(action lifecycle.Action, v view) bool {
	switch action {
	case lifecycle.Fail:
		a.fail(v.failure)
	case lifecycle.Commit:
		a.commit(v)
	case lifecycle.Reboot:
		return a.stepReboot(v)
	case lifecycle.SetLimits:
		a.changeLimits(v.limits)
	case lifecycle.Fetch:
		return a.stepFetch(v)
	case lifecycle.Drop:
		return a.stepDrop(v)
	case lifecycle.CheckHint:
		return a.stepHint(v)
	case lifecycle.Move:
		return a.stepMove(v)
	case lifecycle.RejectStale:
		a.withdraw(v.head, peer.Stale, "the actor had moved")
	case lifecycle.BeginFork:
		a.beginFork(v.head)
	case lifecycle.FinishFork:
		return a.stepFork(v)
	case lifecycle.BeginPause:
		a.beginPause(v.head)
	case lifecycle.Leave:
		return a.stepLeave(v)
	case lifecycle.ResumeHold:
		a.keepRunning = true
	case lifecycle.EndStreams:
		a.endStreams(v)
		return false
	case lifecycle.Freeze:
		a.freeze(v)
	case lifecycle.Release:
		a.release()
	case lifecycle.Cut:
		a.cut(v)
	case lifecycle.Wake:
		return a.stepWake(v)
	case lifecycle.TryElsewhere:
		a.resumed = false
		a.turnBackAll(peer.Busy, a.node.explain("no worker was free"))
	case lifecycle.Deliver:
		a.tryDeliver(v.head)
	default:
		panic(fmt.Sprintf("unknown action %d", action))
	}
	return true
}

// updateScheduler tells the scheduler what the local actor holds and needs. If that is
// nothing, it retires the local actor and returns false.
func (a *localActor) updateScheduler(s schedule.State) bool {
	s.Cold = a.workingSet.cold
	s.Fresh = a.workingSet.fresh
	if a.instance != nil {
		s.Bytes = max(1, a.instance.Resident())
	}
	a.measureRungs(&s)
	a.watchIdle(s.Idle)
	n := a.node
	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.planLocked()
	asked := a.mailbox.Len() > 0 || len(a.drops) > 0 || a.reboot != nil || len(a.limits) > 0 || time.Now().Before(a.hint.until)
	if !s.Wants && a.instance == nil && a.workingSet.done == nil && a.move == nil && !asked {
		n.table.Remove(a.uid)
		delete(n.actors, a.uid)
		return false
	}
	a.expectLocked(&s)
	a.addRungCostsLocked(&s)
	n.table.Update(a.uid, s)
	if a.running() && n.table.Pressed() {
		a.instance.Trim()
	}
	a.waking = a.waking && a.running() && a.lastWake.unused
	if a.reboot != nil {
		a.waitingFor = "the actor was being rebooted"
	} else if a.pause != nil {
		a.waitingFor = "the actor was being paused"
	} else if a.fork != nil {
		a.waitingFor = "the actor was being forked"
	} else if a.running() {
		a.waitingFor = cmp.Or(a.inc.obstacle, "the actor was busy with earlier requests")
	} else if s.Cold && n.table.RefetchDelay() > 0 {
		a.waitingFor = "the store was busy, and the actor's memory and files had not yet come"
	} else if s.Wants && n.table.Order(a.uid) != schedule.Run {
		a.waitingFor = noWorker
	}
	return true
}

// watchIdle samples the processor time of an instance that is idle on a worker, and decides whether it should be filled meanwhile.
func (a *localActor) watchIdle(idle bool) {
	meter, ok := a.instance.(Meter)
	if !ok || !idle {
		a.idleSince = time.Time{}
		a.computing = lifecycle.Computing{}
		return
	}
	now := time.Now()
	a.idleSince = cmp.Or(a.idleSince, now)
	// Requests that follow one another closely do not wait for a sample.
	if now.Sub(a.idleSince) >= lifecycle.SampleEvery && a.computing.Due(now) {
		a.computing.Sample(meter.CPUTime(), now)
		if a.move == nil && a.inc != nil {
			a.decideFill()
		}
	}
}

func (a *localActor) withdraw(req *queuedRequest, reason peer.Reason, detail string) {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	turnBack(a.mailbox.Withdraw(req.slot), reason, detail)
}

func (a *localActor) turnBackAll(reason peer.Reason, detail string) {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	turnBack(a.mailbox.Drain(), reason, detail)
}

// take claims a request. From then on it does not expire.
func (a *localActor) take(req *queuedRequest) (ok, late bool) {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if req.ctx.Err() != nil {
		turnBack(a.mailbox.Withdraw(req.slot), peer.Stale, "an earlier request was withdrawn")
	}
	return a.mailbox.Take(req.slot)
}

// freeze gives up the worker, and decides when the actor will be saved.
func (a *localActor) freeze(v view) {
	a.awaitLowering()
	if err := a.interruptibly(a.instance.Freeze); err != nil {
		a.fail(err)
		return
	}
	now := time.Now()
	a.frozen = true
	a.yielded = now
	a.node.mu.Lock()
	nextRequest := now.Add(a.node.predictor.Next(a.uid, now))
	a.inc.dueAt = v.SaveAt(nextRequest)
	a.node.mu.Unlock()
	a.recordWakeCost() // The scheduler needs this before it can choose to lower the instance.
	a.updateScheduler(schedule.State{})
}

// discard closes the instance without waiting for that.
func (a *localActor) discard() {
	if a.instance != nil {
		a.stopMove()
		a.node.closeLater(a.instance)
		a.instance = nil
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
