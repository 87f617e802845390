package repair

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestOnlyAPackWithAllItsCopiesWaitsForTime(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 4)
	st := c.Store("")
	r := &repairer{store: st, repairing: newPace(1 << 30), Config: Config{
		Check: storetest.CheckPack, Stats: new(Stats), Log: storetest.Log(t), Link: new(iopriority.Link),
		Dead: func(context.Context, actor.PackID) (bool, error) { return false, nil }}}
	// misplace keeps a pack off its first server, and returns a review that says whether it has got there.
	misplace := func(copies int) func(time.Duration) error {
		id := storetest.NewID()
		order := c.Order(st, id.Owner)
		for _, s := range order[1:][:copies] {
			storetest.Must(t, s.Put(t.Context(), id, storetest.Pack(id, 1000)))
		}
		return func(left time.Duration) error {
			r.view.Store(survey(t.Context(), st.Servers()))
			r.review(t.Context(), r.view.Load(), seaweed.PlaceOf(id).Volume, &allowance{left: left, applies: func() bool { return true }})
			if !order[0].Has(id) {
				return fmt.Errorf("the pack with %d copies has not moved", copies)
			}
			return nil
		}
	}
	endangered := misplace(2)
	storetest.Eventually(t, func() error { return endangered(0) })
	whole := misplace(3)
	if whole(0) == nil {
		t.Error("a pack with three copies moved with no time allowed")
	}
	storetest.Eventually(t, func() error { return whole(time.Hour) })
}

func TestCopiesOnOneMachineAreNotSafe(t *testing.T) {
	on := func(machines ...string) (holders replica.Servers) {
		for _, m := range machines {
			holders = append(holders, &replica.Server{StoreServer: actor.StoreServer{Machine: m}})
		}
		return holders
	}
	if safe(on("a", "a", "b")) || !safe(on("a", "b", "c")) {
		t.Error("servers were counted, and not machines")
	}
}
