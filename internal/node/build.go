package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// BuildFetcher is a Runtime that can get a sandbox build from the store.
type BuildFetcher interface {
	// FetchBuild puts a build on this node. It reports false, with no error, only if the store is known to lack it.
	FetchBuild(ctx context.Context, build string) (found bool, err error)
}

// checkBuild comes before an activation. It returns a *peer.TurnedBack if the sandbox
// build that the actor's memory needs is retired, or is neither on this node nor in the store.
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
	case a.instance != nil || cfg.Runtime.HasBuild(build):
		return nil
	}
	if fetcher, ok := cfg.Runtime.(BuildFetcher); ok {
		if found, err := fetcher.FetchBuild(ctx, build); found || err != nil {
			return err
		}
	}
	detail := needs + ", which is not installed, and is not in the store: copy that folder into a node's bin/sandbox"
	return &peer.TurnedBack{Reason: peer.NoBuild, Detail: detail}
}

// reportDamage turns back the waiting requests, if damage to the memory has ended a restore before anything was delivered.
func (a *localActor) reportDamage(cause error) {
	inc := a.inc
	hasMemory := inc.rec.Head.Build != ""
	nothingDelivered := inc.rec.Seq == inc.activated.Seq
	if errors.Is(cause, actor.ErrMemoryDamaged) && hasMemory && nothingDelivered {
		a.turnBackAll(peer.Damaged, fmt.Sprintf("checkpoint %d does not wake: %v", inc.rec.Head.Epoch, cause))
	}
}

// withAdvice adds the way out to an error's message. That is a reboot only if the memory is known to be lost.
// A pack that is missing may be on a disk that is only unmounted, and a reboot needs the manifest and the files.
func (a *localActor) withAdvice(message string, err error) string {
	switch {
	case errors.Is(err, actor.ErrUnrestorable), errors.Is(err, actor.ErrMemoryDamaged):
		return message + ". " + actor.RebootAdvice(a.id)
	case errors.Is(err, actor.ErrDamaged) && !errors.Is(err, actor.ErrChangesDamaged):
		return message + ". `torpor store check` shows what the store lacks: mount its disk again, or put that back from a backup"
	}
	return message
}
