package node

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// A node that drains takes no new actors, and each of its own goes as soon as nothing is lost by that:
//
//   - A request that has not begun its response is waited for, up to the template's limit.
//   - A stream is waited for until the drain's deadline, and then cut. It may end only by another
//     request, such as the input of a command, so its actor takes requests until minResponseTime before then.
//   - A hold moves with the actor, which is resumed on another node.

// minResponseTime is the least time that any response gets, from when it begins.
const minResponseTime = 5 * time.Second

// Drain implements peer.Node. A second drain can bring the deadline forward, but not put it off.
func (n *Node) Drain(_ context.Context, d peer.Drain) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if by := time.Now().Add(d.Streams); d.Undo {
		n.draining = time.Time{}
	} else if n.draining.IsZero() || by.Before(n.draining) {
		n.draining = by
	}
	for _, a := range n.actors {
		a.notify()
	}
	return nil
}

// leaveLocked decides whether it is time for the actor to go, and if so sends its requests back to their routers.
func (a *localActor) leaveLocked(v view) {
	if a.inc != nil && a.inc.streamingLocked(v.Now) && !v.ReachedOrSetAlarm(v.draining.Add(-minResponseTime)) {
		return
	}
	v.Closing = true
	if head := a.mailbox.Head(); head == nil || head.Value.Kind != peer.Pause { // which ends a hold, so it keeps its turn
		turnBack(a.mailbox.Drain(), peer.Busy, draining)
	}
}

func (inc *incarnation) streamingLocked(now time.Time) bool {
	for x := range inc.exchanges {
		if x.working && !x.began.IsZero() && !x.finishBy.After(now) {
			return true
		}
	}
	return false
}

// endStreams ends the streams whose time is up.
func (a *localActor) endStreams(v view) {
	a.interruptExchanges(v, func(x *exchange) bool {
		return !x.began.IsZero() && v.ReachedOrSetAlarm(later(v.draining, x.began.Add(minResponseTime)))
	})
}

// handOver follows a release. If that interrupted a hold, the actor goes on with it elsewhere.
func (a *localActor) handOver() {
	n, rec := a.node, a.inc.rec
	n.mu.Lock()
	defer n.mu.Unlock()
	until := a.inc.holdUntil
	if a.pause != nil || n.cfg.HandOver == nil || time.Now().After(until) {
		return
	}
	n.handOvers++
	n.work.Go(func() {
		if err := n.cfg.HandOver(n.ctx, rec, until); err != nil {
			a.log.Warn("the actor sleeps before its hold has ended", "error", err)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.handOvers--
	})
}

// takeHold goes on with a hold that another node has handed over. It returns false if the incarnation has ended.
func (a *localActor) takeHold(h peer.Hold) bool {
	inc, now := a.inc, time.Now()
	if h.For <= 0 || h.UID != a.uid {
		return true
	}
	if !inc.rec.Unsaved && !a.apply(ownership.Hold(inc.rec)) {
		return false
	}
	if inc.save != nil {
		inc.save.checkpoint.Busy = true
	}
	if inc.dueAt.IsZero() {
		inc.dueAt = now.Add(a.node.cfg.CheckpointEvery)
	}
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	inc.holdUntil = later(inc.holdUntil, now.Add(h.For))
	return true
}
