package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// checkBuild comes before a wake takes the lease. It returns a *peer.TurnedBack if the sandbox
// build that the actor's memory needs is retired, or is not on this node.
func (r *resident) checkBuild(ctx context.Context, build string) error {
	cfg := r.n.cfg
	if build == "" || build == cfg.Runtime.NewestBuild() { // a node's newest build cannot be retired
		return nil
	}
	retired, err := cfg.Registry.BuildRetired(ctx, build)
	needs := fmt.Sprintf("the actor's memory needs sandbox build %q", build)
	switch {
	case err != nil:
		return err
	case retired:
		r.discard()
		return &peer.TurnedBack{Reason: peer.Retired, Detail: needs + ", which is retired"}
	case r.guest == nil && !cfg.Runtime.HasBuild(build):
		detail := needs + ", which is not installed: copy that folder into a node's bin/sandbox"
		return &peer.TurnedBack{Reason: peer.NoBuild, Detail: detail}
	}
	return nil
}

// reportDamage turns back the waiting letters, if damage has ended a restore before anything was delivered.
// A pack that is missing does not count, because its disk may only be unmounted.
func (r *resident) reportDamage(cause error) {
	inc := r.inc
	damaged := errors.Is(cause, actor.ErrDamaged) && !errors.Is(cause, actor.ErrPackNotFound)
	if damaged && inc.rec.Head.Build != "" && inc.rec.Seq == inc.lease.Seq {
		r.turnBackAll(peer.Damaged, fmt.Sprintf("checkpoint %d does not wake: %v", inc.rec.Head.Epoch, cause))
	}
}

// withAdvice names the way out, in the message of an error that may come from the actor's memory alone.
func (r *resident) withAdvice(message string, err error) string {
	if errors.Is(err, actor.ErrUnrestorable) || errors.Is(err, actor.ErrDamaged) {
		return message + ". " + actor.RebootAdvice(r.id)
	}
	return message
}
