package registry

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

func TestAnActivationMakesItsOwnClaim(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := first(r.Actors().Create(ctx, "a", "box"))
	before := must(r.Catalog().Begin(ctx))
	rec = first(r.Steps().Apply(ctx, ownership.Activate(rec, ann)))
	after := must(r.Catalog().State(ctx))
	equal(t, "the revision of the claim", after.ClaimedAt, rec.Revision)
	equal(t, "the count of claims", after.Claims, before.Claims+1)
	equal(t, "the revision up to which a waiter needs no claim", r.mark.latestClaim(), rec.Revision)
}
