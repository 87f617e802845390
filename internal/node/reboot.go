package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

const (
	// rebootGrace is how long answers in progress get to end before the instance is halted.
	// It is long enough for an ordinary request, and short enough not to be noticed behind a stream.
	rebootGrace = time.Second
	// stuckAfter is when the instance is halted even if the actor's goroutine is still waiting for a freeze or a cut.
	// It is half of the default Torpor-Wait, which leaves the other half for the save.
	stuckAfter = 5 * time.Second
	// recheckTimeout is how long the registry has to say that a reboot's series still lasts. It is a judgement.
	recheckTimeout = 5 * time.Second
)

var errRebooted = errors.New("the actor was rebooted")

// reboot is a reboot that the node has accepted.
//
// A reboot halts the instance, and then saves and releases it as a pause would. A halted instance has files and no
// memory, so that checkpoint holds only files, and the next wake boots them. An actor that is asleep is
// activated with an instance that is halted from the start, so its memory is never read.
//
// A reboot has no place in the mailbox, since it is the way out when the mailbox is stuck.
// Once an instance with unsaved work is halted there is no way back, so a reboot goes on without its client.
// Until then, the end of its series calls it off.
type reboot struct {
	*saveRequest
	// decided is set by whichever comes first: the halt, or a refusal.
	decided atomic.Int32
	// from is the record that the reboot is for. Only a rebase changes it, in the actor's goroutine and under the node's lock.
	from actor.Record
	// snapshot keeps the head that a rebase replaces. It is set once the rebase's save has ended.
	snapshot ownership.ForkPlan
	// keptChecked is set once a rebase has looked for its paths. It belongs to the actor's goroutine.
	keptChecked bool
	// endTurn lets the node's next rebase begin.
	endTurn func()
}

// Fence returns that of the incarnation which the reboot is for.
func (rb *reboot) Fence() actor.Fence { return (&peer.Attempt{Record: rb.from}).Fence() }

// These are the values of reboot.decided, once it is set.
const (
	toHalt = iota + 1
	toRefuse
)

// serveReboot accepts a reboot and waits for its result. It runs in the request's own goroutine.
func (n *Node) serveReboot(req *queuedRequest) error {
	if err := n.checkSeries(req.ctx, req); err != nil {
		return err
	}
	endTurn := func() {}
	if req.Reboot.Rebases() {
		var err error
		if endTurn, err = n.admitRebase(req); err != nil {
			return err
		}
	}
	rb, err := n.acceptReboot(req, endTurn)
	if err != nil {
		endTurn()
		return err
	}
	err = rb.await(rb.refusedByStore)
	if req.Reboot.Rebases() { // The actor's goroutine may be stuck in step 1, and the way out of that is another reboot.
		rb.giveUp(err)
	}
	return err
}

// admitRebootLocked returns an error unless the node can take a reboot, a rewind or a rebase now.
func (n *Node) admitRebootLocked(req *queuedRequest) error {
	a := n.actors[req.Record.UID]
	// A reboot is a way out for a stop or a drain that waits for an actor's guest, or for its start.
	isHere := a != nil && (a.published != nil || a.starting.fence == req.Fence())
	if err := n.declinesLocked(); err != nil && !isHere {
		return err
	}
	if a != nil && a.reboot != nil {
		return &peer.TurnedBack{Reason: peer.Busy, Detail: a.withSaveErrLocked("an earlier reboot was still being saved")}
	}
	return req.ctx.Err()
}

// acceptReboot hands a reboot to its actor, and interrupts whatever could keep the actor's goroutine from seeing it.
func (n *Node) acceptReboot(req *queuedRequest, endTurn func()) (*reboot, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.admitRebootLocked(req); err != nil {
		return nil, err
	}
	a := n.actors[req.Record.UID]
	if a == nil {
		a = n.addActorLocked(req.Record)
	}
	rb := &reboot{saveRequest: newSaveRequest(a, req), from: req.Record, endTurn: endTurn}
	a.reboot = rb
	if a.starting.fence == rb.Fence() {
		a.starting.cancel()
	}
	if inc := a.published; inc != nil && inc.activated.Fence == rb.Fence() {
		rb.overran.Store(true) // The router must wait while the instance is stopped, which shows no progress.
		if !rb.Reboot.Rebases() {
			time.AfterFunc(stuckAfter, func() { rb.forceHalt(inc) })
		}
	}
	a.notify()
	return rb, nil
}

