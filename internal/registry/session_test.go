package registry

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// joinInDoubt returns the session of a node that has lost touch with the registry, and whose check never ends.
func joinInDoubt(t *testing.T, addrs []string, ttl time.Duration) *Session {
	r := dial(t, addrs...)
	var stuck atomic.Bool
	slowStore := func(ctx context.Context) error {
		if stuck.Load() {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	check(r.CheckNowAndAfterLosingTouch(t.Context(), slowStore, slowStore))
	s := must(r.Nodes().Join(t.Context(), actor.Node{Holder: ann}, ttl))
	stuck.Store(true)
	r.LoseTouch()
	return s
}

// A node that thaws has lost both its lease and its touch with the registry.
func TestANewLeaseWaitsForNoCheckAgainstTheStore(t *testing.T) {
	r, ctx := start(t)
	s := joinInDoubt(t, r.Addrs(), 5*time.Second)
	writes := s.r.UnrecordedWrites()
	must(r.Nodes().ExpireLeases(ctx))
	eventually(t, "the node has a new lease", func() bool { return must(r.Nodes().HasLease(ctx, ann.Node)) })
	eventually(t, "the node knows that", s.hasLease)
	// Such a write, in an old registry, could hide one that the registry has lost.
	equal(t, "the node's latest lasting writes", s.r.UnrecordedWrites(), writes)
}

// The heartbeats that followed the announcement waited for the check too.
func TestAnAnnouncementWaitsForNoCheckAgainstTheStore(t *testing.T) {
	r, ctx := start(t)
	s := joinInDoubt(t, r.Addrs(), time.Hour)
	s.SetDraining(true)
	eventually(t, "the node is listed as draining", func() bool {
		return must(kv.DecodeJSON[actor.Node](kv.One(must(r.Read(ctx, kv.Get(schema.NodeKey(ann)))), 0))).Draining
	})
}

func TestALateCopyOfANewLeaseDoesNotBringItBack(t *testing.T) {
	r, ctx := start(t)
	s := join(t, r, ann)
	s.stop()
	<-s.done
	expire(t, s)
	for range 2 {
		txn := s.takeTxn(must(r.Read(ctx, s.takeReads()...)), false)
		must(r.Txn(ctx, txn))
		equal(t, "a lease after the first copy", must(r.Nodes().HasLease(ctx, ann.Node)), true)
		expire(t, s)
		must(r.Txn(ctx, txn))
		equal(t, "a lease after the late copy", must(r.Nodes().HasLease(ctx, ann.Node)), false)
	}
}

// The other nodes had 2 s by the clock to return, however slow the registry was.
func TestASessionRecoversFromALapseOnlyAfterALeaseOfHeartbeats(t *testing.T) {
	r, ctx := start(t)
	s := must(r.Nodes().Join(ctx, actor.Node{Holder: ann}, time.Hour))
	s.stop()
	<-s.done
	equal(t, "recovering at first", s.Recovering(), false)
	expire(t, s)
	_, _, _ = r.Actors().Get(ctx, "a") // There is no such actor, but the answer shows that the lease is gone.
	equal(t, "recovering with no lease", s.Recovering(), true)
	check(s.take(ctx, false))
	time.Sleep(leastRecovery)
	for range beatsPerLease {
		equal(t, "recovering under the new lease", s.Recovering(), true)
		s.noteBeat()
	}
	equal(t, "recovering in the end", s.Recovering(), false)
}

// A stall of about a lease ends the leases of only some of the nodes that it strikes.
func TestASessionThatNearlyLapsedRecoversEvenIfAllItsHeartbeatsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Session{ttl: 6 * time.Second, since: 1, renewed: time.Now()}
		time.Sleep(3 * time.Second)
		s.noteBeat()
		equal(t, "recovering after an election", s.Recovering(), false)
		time.Sleep(5 * time.Second)
		equal(t, "recovering at a thaw", s.Recovering(), true)
		s.noteBeat()
		for range beatsPerLease {
			equal(t, "recovering after the stall", s.Recovering(), true)
			time.Sleep(5 * time.Second)
			s.noteBeat()
		}
		equal(t, "recovering in the end", s.Recovering(), false)
	})
}
