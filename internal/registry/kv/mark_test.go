package kv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/support/wait"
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
	equal(t, "the revision up to which a waiter needs no claim", r.LatestClaim(), rec.Revision)
}

// The mark may speak for a copy of this node's store.
func TestAChangeIsNotConfirmedByAMarkThatIsKeptBack(t *testing.T) {
	r, ctx := start(t)
	writer := dial(t, r.Addrs()...)
	revision := must(writer.Catalog().Begin(ctx)).Revision
	r.Catalog().HoldMarks()
	mark := kv.Mark{Claim: 1, Reached: revision, Logged: revision}
	check(writer.Catalog().RaiseMark(ctx, mark))

	refusal := errors.New("the store refuses")
	twoTries, end := context.WithCancel(ctx)
	defer end()
	tries := 0
	r.Catalog().SetInterimWriter(func(context.Context, int64) error {
		tries++
		if tries == 2 {
			end()
		}
		return refusal
	})
	equal(t, "the outcome", actor.CodeOf(r.AwaitInterim(twoTries, revision, refusal)), actor.Unconfirmed)

	r.Catalog().Vouch(mark)
	check(r.AwaitInterim(ctx, revision, refusal))
}

func TestEachWaiterIsWokenByItsOwnMarkWithoutPolling(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	addr := startMember(t)
	r := dial(t, addr)
	r.SetNodeCount(int(time.Hour / kv.HoldPerNode)) // No hold runs out during the test.
	state, err := r.Catalog().Begin(ctx)
	if err != nil {
		t.Fatal(err)
	}
	writer := dial(t, addr).Catalog()
	var revisions []int64
	done := make(chan error, 2)
	for range 2 {
		revision := must(writer.ClaimNumber(ctx)).Revision // This is beyond the claim of the waiter before.
		revisions = append(revisions, revision)
		go func() { done <- r.AwaitCatalog(ctx, revision, false) }()
		for state.ClaimedAt <= revision && err == nil {
			slept := wait.Sleep(ctx, time.Millisecond)
			state, err = writer.State(ctx)
			err = errors.Join(err, slept)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, revision := range revisions {
		if err := errors.Join(writer.RaiseMark(ctx, kv.Mark{Reached: revision}), <-done); err != nil {
			t.Fatal(err)
		}
	}
}
