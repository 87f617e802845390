package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A reboot halts the instance, and then saves and releases it as a pause would. A halted instance has files and no
// memory, so that checkpoint holds only files, and the next wake boots them. An actor that is asleep is
// activated with an instance that is halted from the start, so its memory is never read.
//
// A reboot has no place in the mailbox, since it is the way out when the mailbox is stuck.
// Once the instance is halted there is no way back, so a reboot goes on without its client.

const (
	// rebootGrace is how long answers in progress get to end before the instance is halted.
	// It is long enough for an ordinary request, and short enough not to be noticed behind a stream.
	rebootGrace = time.Second
	// stuckAfter is when the instance is halted even if the local actor is still waiting for it to freeze or be cut.
	// It is half of the default Torpor-Wait, which leaves the other half for the save.
	stuckAfter = 5 * time.Second
)

var errRebooted = errors.New("the actor was rebooted")

// reboot is one that the node has accepted. The router waits for it as for a pause.
type reboot struct{ pause }

// serveReboot runs in the attempt's goroutine.
func (n *Node) serveReboot(req *queuedRequest) error {
	rb := &reboot{pause{queuedRequest: req, done: make(chan struct{})}}
	a, err := n.acceptReboot(rb)
	if err != nil {
		return err
	}
	defer a.notify()
	return a.awaitPause(&rb.pause)
}

// stuckReboot returns the answer for a reboot whose wait is over while the store refuses its saves. Otherwise it returns nil.
func (a *localActor) stuckReboot(p *pause) error {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if p.Kind != peer.Reboot || a.node.refused[a.uid] == nil || time.Now().Before(p.deadline) {
		return nil
	}
	return actor.Errorf(actor.Unconfirmed,
		"the reboot has begun, and ends once the actor's files can be saved (%v): send it again with the same id to find out", a.saveErr)
}

func (n *Node) acceptReboot(rb *reboot) (*localActor, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.actors[rb.Record.UID]
	switch {
	case !n.closing.IsZero():
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: stopping}
	case rb.ctx.Err() != nil:
		return nil, rb.ctx.Err()
	case a == nil && !n.draining.IsZero():
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: draining}
	case a == nil:
		a = n.addActorLocked(rb.Record)
	case a.reboot != nil:
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: a.withSaveErrLocked("an earlier reboot was still being saved")}
	}
	a.reboot = rb
	if a.starting.fence == rb.Fence() {
		a.starting.cancel()
	}
	if inc := a.published; inc != nil && inc.activated.Fence == rb.Fence() {
		rb.overran.Store(true) // so that the router waits while the instance is stopped, which shows no progress
		time.AfterFunc(stuckAfter, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			if a.published == inc {
				inc.instance.Halt()
				rb.overran.Store(false)
			}
		})
	}
	a.notify()
	return a, nil
}

// starting is the latest start of an instance, which a reboot of the same fence may cancel.
type starting struct {
	fence  actor.Fence
	cancel context.CancelFunc
}

// startInstance starts the instance of the incarnation that follows rec. If that incarnation is to be rebooted, the instance is halted.
func (a *localActor) startInstance(ctx context.Context, rec actor.Record, t actor.Template, gate Gate) (Instance, error) {
	restoring, cancel := context.WithCancel(ctx)
	defer cancel()
	a.node.mu.Lock()
	a.starting = starting{rec.Fence + 1, cancel}
	a.node.mu.Unlock()
	if !a.rebootsAt(rec.Fence + 1) {
		instance, err := a.node.cfg.Runtime.Start(restoring, rec, t, gate)
		if err == nil || !a.rebootsAt(rec.Fence+1) {
			return instance, err
		}
	}
	return a.node.cfg.Runtime.StartHalted(ctx, rec, t)
}

// rebootsAt reports whether a reboot has been accepted for the incarnation of a fence.
func (a *localActor) rebootsAt(fence actor.Fence) bool {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	return a.reboot != nil && a.reboot.Fence() == fence
}

// stepReboot takes a reboot as far as a halted instance. The steps that save and release an actor do the rest.
func (a *localActor) stepReboot(v view) bool {
	rb, inc := v.reboot, a.inc
	switch {
	case inc == nil && !rb.Record.Held() && rb.Fence() > a.fence:
		a.activateHalted(rb)
	case inc == nil || rb.Fence() < inc.rec.Fence:
		a.endReboot(actor.Record{}, &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had moved"})
	case rb.Fence() > inc.rec.Fence:
		a.fail(actor.ErrFenced)
	case inc.halted:
		rb.overran.Store(false) // from here on, only the save's progress keeps the router waiting
		return false
	case v.open > 0 && !v.ReachedOrSetAlarm(rb.queued.Add(rebootGrace)):
		return false
	default:
		a.halt()
	}
	return true
}

// activateHalted begins an incarnation that needs no worker, since its instance runs nothing.
func (a *localActor) activateHalted(rb *reboot) {
	a.discard() // a frozen instance is only a cache
	err := a.activate(rb.Record, new(wakeReport), rb.span)
	switch {
	case err == nil:
		a.halt()
	case a.inc != nil:
		a.fail(err)
	case errors.Is(err, actor.ErrFenced):
		a.endReboot(actor.Record{}, &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had moved"})
	default:
		a.endReboot(actor.Record{}, a.rebootFailed(err))
	}
}

// halt ends the instance's processes, and with them its requests, streams and hold.
func (a *localActor) halt() {
	inc := a.inc
	a.node.mu.Lock()
	inc.holdUntil = time.Time{}
	for x := range inc.exchanges {
		x.cancel(errRebooted)
	}
	a.node.mu.Unlock()
	a.instance.Halt()
	a.frozen = true
	a.keepRunning = false
	inc.halted = true
	inc.dirty = true
	// it gets a try of its own
	inc.failure = nil
	inc.retryAt = time.Time{}
}

// settleReboot follows the end of the incarnation, and answers the reboot that was meant for it, if there is one.
func (a *localActor) settleReboot(inc *incarnation) {
	if !a.rebootsAt(inc.activated.Fence) {
		return
	}
	a.discard() // it may have been halted, so it is no cache of the head
	switch cause := context.Cause(inc.ctx); {
	case inc.rebooted:
		a.endReboot(inc.rec, nil)
	case errors.Is(cause, errReleased):
		a.endReboot(actor.Record{}, &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had gone to sleep"})
	case errors.Is(cause, actor.ErrFenced): // perhaps after the commit. The record will tell the router
		a.endReboot(actor.Record{}, errors.New("the incarnation was fenced during a reboot"))
	default:
		a.endReboot(actor.Record{}, a.rebootFailed(cause))
	}
}

func (a *localActor) rebootFailed(err error) error {
	return &peer.TurnedBack{Reason: peer.Failed, Detail: fmt.Sprintf("%s could not save the actor's files: %v", a.node.cfg.Self.Node, err)}
}

// endReboot answers the reboot.
//
// Preconditions: there is one.
func (a *localActor) endReboot(rec actor.Record, err error) {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	a.reboot.rec = rec
	a.reboot.err = err
	close(a.reboot.done)
	a.reboot = nil
}
