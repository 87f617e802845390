package registry

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

func TestATokenOfAnOlderVersionHoldsUntilItsActorIsDeleted(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	issue := func(id string) token.Grant {
		g := must(token.Grant{Scope: token.ScopeAdmin}.Child(token.ScopeActor, id, time.Time{}))
		check(r.Tokens().Put(ctx, Token{Grant: g}))
		return g
	}
	grants := []token.Grant{issue("a"), issue("a")}
	unborn := issue("b")
	check(r.Tokens().NoteOlderTokens(ctx))
	must(r.Tokens().LifeOf(ctx, "a")) // A newer token for the same actor ends no older one.
	for _, g := range grants {
		equal(t, "its actor", first(r.Tokens().ActorOf(ctx, g)), rec.UID)
	}

	must(r.Actors().Delete(ctx, "a"))
	first(r.Actors().Create(ctx, "a", rec.Template))
	check(r.Tokens().NoteOlderTokens(ctx)) // Another node starts.
	for _, g := range grants {
		_, _, err := r.Tokens().ActorOf(ctx, g)
		equal(t, "the error after the deletion", actor.CodeOf(err), actor.Unauthenticated)
	}
	b := first(r.Actors().Create(ctx, "b", rec.Template))
	equal(t, "the actor of a token that was made before it", first(r.Tokens().ActorOf(ctx, unborn)), b.UID)
}
