package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// The calls stand for those of a router that has checked their series, and has then stalled.
func TestNothingIsWrittenInASeriesThatHasEnded(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	publish(t, r, "unused")
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: []actor.Timer{{Name: "t", Seq: 1, At: time.Now().Add(time.Hour)}}}))
	must(r.Secrets().Change(ctx, "admin", "s", func(*actor.StoredSecret) error { return nil }))
	var many []actor.ID // These fill a transaction, to which the series adds a condition.
	for i := range createsPerTxn {
		many = append(many, actor.ID(fmt.Sprint("c", i)))
	}
	changeAll := func(series actor.Series) []error {
		ctx := InSeries(ctx, series)
		_, _, err := r.Actors().Create(ctx, "b", rec.Template)
		return []error{
			err,
			r.Actors().CreateAll(ctx, many, rec.Template),
			r.Templates().Delete(ctx, "unused"),
			r.HolderTimers().DropGuestTimers(ctx, rec, []string{"t"}),
			r.Secrets().Delete(ctx, "admin", "s"),
			r.Series().Check(ctx, series),
		}
	}

	series := actor.Series{Caller: "token", Name: actor.FirstSeries}
	for range 2 {
		ended := series
		check(r.Series().End(ctx, ended))
		series.Name = must(r.Series().Current(ctx, series.Caller))
		check(r.Series().End(ctx, ended)) // A late end leaves the next series alone.
		check(r.Series().Check(ctx, series))
		for i, err := range changeAll(ended) {
			if err != errSeriesEnded {
				t.Errorf("call %d in series %s gave %v", i, ended.Name, err)
			}
		}
	}
	recs, _, err := r.Actors().List(ctx, "", 10)
	check(err)
	equal(t, "actors", len(recs), 1)
	equal(t, "timers", len(must(r.Timers().List(ctx, rec))), 1)
	for _, err := range changeAll(series) {
		check(err)
	}
}
