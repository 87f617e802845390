package registry

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestCountIsExactOrASample(t *testing.T) {
	r, ctx := start(t)
	count := func(most int64) (int64, bool) {
		n, exact, err := r.Count(ctx, most)
		check(err)
		return n, exact
	}
	equal(t, "with no actors", fmt.Sprint(count(100)), "0 true")
	publish(t, r, "other")
	for _, template := range []string{"box", "other"} {
		ids := make([]actor.ID, 1500)
		for i := range ids {
			ids[i] = actor.ID(fmt.Sprint(template, "-", i))
		}
		check(r.CreateAll(ctx, ids, template))
	}
	must(r.Delete(ctx, "box-7"))
	equal(t, "the count", fmt.Sprint(count(1<<20)), "2999 true")

	// The uids are random, so the share is checked against them, and not against chance.
	recs, templates := first(r.List(ctx, "", 5000)), must(r.Templates(ctx))
	for _, shift := range []int{1, 8, firstShift} {
		var want int64
		for _, rec := range recs {
			if (int(rec.UID[0])<<8|int(rec.UID[1]))>>(16-shift) == 0 {
				want++
			}
		}
		equal(t, fmt.Sprint("the share at ", shift), must(r.countShare(ctx, []actor.UID{templates[0].UID, templates[1].UID}, shift)), want)
		if shift == firstShift && want > 0 {
			equal(t, "the cheapest estimate", fmt.Sprint(count(0)), fmt.Sprint(want<<shift, false))
		}
	}
}
