package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

// A node keeps the incarnation of a saved sleeper, so that its next wake needs no step in the registry.
// policy/lifecycle/rest.go makes the decisions. The record has no mark of unsaved work, so the node's death counts no rollback.

// mayRest is lifecycle.Incarnation.MayRest. It is false wherever a release or an activation has a job to do.
func (a *localActor) mayRest() bool {
	inc := a.inc
	build := inc.rec.Head.Build
	if inc.save != nil {
		build = inc.save.cut.Build()
	}
	switch {
	case inc.rec.Background, inc.streamsAsleep: // Wake timers and routers watch the record, to tell sleep from a wake.
		return false
	case inc.rec.Unsaved && inc.save == nil: // No commit is coming that would clear the mark.
		return false
	case a.disk != inc.rec.Limits.Disk: // The disk grows at the next start.
		return false
	}
	return build == a.node.cfg.Runtime.NewestBuild() // Any other may be retired before the next wake.
}

// discardSleeper closes an instance that is cached or resting. That loses nothing, so it is no crash.
func (a *localActor) discardSleeper() {
	if a.state == resting {
		a.turnBackPauseAndFork("the actor had gone to sleep")
		a.releaseWith(actor.Hold{})
	}
	a.discard()
}

// workerWait names a request that has waited for a worker here since some time.
type workerWait struct {
	router, counter uint64
	since           time.Time
}

// noteWorkerWait comes before the release of a resting actor. The router of its first request will ask this node again
// before any other, since the record names it as the last. That attempt must not wait for a worker a second time.
func (a *localActor) noteWorkerWait(head *queuedRequest) {
	if a.state == resting && head != nil {
		a.waited = workerWait{head.Router, head.Counter, head.queued}
	}
}

// limitWorkerWait gives the first request of a resting actor the time at this node that it would have had after a release.
// Its router allows a holder more, since it cannot know that no save is needed.
func (a *localActor) limitWorkerWait(v view) {
	switch head := v.Head; {
	case a.state == resting && head.WorkerWait <= placement.RoundWorkerWait:
		head.WorkerWait = min(head.WorkerWait, placement.LastNodeWorkerWait)
	case v.head.Router == a.waited.router && v.head.Counter == a.waited.counter && head.WorkerWait <= placement.LastNodeWorkerWait:
		head.Queued = a.waited.since
	}
}
