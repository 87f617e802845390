package node

import (
	"cmp"
	"context"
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
	// A running guest's RAM is measured this often.
	weighEvery = 200 * time.Millisecond

	stopping, draining = "the node is stopping", "the node is draining"
)

// resident is an actor that has letters, an incarnation or a guest on this node.
//
//	guest    inc
//	nil      nil    asleep, on disk or in the store
//	frozen   nil    asleep on some rung, as a cache of the checkpoint at clean
//	frozen   set    off its worker, but not yet saved and released
//	running  set    on a worker
type resident struct {
	n        *Node
	id       actor.ID
	uid      actor.UID
	template string
	log      *slog.Logger
	poked    chan struct{}
	scope    *tracing.Scope // of its guests' reads
	// cutting is set while the guest's changes are copied, which takes as long as they are many.
	cutting atomic.Bool

	// Guarded by Node.mu.
	box        mailbox.Box[*letter]
	waitingFor string // what a letter that expires is told
	saveErr    error  // of the latest save that has ended. Unlike incarnation.failure, it outlasts the start of a pause
	waking     bool   // it has been given a worker, and has not yet used it
	drops      []drop
	hint       hint
	deleted    bool
	endInc     context.CancelCauseFunc // ends the latest incarnation, if there has been one
	ranAt      actor.Fence             // that incarnation's
	shown      *incarnation            // inc, once it has a guest
	reboot     *reboot                 // only run clears it
	starting   starting
	limits     []*letter // changes of limits, in order. Only run removes them

	// The rest belongs to run.
	guest   Guest
	frozen  bool
	clean   actor.Root
	disk    int64 // the actor's own limit on it when guest started
	inc     *incarnation
	fence   actor.Fence // the highest that this node has seen
	pause   *pause
	fork    *fork
	woke    wakeReport
	arrival arrival
	yielded time.Time // when it last gave up a worker
	resumed bool      // it was resumed here, and has had no request since
	movable bool      // its last request was ready to try another node
	revive  bool      // it should run although no letter asks for that
	growth  lifecycle.Growth

	// These are zero unless it is idle on a worker.
	idleSince time.Time
	computing lifecycle.Computing

	move     *move // in progress
	standing standing
	dropped  bool          // a client has parked it, so it stays parked until a request or a hint comes
	patience time.Duration // see lifecycle.Patience
}

func newResident(n *Node, rec actor.Record) *resident {
	return &resident{n: n, id: rec.ID, uid: rec.UID, template: rec.Template, log: n.cfg.Log.With("actor", rec.ID), poked: make(chan struct{}, 1),
		scope: tracing.NewScope(nil), waitingFor: "the actor was still being woken"}
}

// poke makes run look again.
func (r *resident) poke() {
	select {
	case r.poked <- struct{}{}:
	default:
	}
}

func (r *resident) running() bool { return r.guest != nil && !r.frozen }

// view is a copy of what other goroutines change, and of all else that conduct asks.
type view struct {
	*lifecycle.Facts
	head     *letter
	order    schedule.Order
	closing  time.Time
	draining time.Time
	deleted  bool
	drops    []drop
	hinted   actor.Record // the record that came with the hint
	reboot   *reboot
	limits   *letter
	activity
}