// forceHalt halts the instance from outside the actor's goroutine, unless the incarnation has ended.
func (rb *reboot) forceHalt(inc *incarnation) {
	if !rb.decide() {
		return
	}
	a := rb.local
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if a.published == inc {
		inc.instance.Halt()
		rb.overran.Store(false)
	}
}

// decide reports whether the instance is to be halted now. It refuses the reboot if its series has ended since it was accepted.
func (rb *reboot) decide() bool {
	if rb.decided.Load() == 0 {
		n := rb.local.node
		err := n.checkSeriesBy(n.ctx, rb.Series, time.Now().Add(recheckTimeout))
		if err != nil {
			rb.giveUp(err)
		}
	}
	return rb.claimHalt()
}

// claimHalt decides that the instance is to be halted, and returns false if the reboot has been refused.
func (rb *reboot) claimHalt() bool {
	rb.decided.CompareAndSwap(0, toHalt)
	return rb.decided.Load() == toHalt
}

// giveUp refuses the reboot, unless its halt has been decided.
func (rb *reboot) giveUp(err error) {
	if rb.decided.CompareAndSwap(0, toRefuse) {
		rb.refuse(err)
	}
}

// refusedByStore returns the answer for a reboot whose wait is over while the store refuses its saves. Otherwise it returns nil.
func (rb *reboot) refusedByStore() error {
	a := rb.local
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if a.node.refused[a.uid] == nil || time.Now().Before(rb.deadline) {
		return nil
	}
	return actor.Errorf(actor.Unconfirmed,
		"the reboot has begun, and ends once the actor's files can be saved (%v): send it again with the same id to find out", a.saveErr)
}

// step takes the reboot as far as a halted instance. The actions that save and release any actor do the rest.
// It returns false while the reboot waits.
func (rb *reboot) step(v view) bool {
	a := rb.local
	inc := a.inc
	switch {
	case rb.lostItsFallback():
		rb.callOff()
	case inc == nil && !rb.from.Held() && rb.Fence() > a.fence:
		rb.activateHalted()
	case inc == nil || rb.Fence() < inc.rec.Fence:
		rb.refuse(&peer.TurnedBack{Reason: peer.Stale, Detail: detailMoved})
	case rb.Fence() > inc.rec.Fence:
		a.fail(actor.ErrFenced)
	case inc.halted && !inc.rec.Unsaved && a.node.CutOff().Store: // The head has all the work, so another node can begin again.
		a.fail(errors.New(CutOff{Store: true}.Detail()))
	case inc.halted:
		rb.overran.Store(false) // From here on, only the save's progress keeps the router waiting.
		return false
	case rb.Reboot.Rebases() && rb.decided.Load() != toHalt:
		return rb.awaitSleep(v)
	case v.open > 0 && !v.ReachedOrSetAlarm(rb.queued.Add(rebootGrace)):
		return false
	case rb.decide():
		rb.halt()
	}
	return true
}

// lostItsFallback reports whether this is a rewind to a fallback that the actor no longer has.
func (rb *reboot) lostItsFallback() bool {
	rec := rb.from
	if inc := rb.local.inc; inc != nil && inc.rec.Fence == rb.Fence() {
		rec = inc.rec
	}
	return rb.Reboot.ToFallback && !rec.HasFallback(rb.Reboot.Rewind)
}

