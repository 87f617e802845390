package upkeep

import (
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

func TestANewCheckFindsWhatWasDamagedAfterAStoppedOne(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := newRig(t, 3, 0)
	r.addActors(2)
	check := storelist.SharedCheck{Want: replica.Copies}
	stopped, err := r.reg.StoreChecks().Begin(ctx, storelist.SharedCheck{
		Name: storecheck.NameOf(check), Began: time.Now().Add(-time.Minute), Want: check.Want, Ends: []actor.ID{"a00001"},
	})
	must(t, err)
	must(t, r.reg.StoreChecks().PutCheckedPart(ctx, stopped, 0, storelist.CheckedPart{Ended: time.Now(), Sound: 2, Copies: 3}))
	_, err = r.Servers[0].Delete(ctx, r.packs()[0])
	must(t, err)

	c := r.cluster()
	c.Since = time.Now()
	summary, err := c.Check(ctx, r.st, replica.Copies, check)
	must(t, err)
	if !slices.ContainsFunc(summary.Problems, func(f storecheck.Finding) bool { return f.Name == "a00000" }) {
		t.Errorf("the check missed a lost copy: %+v", summary)
	}
}
