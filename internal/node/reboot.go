package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A reboot halts the guest, and then saves and releases it as a pause would. A halted guest has files and no
// memory, so that checkpoint holds only files, and the next wake boots them. An actor that is asleep is
// activated with a guest that is halted from the start, so its memory is never read.
//
// A reboot has no place in the mailbox, since it is the way out when the mailbox is stuck.
// Once the guest is halted there is no way back, so a reboot goes on without its client.

const (
	// rebootGrace is how long answers in progress get to end before the guest is halted.
	// It is long enough for an ordinary request, and short enough not to be noticed behind a stream.
	rebootGrace = time.Second
	// stuckAfter is when the guest is halted even if the resident is still waiting for it to freeze or be cut.
	// It is half of the default Torpor-Wait, which leaves the other half for the save.
	stuckAfter = 5 * time.Second
)

var errRebooted = errors.New("the actor was rebooted")

// reboot is one that the node has accepted. The router waits for it as for a pause.
type reboot struct{ pause }

// serveReboot runs in the attempt's goroutine.
func (n *Node) serveReboot(l *letter) error {
	rb := &reboot{pause{letter: l, done: make(chan struct{})}}
	r, err := n.acceptReboot(rb)
	if err != nil {
		return err
	}
	defer r.poke()
	return r.awaitPause(&rb.pause)
}

// stuckReboot returns the answer for a reboot whose wait is over while the store refuses its saves. Otherwise it returns nil.
func (r *resident) stuckReboot(p *pause) error {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	if p.Kind != peer.Reboot || r.n.refused[r.uid] == nil || time.Now().Before(p.deadline) {
		return nil
	}
	return actor.Errorf(actor.Unconfirmed,
		"the reboot has begun, and ends once the actor's files can be saved (%v): send it again with the same id to find out", r.saveErr)
}

func (n *Node) acceptReboot(rb *reboot) (*resident, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.residents[rb.Record.UID]
	switch {
	case !n.closing.IsZero():
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: stopping}
	case rb.ctx.Err() != nil:
		return nil, rb.ctx.Err()
	case r == nil && !n.draining.IsZero():
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: draining}
	case r == nil:
		r = n.addResidentLocked(rb.Record)
	case r.reboot != nil:
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: r.withSaveErrLocked("an earlier reboot was still being saved")}
	}
	r.reboot = rb
	if r.starting.fence == rb.Fence() {
		r.starting.cancel()
	}
	if inc := r.shown; inc != nil && inc.lease.Fence == rb.Fence() {
		rb.overran.Store(true) // so that the router waits while the guest is stopped, which shows no progress
		time.AfterFunc(stuckAfter, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			if r.shown == inc {
				inc.guest.Halt()
				rb.overran.Store(false)
			}
		})
	}
	r.poke()
	return r, nil
}

// starting is the latest start of a guest, which a reboot of the same fence may cancel.
type starting struct {
	fence  actor.Fence
	cancel context.CancelFunc
}

// startGuest starts the guest of the incarnation that follows rec. If that incarnation is to be rebooted, the guest is halted.
func (r *resident) startGuest(ctx context.Context, rec actor.Record, t actor.Template, gate Gate) (Guest, error) {
	restoring, cancel := context.WithCancel(ctx)
	defer cancel()
	r.n.mu.Lock()
	r.starting = starting{rec.Fence + 1, cancel}
	r.n.mu.Unlock()
	if !r.rebootsAt(rec.Fence + 1) {
		guest, err := r.n.cfg.Runtime.Start(restoring, rec, t, gate)
		if err == nil || !r.rebootsAt(rec.Fence+1) {
			return guest, err
		}
	}
	return r.n.cfg.Runtime.StartHalted(ctx, rec, t)
}

// rebootsAt reports whether a reboot has been accepted for the incarnation of a fence.
func (r *resident) rebootsAt(fence actor.Fence) bool {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	return r.reboot != nil && r.reboot.Fence() == fence
}

// stepReboot takes a reboot as far as a halted guest. The steps that save and release an actor do the rest.
func (r *resident) stepReboot(v view) bool {
	rb, inc := v.reboot, r.inc
	switch {
	case rb == nil:
		return false
	case inc == nil && !rb.Record.Held() && rb.Fence() > r.fence:
		r.activateHalted(rb)
	case inc == nil || rb.Fence() < inc.rec.Fence:
		r.endReboot(actor.Record{}, &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had moved"})
	case rb.Fence() > inc.rec.Fence:
		r.fail(actor.ErrFenced)
	case inc.halted:
		rb.overran.Store(false) // from here on, only the save's progress keeps the router waiting
		return false
	case v.open > 0 && !v.Reached(rb.queued.Add(rebootGrace)):
		return false
	default:
		r.halt()
	}
	return true
}

// activateHalted begins an incarnation that needs no worker, since its guest runs nothing.
func (r *resident) activateHalted(rb *reboot) {
	r.discard() // a frozen guest is only a cache
	err := r.activate(rb.Record, new(wakeReport), rb.span)
	switch {
	case err == nil:
		r.halt()
	case r.inc != nil:
		r.fail(err)
	case errors.Is(err, actor.ErrFenced):
		r.endReboot(actor.Record{}, &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had moved"})
	default:
		r.endReboot(actor.Record{}, r.rebootFailed(err))
	}
}

// halt ends the guest's processes, and with them its requests, streams and hold.
func (r *resident) halt() {
	inc := r.inc
	r.n.mu.Lock()
	inc.holdUntil = time.Time{}
	for x := range inc.exchanges {
		x.cancel(errRebooted)
	}
	r.n.mu.Unlock()
	r.guest.Halt()
	r.frozen = true
	r.revive = false
	inc.halted = true
	inc.dirty = true
	// it gets a try of its own
	inc.failure = nil
	inc.retryAt = time.Time{}
}

// settleReboot follows the end of the incarnation, and answers the reboot that was meant for it, if there is one.
func (r *resident) settleReboot(inc *incarnation) {
	if !r.rebootsAt(inc.lease.Fence) {
		return
	}
	r.discard() // it may have been halted, so it is no cache of the head
	switch cause := context.Cause(inc.ctx); {
	case inc.rebooted:
		r.endReboot(inc.rec, nil)
	case errors.Is(cause, errReleased):
		r.endReboot(actor.Record{}, &peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had gone to sleep"})
	case errors.Is(cause, actor.ErrFenced): // perhaps after the commit. The record will tell the router
		r.endReboot(actor.Record{}, errors.New("the incarnation was fenced during a reboot"))
	default:
		r.endReboot(actor.Record{}, r.rebootFailed(cause))
	}
}

func (r *resident) rebootFailed(err error) error {
	return &peer.TurnedBack{Reason: peer.Failed, Detail: fmt.Sprintf("%s could not save the actor's files: %v", r.n.cfg.Self.Node, err)}
}

// endReboot answers the reboot.
//
// Preconditions: there is one.
func (r *resident) endReboot(rec actor.Record, err error) {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	r.reboot.rec = rec
	r.reboot.err = err
	close(r.reboot.done)
	r.reboot = nil
}
