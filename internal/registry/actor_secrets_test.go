package registry

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
)

func TestASecretOfAnOlderReleaseIsOnlyForItsActor(t *testing.T) {
	r, ctx := start(t)
	v := vault.New([32]byte{1}, r.Secrets())
	ownerNow := func() string {
		lifeOf := func(id actor.ID) (string, error) { return r.Tokens().LifeOf(ctx, id) }
		return must(vault.Resolve(token.Grant{Scope: token.ScopeAdmin}, "actor:a", lifeOf))
	}
	must(v.Set(ctx, vault.Write{Owner: "actor:a", Name: "key", Value: "old"}))
	check(r.Tokens().NoteOlderTokens(ctx))
	first(r.Actors().Create(ctx, "a", "box"))
	equal(t, "the secrets of its actor", len(first(v.List(ctx, ownerNow(), "", 10))), 1)

	must(r.Actors().Delete(ctx, "a"))
	check(r.Tokens().NoteOlderTokens(ctx)) // Another node starts.
	equal(t, "the secrets of the next actor", len(first(v.List(ctx, ownerNow(), "", 10))), 0)
	must(v.Set(ctx, vault.Write{Owner: ownerNow(), Name: "key", Value: "new"}))
	sent, _, err := v.Fill(ctx, actor.EgressHeader{Value: "${secrets.key}", Owner: "actor:a"})
	check(err)
	equal(t, "what an old fork sends", sent, "old")
	left := first(r.Secrets().OfDeletedActors(ctx, "", 10))
	if len(left) != 1 || left[0].Life != actor.FirstLife {
		t.Errorf("the secrets of deleted actors are %+v", left)
	}
}

func TestATokenThatEndsDuringItsCallCreatesNoActor(t *testing.T) {
	r, ctx := start(t)
	g := must(token.Grant{Scope: token.ScopeAdmin}.Child(token.ScopeActor, "a", time.Time{}))
	g.Life = must(r.Tokens().LifeOf(ctx, "a"))
	first(r.Actors().Create(ForToken(ctx, g), "a", "box"))
	must(r.Actors().Delete(ctx, "a"))
	if _, created, _ := r.Actors().Create(ForToken(ctx, g), "a", "box"); created {
		t.Error("the token made the next actor")
	}
}
