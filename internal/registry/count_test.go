package registry

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestCountIsExactOrASample(t *testing.T) {
	r, ctx := start(t)
	count := func(most int64) (int64, bool) {
		n, exact, err := r.Actors().Count(ctx, most)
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
		check(r.Actors().CreateAll(ctx, ids, template))
	}
	must(r.Actors().Delete(ctx, "box-7"))
	equal(t, "the count", fmt.Sprint(count(1<<20)), "2999 true")

	// The uids are random, so a sample is checked against them, and not against chance.
	recs := first(r.Actors().List(ctx, "", 5000))
	below := func(bucketKey int) (n int64) {
		for _, rec := range recs {
			if int(rec.UID[0])<<8|int(rec.UID[1]) < bucketKey {
				n++
			}
		}
		return n
	}
	seen := below(pilotBuckets)
	for _, share := range []int64{2, 16, uidBuckets / pilotBuckets} {
		want := fmt.Sprint(below(uidBuckets/int(share))*share, false)
		if seen == 0 { // there seem to be few enough
			want = "2999 true"
		}
		equal(t, fmt.Sprint("an estimate from one in ", share), fmt.Sprint(count(seen*uidBuckets/pilotBuckets/share)), want)
	}
}
