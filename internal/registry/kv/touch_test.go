package kv_test

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// With a long lease, a node makes no other call during a check.
func TestASlowCheckDoesNotNeedAnotherForEver(t *testing.T) {
	r, ctx := start(t)
	slow := func(ctx context.Context) error {
		time.Sleep(kv.LostAfter + time.Second)
		_, err := r.Catalog().State(ctx)
		return err
	}
	check(r.CheckNowAndAfterLosingTouch(ctx, slow, slow))
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := r.Catalog().State(ctx); err != nil {
		t.Errorf("the client's calls still wait: %v", err)
	}
}

// A node that has lost touch reads nothing until the store answers, so a look at a cluster whose store was dead once blinded it.
func TestALookAtTheMembersIsNoLossOfTouch(t *testing.T) {
	r, ctx := start(t)
	eventually(t, "a look has counted as no new connection", func() bool {
		before := r.Dials()
		must(r.Members(ctx))
		return r.Dials() == before
	})
}
