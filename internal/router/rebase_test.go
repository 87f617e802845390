package router

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// A change that was planned before a rebase, and arrives after it, must not cut the new disk short.
func TestAChangeOfLimitsIsJudgedByTheTemplateThatItMeets(t *testing.T) {
	g := newRig(t, 1, 1)
	id := g.create("a")
	uid, err := g.registry.Templates().Begin(t.Context(), "large", actor.Holder{})
	g.check(err)
	large := actor.Template{Name: "large", UID: uid, Spec: actor.Spec{MaxBusy: time.Hour, Disk: 4 << 30}}
	g.check(g.registry.Templates().Commit(t.Context(), large, nil))
	before := g.record(id)
	rebase := ownership.Step{Record: actor.Onto{Template: large.Name, UID: uid}.Apply(before), Rebase: &ownership.RebasePlan{Before: before}}
	_, _, err = g.registry.Steps().Apply(t.Context(), rebase)
	g.check(err)

	late := actor.LimitChange{To: actor.Limits{Disk: 512 << 20}, Template: actor.Limits{Disk: 256 << 20}}
	for _, state := range []string{"asleep", "awake"} {
		res := g.do(0, &Request{ID: id, Kind: peer.Limit, Wait: time.Minute, Request: peer.Request{Limits: late}})
		if actor.CodeOf(res.err) != actor.BadRequest {
			t.Errorf("a smaller disk for an actor that is %s gave %v", state, res.err)
		}
		g.check(g.do(0, call(id, state, "/")).err)
	}
}
