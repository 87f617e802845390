package router

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// prepareReboot ends the trip if the record shows that this very reboot has happened, or that it must not.
// The count of rollbacks changes only with the fence, so the node need not check it again.
func (t *trip) prepareReboot(ctx context.Context, rec actor.Record) (ended bool, err error) {
	if rec.LastReboot == t.Reboot.Key {
		return true, t.answer(ctx, peer.Checkpointed(rec))
	}
	err = t.CheckRollbacks(rec.Rollbacks)
	return err != nil, err
}

// mayHaveBuild returns those of nodes that have not said that they lack the actor's sandbox build. If all have, it returns them all.
func (t *trip) mayHaveBuild(nodes []actor.Node) []actor.Node {
	if len(t.lackBuild) == 0 {
		return nodes
	}
	rest := slices.DeleteFunc(slices.Clone(nodes), func(n actor.Node) bool { return t.lackBuild[n.Holder] })
	if len(rest) == 0 {
		return nodes
	}
	return rest
}

// noteLackOfBuild notes that a node lacks the actor's sandbox build. It reports whether that is news, and whether no node
// can be expected to have the build. The node that ran the actor last had it, so one that is away or draining is waited for.
func (t *trip) noteLackOfBuild(rt *route) (news, nobodyHasIt bool) {
	if t.lackBuild == nil {
		t.lackBuild = map[actor.Holder]bool{}
	}
	news = !t.lackBuild[rt.to.Holder]
	t.lackBuild[rt.to.Holder] = true

	lastNodeLacksIt := rt.rec.LastNode == ""
	for _, n := range t.r.members.all() {
		if !t.lackBuild[n.Holder] && !n.Draining {
			return news, false
		}
		if n.Node == rt.rec.LastNode {
			lastNodeLacksIt = t.lackBuild[n.Holder]
		}
	}
	return news, lastNodeLacksIt
}

// crashAdvice names the way out of a crash loop.
func crashAdvice(rec actor.Record) string {
	if rec.Head.Build == "" {
		return "Its command ends as it starts: to get at its files, reboot it with ?rescue=true, or with --rescue"
	}
	return actor.RebootAdvice(rec.ID)
}
