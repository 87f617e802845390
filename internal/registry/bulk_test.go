package registry

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestCreateAllIsLikeCreate(t *testing.T) {
	r, ctx := start(t)
	old := first(r.Actors().Create(ctx, "a-7", "box"))
	ids := []actor.ID{"a-3"} // twice
	for i := range 3 * createsPerTxn {
		ids = append(ids, actor.ID(fmt.Sprint("a-", i)))
	}
	check(r.Actors().CreateAll(ctx, ids, "box"))
	recs := first(r.Actors().List(ctx, "", 1000))
	equal(t, "the count", len(recs), len(ids)-1)
	for _, rec := range recs {
		equal(t, "the owner of a uid", must(r.Garbage().Owner(ctx, rec.UID)).Actor, &rec)
	}
	equal(t, "an actor that existed", first(r.Actors().Get(ctx, old.ID)), old)

	publish(t, r, "other")
	equal(t, "another template", actor.CodeOf(r.Actors().CreateAll(ctx, []actor.ID{"b", old.ID}, "other")), actor.Conflict)
	equal(t, "no template", actor.CodeOf(r.Actors().CreateAll(ctx, []actor.ID{"c"}, "none")), actor.NotFound)
	equal(t, "a bad id", actor.CodeOf(r.Actors().CreateAll(ctx, []actor.ID{"C"}, "box")), actor.BadRequest)
}