func (r *resident) look() view {
	n := r.n
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	v := view{order: n.table.Order(r.uid), closing: n.closing, draining: n.draining, deleted: r.deleted, drops: r.drops}
	v.Facts = &lifecycle.Facts{Now: now, Order: v.order, Crowded: n.table.Crowded(), Overdue: n.table.Overdue(r.uid, now), Closing: !n.closing.IsZero(), Pausing: r.pause != nil, Forking: r.fork != nil,
		Guest: r.guest != nil, Frozen: r.frozen, Unused: r.woke.unused, WokeAt: r.woke.at, GrewAt: r.growth.At(), Yielded: r.yielded,
		Workers: n.cfg.Workers, Movable: r.movable, Resumed: r.resumed, Revive: r.revive, Fence: r.fence}
	if len(r.limits) > 0 {
		v.limits = r.limits[0]
	}
	if r.reboot != nil {
		v.reboot = r.reboot
		v.Pausing = true
	}
	v.CheckpointEvery = n.cfg.CheckpointEvery
	if a := r.arrival; a.far && !a.cold {
		v.Fetched, v.Refetch = a.fetchedAt, n.table.RefetchDelay()
	}
	v.Refetch = max(v.Refetch, r.patience)
	v.ComputingUntil = r.computing.Until()
	v.Move = n.table.Move(r.uid)
	v.hinted = r.hint.record
	v.Rise = lifecycle.Rise{HintedUntil: r.hint.until, Doubted: r.hint.doubted, Costly: r.standing.costly}
	if !r.dropped && len(r.drops) == 0 && r.standing.awake > 0 { // It has been lowered before.
		v.Rise.DueAt = n.predictor.Due(r.uid)
	}
	if v.Closing {
		turnBack(r.box.Drain(), peer.Busy, stopping)
	} else if !v.draining.IsZero() {
		r.leaveLocked(v)
	}
	if slot := r.box.Head(); slot != nil {
		l := slot.Value
		v.head, v.Head = l, &lifecycle.Letter{Pause: l.Kind == peer.Pause || l.Kind == peer.Fork, Held: l.Record.Held(), Fence: l.Fence(),
			WorkerWait: l.WorkerWait, Arrived: slot.Arrived, Queued: l.queued, Deadline: l.deadline}
	}
	if inc := r.inc; inc != nil {
		v.activity = inc.activity
		v.Inc = &lifecycle.Incarnation{Fence: inc.rec.Fence, Epoch: inc.epoch, Unbegun: inc.unbegun, Working: inc.working,
			Finishing: inc.working > 0 && !v.Reached(inc.finishByLocked(now)), Open: inc.open,
			HoldUntil: inc.holdUntil, LastBusy: inc.lastBusy, DialAt: inc.dialAt,
			Dirty: inc.dirty, DueAt: inc.dueAt, Awaited: inc.awaited, Failed: inc.failure != nil, RetryAt: inc.retryAt}
		v.Inc.UnsavedAt = inc.oldestUnsavedLocked()
		if inc.save != nil {
			v.Inc.Uploading = inc.save.began
		}
	}
	return v
}

func (r *resident) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		v := r.look()
		if r.step(v) {
			continue
		}
		r.watchCatalog(v)
		if !r.tell(v.State()) {
			return
		}
		var crashed, ended, uploaded, moved <-chan struct{}
		if r.guest != nil {
			crashed = r.guest.Done()
		}
		if r.inc != nil {
			ended = r.inc.ctx.Done()
			if r.inc.save != nil {
				uploaded = r.inc.save.done
			}
		}
		if r.move != nil {
			moved = r.move.done
		}
		if r.running() || r.move != nil {
			v.Reached(time.Now().Add(weighEvery))
		}
		timer.Stop()
		if !v.Alarm.IsZero() {
			timer.Reset(time.Until(v.Alarm))
		}
		select {
		case <-r.poked:
		case <-timer.C:
		case <-crashed:
		case <-ended:
		case <-uploaded:
		case <-moved:
		case <-r.arrival.done:
		}
	}
}

// step does the most urgent thing, and reports whether there was one.
func (r *resident) step(v view) bool {
	return r.stepFail(v) || r.stepCommit(v) || r.stepReboot(v) || r.stepLimits(v) || r.stepFetch(v) || r.stepDrop(v) ||
		r.stepHint(v) || r.stepMove(v) || r.stepStale(v) || r.stepFork(v) || r.stepPause(v) || r.stepDrain(v) ||
		r.stepFreeze(v) || r.stepRelease(v) || r.stepCut(v) || r.stepWake(v) || r.stepDeliver(v)
}

