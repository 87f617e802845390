package upkeep

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// shareClaimsEvery is far shorter than the time between two tries of a large save.
const shareClaimsEvery = 250 * time.Millisecond

// ShareRoomClaims tells the other nodes of the saves that wait for room in an engine, and that engine of theirs, until ctx ends.
// It makes no call while none waits. nodes returns those that have a lease.
func ShareRoomClaims(ctx context.Context, reg *registry.Registry, engine *checkpoint.Engine, self actor.Holder, nodes func() []actor.Node) {
	var listed atomic.Pointer[[]registry.RoomClaims]
	for reg.Nodes().WatchRoomClaims(ctx, func(all []registry.RoomClaims) { listed.Store(&all) }) != nil {
		if wait.Sleep(ctx, time.Second) != nil {
			return
		}
	}
	var known []actor.RoomClaim
	for wait.Sleep(ctx, shareClaimsEvery) == nil {
		told, others := splitClaims(*listed.Load(), self, nodes)
		if !slices.Equal(others, known) {
			known = others
			engine.SetOtherClaims(others)
		}
		// The comparison is with what the registry has, so a write that fails or comes late is made good.
		if own := engine.Claims(); !slices.EqualFunc(own, told, isSameClaim) {
			writing, cancel := context.WithTimeout(ctx, time.Second)
			_ = reg.Nodes().PutRoomClaims(writing, registry.RoomClaims{Holder: self, Claims: own})
			cancel()
		}
	}
}

// splitClaims returns the claims that are listed under this node's name, and those of the other live nodes.
func splitClaims(all []registry.RoomClaims, self actor.Holder, nodes func() []actor.Node) (own, others []actor.RoomClaim) {
	if len(all) == 0 {
		return nil, nil
	}
	live := map[actor.Holder]bool{}
	for _, n := range nodes() {
		live[n.Holder] = true
	}
	for _, c := range all {
		if c.Holder.Node == self.Node {
			own = c.Claims
		} else if live[c.Holder] {
			others = append(others, c.Claims...)
		}
	}
	return own, others
}

func isSameClaim(a, b actor.RoomClaim) bool {
	return a.Since.Equal(b.Since) && a.Fits == b.Fits && a.Keep == b.Keep && a.Running == b.Running
}
