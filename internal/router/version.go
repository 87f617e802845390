package router

import (
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// isVersionError reports whether a node has refused a call because it speaks another version of the protocol.
func isVersionError(err error) bool {
	_, ok := errors.AsType[*peer.VersionError](err)
	return ok
}

// noteOtherVersion handles such a refusal of an attempt, and returns how long to wait before the next attempt.
// Nothing was delivered, so another node may wake the actor. If this node holds the actor, the request waits for it to let go.
func (rr *routedRequest) noteOtherVersion(rt *route, refusal error, onlyChoice bool) time.Duration {
	name := rt.to.Node.Node
	rr.failure = fmt.Sprintf("%s refused the call: %v", name, refusal)
	if !rt.to.otherVersion.Swap(true) {
		rr.router.cfg.Log.Warn("a node of another version refuses this node's calls", "node", name, "error", refusal)
	}
	// A suspect node is chosen only if all are suspect, and then an immediate retry would spin.
	noAlternative := onlyChoice || rr.router.nodes.isSuspect(rt.to)
	rr.router.nodes.markSuspect(rt.to)
	return rr.search.Unreachable(noAlternative)
}
