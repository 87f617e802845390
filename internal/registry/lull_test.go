package registry

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestALullHidesNoTimer(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	var shares []int
	for share := range TimerShares {
		shares = append(shares, share)
	}
	check(r.Timers().Set(ctx, rec, actor.Timer{Name: "far", At: time.Now().Add(time.Hour)}))
	var lull Lull
	equal(t, "a lull with no timer near", lull.NoTimerIsDue(ctx, r, shares), true)
	equal(t, "the same lull for other shares", lull.NoTimerIsDue(ctx, r, shares[1:]), false)
	equal(t, "a lull of the clock", new(Lull).NothingNeedsTheClock(ctx, r), true)

	check(r.Timers().Set(ctx, rec, actor.Timer{Name: "near", At: time.Now().Add(lullLength / 2)}))
	<-lull.lasting.Done()
	equal(t, "why the lull ended", lull.lasting.Err(), context.Canceled)
	equal(t, "a lull with a timer near", new(Lull).NoTimerIsDue(ctx, r, shares), false)
}