// tell tells the scheduler what the resident holds and needs. If that is
// nothing, it retires the resident and returns false.
func (r *resident) tell(s schedule.State) bool {
	s.Cold = r.arrival.cold
	s.Fresh = r.arrival.fresh
	if r.guest != nil {
		s.Bytes = max(1, r.guest.Resident())
	}
	r.weighLadder(&s)
	r.watchIdle(s.Idle)
	n := r.n
	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.planLocked()
	asked := r.box.Len() > 0 || len(r.drops) > 0 || r.reboot != nil || len(r.limits) > 0 || time.Now().Before(r.hint.until)
	if !s.Wants && r.guest == nil && r.arrival.done == nil && r.move == nil && !asked {
		n.table.Remove(r.uid)
		delete(n.residents, r.uid)
		return false
	}
	r.expectLocked(&s)
	r.priceLadderLocked(&s)
	n.table.Update(r.uid, s)
	if r.running() && n.table.Pressed() {
		r.guest.Trim()
	}
	r.waking = r.waking && r.running() && r.woke.unused
	if r.reboot != nil {
		r.waitingFor = "the actor was being rebooted"
	} else if r.pause != nil {
		r.waitingFor = "the actor was being paused"
	} else if r.fork != nil {
		r.waitingFor = "the actor was being forked"
	} else if r.running() {
		r.waitingFor = cmp.Or(r.inc.obstacle, "the actor was busy with earlier requests")
	} else if s.Cold && n.table.RefetchDelay() > 0 {
		r.waitingFor = "the store was busy, and the actor's memory and files had not yet come"
	} else if s.Wants && n.table.Order(r.uid) != schedule.Run {
		r.waitingFor = noWorker
	}
	return true
}

// watchIdle samples the processor time of a guest that is idle on a worker, and decides whether it should be filled meanwhile.
func (r *resident) watchIdle(idle bool) {
	meter, ok := r.guest.(Meter)
	if !ok || !idle {
		r.idleSince = time.Time{}
		r.computing = lifecycle.Computing{}
		return
	}
	now := time.Now()
	r.idleSince = cmp.Or(r.idleSince, now)
	// Requests that follow one another closely do not wait for a sample.
	if now.Sub(r.idleSince) >= lifecycle.SampleEvery && r.computing.Due(now) {
		r.computing.Sample(meter.CPUTime(), now)
		if r.move == nil && r.inc != nil {
			r.judgeFill()
		}
	}
}

// stepStale turns back a letter that this node cannot deliver under its fence.
func (r *resident) stepStale(v view) bool {
	if !v.Stale() {
		return false
	}
	r.withdraw(v.head, peer.Stale, "the actor had moved")
	return true
}

func (r *resident) withdraw(l *letter, reason peer.Reason, detail string) {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	turnBack(r.box.Withdraw(l.slot), reason, detail)
}

func (r *resident) turnBackAll(reason peer.Reason, detail string) {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	turnBack(r.box.Drain(), reason, detail)
}

// take claims a letter. From then on it does not expire.
func (r *resident) take(l *letter) (ok, late bool) {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	if l.ctx.Err() != nil {
		turnBack(r.box.Withdraw(l.slot), peer.Stale, "an earlier request was withdrawn")
	}
	return r.box.Take(l.slot)
}

// stepFreeze gives up the worker.
func (r *resident) stepFreeze(v view) bool {
	if !v.ShouldFreeze() {
		return false
	}
	r.awaitLowering()
	if err := r.killable(r.guest.Freeze); err != nil {
		r.fail(err)
		return true
	}
	now := time.Now()
	r.frozen = true
	r.yielded = now
	r.n.mu.Lock()
	r.inc.dueAt = v.SaveAt(now.Add(r.n.predictor.Next(r.uid, now)))
	r.n.mu.Unlock()
	r.noteStay() // before the scheduler can choose it
	r.tell(schedule.State{})
	return true
}

// discard closes the guest without waiting for that.
func (r *resident) discard() {
	if r.guest != nil {
		r.stopMove()
		r.n.closeLater(r.guest)
		r.guest = nil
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
