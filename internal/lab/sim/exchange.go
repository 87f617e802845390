package sim

import (
	"cmp"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// exchange is a request that has had its turn, and is being answered by a task of its own.
type exchange struct {
	*queuedRequest
	task  *task
	inc   *incarnation
	guest *guest
}

// deliver takes the first request from the mailbox, and either answers it as a repeat, refuses it, or hands it to the guest.
func (r *localActor) deliver(l *queuedRequest) {
	n := r.node
	inc := r.inc
	g := r.guest
	op := l.routedRequest.op
	r.updateScheduler(schedule.State{Wants: true})
	entry := actor.Entry{Origin: l.Router + l.Counter, Seq: inc.rec.Seq + 1, Epoch: inc.Epoch}
	copy(entry.Key[:], op.Key)
	first := g.lookup(entry.Key)
	switch ok, late := r.mailbox.Take(&l.slot); {
	case !ok: // The request has left the mailbox meanwhile.
	case first != nil:
		r.exchange(l, func(x *exchange) { x.repeat(first, first.Origin == entry.Origin) })
	case late:
		l.tell(0, nil, refusal(actor.NotDelivered))
	case !r.apply(ownership.Deliver(inc.rec, entry)):
		l.tell(0, nil, errLost) // The id may have been spent before the fence moved.
	default:
		now := n.time()
		answer := &checker.Answer{Seq: uint64(entry.Seq), Epoch: uint64(entry.Epoch), Rollbacks: inc.rec.Rollbacks,
			Node: n.name, WokeFrom: "running", Held: now.Sub(l.Arrived)}
		if r.lastWake.unused && !l.Queued.After(r.lastWake.at) {
			answer.WokeFrom = r.lastWake.from
			if g.wokeFrom == schedule.Closed {
				n.meter.fromPacks = append(n.meter.fromPacks, op.N)
			}
		} else if found := l.routedRequest.foundRunning; found != nil {
			found()
		}
		inc.AwaitingResponse = true
		inc.Working++
		if inc.DueAt.IsZero() {
			inc.DueAt = now.Add(n.cfg.CheckpointEvery)
		}
		r.movable = l.Request.WorkerWait > 0
		spent := g.note(entry)
		r.exchange(l, func(x *exchange) { x.call(spent, answer) })
	}
}

// exchange runs answer in a task of its own, and counts the request as open meanwhile.
func (r *localActor) exchange(l *queuedRequest, answer func(*exchange)) {
	x := &exchange{queuedRequest: l, inc: r.inc, guest: r.guest}
	r.lastWake.unused = false
	x.update(func() { x.inc.Open++ })
	r.node.spawn(func(t *task) {
		x.task = t
		answer(x)
		x.update(func() { x.inc.Open-- })
	})
}

// update changes the incarnation, and has the actor's loop look at it again.
func (x *exchange) update(change func()) {
	change()
	x.inc.LastBusy = x.r.node.time()
	x.r.notify()
}

// call hands a delivered request to the guest, and lets its answer out through the gate.
func (x *exchange) call(spent *ledgerEntry, answer *checker.Answer) {
	n := x.r.node
	inc := x.inc
	op := x.routedRequest.op
	x.tell(peer.Delivered, nil, nil)
	link := x.guest.work(x, spent)
	if x.guest.crashed || inc.over != nil {
		x.interrupted()
		return
	}
	answer.Link = link
	answer.Checkpoint = uint64(inc.head)
	if op.Durable {
		answer.Checkpoint = answer.Epoch
		inc.Awaited = max(inc.Awaited, spent.Epoch)
	}
	spent.answer = answer
	inc.UnsavedAt = cmp.Or(inc.UnsavedAt, n.time())
	inc.uncutAt = cmp.Or(inc.uncutAt, n.time())
	x.update(func() {
		inc.AwaitingResponse = false
		inc.Working--
	})
	made := n.now
	if op.Durable && !x.awaitCheckpoint(spent.Epoch, forever) || x.confirm(forever) != nil {
		x.interrupted()
		return
	}
	x.routedRequest.made = made
	x.tell(peer.Delivered, answer, nil)
}

// interrupted tells the client of a crash once the registry knows of it.
func (x *exchange) interrupted() {
	x.r.notify()
	x.inc.endRecorded.wait(x.task, x.r.node.now+2*time.Second)
	x.tell(peer.Delivered, nil, refusal(actor.Interrupted))
}

// confirm models the gate. It returns an error if the incarnation's output must not leave the node.
func (x *exchange) confirm(deadline time.Duration) error {
	err := x.inc.over
	if err == nil {
		err = x.r.node.awaitCatalog(x.task, deadline, x.inc)
	}
	if err == nil {
		err = x.r.node.confirm(x.task, deadline, x.r.simActor, x.inc.Fence)
	}
	if x.inc.over != nil {
		return x.inc.over
	}
	if err == actor.ErrFenced {
		x.update(func() { x.inc.over = err })
	}
	return err
}

// awaitCheckpoint reports whether the checkpoint of an epoch was complete by the deadline, with the incarnation still alive.
func (x *exchange) awaitCheckpoint(epoch actor.Epoch, deadline time.Duration) bool {
	inc := x.inc
	x.update(func() { inc.Awaited = max(inc.Awaited, epoch) })
	return x.task.await(deadline, func() bool {
		inc.headMoved.waiters = append(inc.headMoved.waiters, x.task)
		return inc.head >= epoch || inc.over != nil
	}) && inc.over == nil
}

// repeat answers a request whose id is in the ledger. own is set if it is a router's own second try.
func (x *exchange) repeat(first *ledgerEntry, own bool) {
	deadline := x.Deadline.Sub(epoch) + lifecycle.WakeGrace
	var answer *checker.Answer
	var verdict error
	switch {
	case first.Undone && own:
		verdict = refusal(actor.Interrupted)
	case first.Undone:
		verdict = refusal(actor.RolledBack)
	default:
		answer = new(*first.answer)
		answer.Replayed = !own
	}
	mayBeUnsaved := answer != nil && !x.routedRequest.op.Durable && answer.Checkpoint < answer.Epoch
	ready := answer == nil || mayBeUnsaved || x.awaitCheckpoint(first.Epoch, deadline)
	switch {
	case ready && x.confirm(deadline) == nil:
		x.tell(0, answer, verdict)
	case x.inc.over != nil:
		x.turnBack(peer.Stale)
	default:
		x.tell(0, nil, refusal(actor.NotDelivered))
	}
}