// callOff ends a rewind that has lost its fallback. If the instance has been halted already, the actor goes on from its head.
func (rb *reboot) callOff() {
	gone := actor.FallbackGone(rb.Reboot.Rewind)
	if inc := rb.local.inc; rb.decided.CompareAndSwap(0, toRefuse) || inc == nil || inc.rec.Fence != rb.Fence() {
		rb.refuse(gone)
	} else {
		rb.local.fail(gone)
	}
}

// activateHalted begins an incarnation for an actor that is asleep. It needs no worker, since its instance runs nothing.
func (rb *reboot) activateHalted() {
	a := rb.local
	if !rb.claimHalt() {
		return
	}
	a.discard() // A frozen instance is only a cache.
	err := a.activate(rb.from, new(wakeReport), rb.span)
	switch {
	case err == nil:
		rb.halt()
	case a.inc != nil:
		a.fail(err)
	case errors.Is(err, actor.ErrFenced):
		rb.refuse(&peer.TurnedBack{Reason: peer.Stale, Detail: detailMoved})
	default:
		rb.refuseUnsaved(err)
	}
}

// startsHalted reports whether the instance of a fence is to be halted from its start, because a reboot has been accepted for it.
func (a *localActor) startsHalted(fence actor.Fence) bool {
	rb := a.rebootFor(fence)
	return rb != nil && rb.claimHalt()
}

// halt ends the guest's processes, and with them its requests, streams and hold.
func (rb *reboot) halt() {
	a := rb.local
	inc := a.inc
	a.node.mu.Lock()
	inc.holdUntil = time.Time{}
	a.unsaveableSince = time.Time{} // The files alone may be saveable.
	for x := range inc.exchanges {
		x.cancel(errRebooted)
	}
	a.node.mu.Unlock()
	rb.decided.Store(toHalt)
	a.instance.Halt()
	a.noteHalted()
	if rb.Reboot.Rebases() {
		inc.trial = newTrial(inc, rb.Reboot.Onto)
	}
}

// commitStep returns the step that completes the reboot. If the head holds all of the actor's work, the halt has cost nothing yet,
// so the step is made only while the reboot's series lasts. That is always so for a rebase.
func (rb *reboot) commitStep(rec actor.Record, c ownership.Checkpoint) ownership.Step {
	step := ownership.Reboot(rec, c, rb.Reboot)
	if rb.Reboot.Rebases() {
		step = rb.rebaseStep(rec, c)
	}
	if !rec.Unsaved || rb.Reboot.Rebases() {
		step.Series = rb.Series
	}
	return step
}

// incarnationEnded answers the reboot, once the incarnation that it was meant for has ended.
func (rb *reboot) incarnationEnded(inc *incarnation) {
	cause := context.Cause(inc.ctx)
	switch {
	case inc.rebooted:
		rb.end(inc.rec, nil)
	case errors.Is(cause, errReleased) && rb.Reboot.Rebases() && rb.goOnFrom(inc.rec):
	case errors.Is(cause, errReleased):
		rb.refuse(&peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had gone to sleep"})
	case errors.Is(cause, actor.ErrFenced): // The commit may have come first. The record will tell the router.
		rb.refuse(errors.New("the incarnation was fenced during a reboot"))
	case !rb.Reboot.Onto.IsZero() && inc.halted && actor.CodeOf(cause) != "":
		rb.refuse(cause)
	default:
		rb.refuseUnsaved(cause)
	}
}

func (rb *reboot) refuseUnsaved(cause error) {
	detail := fmt.Sprintf("%s could not save the actor's files: %v", rb.local.node.cfg.Self.Node, cause)
	rb.refuse(&peer.TurnedBack{Reason: peer.Failed, Detail: detail})
}

func (rb *reboot) refuse(err error) { rb.end(actor.Record{}, err) }

// end answers the reboot, and lets the actor accept another. Only its first call counts.
func (rb *reboot) end(rec actor.Record, err error) {
	a := rb.local
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if a.reboot == rb {
		rb.complete(rec, err)
		rb.endTurn()
		a.reboot = nil
		a.notify()
	}
}
