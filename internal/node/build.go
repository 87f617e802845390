package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// checkBuild comes before an activation. It returns a *peer.TurnedBack if the sandbox
// build that the actor's memory needs is retired, or is not on this node.
func (a *localActor) checkBuild(ctx context.Context, build string) error {
	cfg := a.node.cfg
	if build == "" || build == cfg.Runtime.NewestBuild() { // A node's newest build cannot be retired.
		return nil
	}
	retired, err := cfg.Registry.BuildRetired(ctx, build)
	needs := fmt.Sprintf("the actor's memory needs sandbox build %q", build)
	switch {
	case err != nil:
		return err
	case retired:
		a.discard()
		return &peer.TurnedBack{Reason: peer.Retired, Detail: needs + ", which is retired"}
	case a.instance == nil && !cfg.Runtime.HasBuild(build):
		detail := needs + ", which is not installed: copy that folder into a node's bin/sandbox"
		return &peer.TurnedBack{Reason: peer.NoBuild, Detail: detail}
	}
	return nil
}

// reportDamage turns back the waiting requests, if damage has ended a restore before anything was delivered.
// A pack that is missing does not count, because its disk may only be unmounted.
func (a *localActor) reportDamage(cause error) {
	inc := a.inc
	damaged := errors.Is(cause, actor.ErrDamaged) && !errors.Is(cause, actor.ErrPackNotFound)
	hasMemory := inc.rec.Head.Build != ""
	nothingDelivered := inc.rec.Seq == inc.activated.Seq
	if damaged && hasMemory && nothingDelivered {
		a.turnBackAll(peer.Damaged, fmt.Sprintf("checkpoint %d does not wake: %v", inc.rec.Head.Epoch, cause))
	}
}

// withAdvice adds to an error's message that a reboot is the way out, if the error may come from the actor's memory alone.
func (a *localActor) withAdvice(message string, err error) string {
	if errors.Is(err, actor.ErrUnrestorable) || errors.Is(err, actor.ErrDamaged) {
		return message + ". " + actor.RebootAdvice(a.id)
	}
	return message
}
