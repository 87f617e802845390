package kv_test

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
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

// Otherwise the loss of the last member that it knew is taken for a stop of them all, and the node waits for every store server.
func TestAClientMeetsAMemberAsSoonAsItHasRestarted(t *testing.T) {
	t.Parallel()
	// A meeting only reads, so two registries of one can stand for two members.
	a := registrytest.StartWith(t, keys, registrytest.AddressApart())
	b := registrytest.StartWith(t, keys, registrytest.AddressApart())
	pool := must(kv.NewBarePool([]string{a.Addr(), b.Addr()}, keys))
	defer pool.Close()
	eventually(t, "one member is known", func() bool {
		pool.HearOneProcess(t.Context())
		return pool.CheckedProcesses() > 0
	})
	go pool.MeetOnlyAtNeed(t.Context())
	eventually(t, "both members are known", func() bool { return pool.CheckedProcesses() >= 2 })
	a.Restart(t, func(string) {})
	eventually(t, "the first member's new process is known", func() bool { return pool.CheckedProcesses() >= 3 })
	b.Restart(t, func(string) {})
	eventually(t, "the second member's new process is known", func() bool { return pool.CheckedProcesses() >= 4 })
}
