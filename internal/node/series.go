package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// A router checks a call's series when the call arrives, but it may then be frozen, or its attempt may be delayed on the way.
// So the node checks again just before the call takes effect. Whatever a client asks after it has ended the series then comes later.

// checkSeries returns nil if the request's series is current. Otherwise it returns the request's answer.
func (n *Node) checkSeries(ctx context.Context, req *queuedRequest) error {
	return n.checkSeriesBy(ctx, req.Series, req.deadline.Add(lifecycle.WakeGrace))
}

func (n *Node) checkSeriesBy(ctx context.Context, series actor.Series, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := n.cfg.Registry.CheckSeries(ctx, series)
	if err != nil && actor.CodeOf(err) == "" {
		return &peer.TurnedBack{Reason: peer.Failed, Detail: "the registry could not be reached: " + err.Error()}
	}
	return err
}

// refuseIfLate answers the first request unless its series is known to be current, and reports whether it did.
func (a *localActor) refuseIfLate(req *queuedRequest) bool {
	if req.Series == (actor.Series{}) {
		return false
	}
	ctx := req.ctx
	if a.inc != nil {
		within, cancel := a.inc.within(ctx)
		defer cancel()
		ctx = within
	}
	err := a.node.checkSeries(ctx, req)
	if err == nil {
		return false
	}
	if back, ok := errors.AsType[*peer.TurnedBack](err); ok {
		a.withdraw(req, back.Reason, back.Detail)
		return true
	}
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if waiting := a.mailbox.Expire(req.slot); waiting {
		req.finish(err)
	}
	return true
}
