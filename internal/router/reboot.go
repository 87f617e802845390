package router

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// prepareReboot ends the request if the registry shows that this very reboot has happened, or that it must not.
// The count of rollbacks changes only with the fence, so the node need not check it again.
func (rr *routedRequest) prepareReboot(ctx, untilDeadline context.Context, rec actor.Record) (nextStep, error) {
	happened, err := rr.router.cfg.Registry.HasRebooted(untilDeadline, rec, rr.Reboot.Key)
	if actor.CodeOf(err) == actor.KeyReused {
		return finished, err
	}
	if err != nil {
		rr.obstacle = "the registry did not answer"
		_ = wait.Sleep(untilDeadline, pollEvery)
		return planAgain, nil
	}
	if happened {
		return finished, rr.answer(ctx, peer.Checkpointed(rec))
	}
	if err := rr.CheckRollbacks(rec.Rollbacks); err != nil {
		return finished, err
	}
	if rr.BeforeWake != nil {
		return rr.askBeforeWake(untilDeadline)
	}
	return sendAttempt, nil
}

// mayHaveBuild returns those of nodes that have not said that they lack the actor's sandbox build. If all have, it returns them all.
func (rr *routedRequest) mayHaveBuild(nodes []actor.Node) []actor.Node {
	if len(rr.withoutBuild) == 0 {
		return nodes
	}
	rest := slices.DeleteFunc(slices.Clone(nodes), func(n actor.Node) bool { return rr.withoutBuild[n.Holder] })
	if len(rest) == 0 {
		return nodes
	}
	return rest
}

// noteLackOfBuild notes that a node lacks the actor's sandbox build. It reports whether this is that node's first report,
// and whether no node can be expected to have the build. The node that ran the actor last did have it,
// so the request waits for that node while it is away or draining.
func (rr *routedRequest) noteLackOfBuild(rt *route) (firstReport, nobodyHasIt bool) {
	if rr.withoutBuild == nil {
		rr.withoutBuild = map[actor.Holder]bool{}
	}
	firstReport = !rr.withoutBuild[rt.to.Holder]
	rr.withoutBuild[rt.to.Holder] = true

	lastNodeLacksIt := rt.rec.LastNode == ""
	for _, n := range rr.router.nodes.all() {
		if !rr.withoutBuild[n.Holder] && !n.Draining {
			return firstReport, false
		}
		if n.Node == rt.rec.LastNode {
			lastNodeLacksIt = rr.withoutBuild[n.Holder]
		}
	}
	return firstReport, lastNodeLacksIt
}
