package router

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

// Prefetch tells the node that an actor's next request will go to that the request is coming. Every router
// makes the same first choices, so that request finds the node from any of them. Prefetch returns once
// the node has the hint, and does not wait for the actor. A hint that is lost is not an error.
func (r *Router) Prefetch(ctx context.Context, id actor.ID) error {
	rec, alive, err := r.cfg.Registry.Get(ctx, id)
	if err != nil {
		return err
	}
	if rec.Held() && !alive {
		reaping, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		if rec, err = r.Lookup(reaping, id); err != nil {
			return nil
		}
	}
	if rec.Held() {
		if holder := r.nodes.live(rec.Holder); holder != nil {
			_ = r.sendHint(ctx, holder.Node, peer.Prefetch{Record: rec})
		}
		return nil
	}
	nodes := r.nodes.candidates()
	if rec.Head.Build == "" || ownership.CrashBackoff(rec, time.Now()) > 0 || len(nodes) == 0 {
		return nil
	}
	machines := r.cfg.Machines(rec.Home())
	first := placement.Choose(rec, nodes, machines, 0)
	err = r.sendHint(ctx, first.Node, peer.Prefetch{Record: rec, IfWarm: first.IfWarm})
	if _, turnedBack := errors.AsType[*peer.TurnedBack](err); turnedBack { // The request will be turned back there too.
		_ = r.sendHint(ctx, placement.Choose(rec, nodes, machines, 1).Node, peer.Prefetch{Record: rec})
	}
	return nil
}

func (r *Router) sendHint(ctx context.Context, to actor.Node, p peer.Prefetch) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return r.cfg.Reach(to).Prefetch(ctx, p)
}
