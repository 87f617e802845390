package registry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// revokedIDs is what a router has read from the registry. A router on a clock of its own cannot share the registry's client.
type revokedIDs []string

func (revokedIDs) Identity() string { return "cluster" }

func (ids revokedIDs) Revoked(context.Context, int64) ([]string, int64, error) { return ids, 1, nil }

func (revokedIDs) Lists(context.Context, string) (listed, rebuilt bool, _ error) {
	return true, false, nil
}

func TestARouterWithASlowClockRefusesARevokedToken(t *testing.T) {
	r, ctx := start(t)
	must(r.Nodes().Join(ctx, actor.Node{Holder: ann, Machine: "this"}, time.Minute))
	admin := token.Grant{Scope: token.ScopeAdmin}
	revoked := must(admin.Child(token.ScopeAdmin, "", time.Now().Add(-48*time.Hour)))
	must(r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.TokenPrefix+revoked.ID(), nil))}))
	check(r.Tokens().Revoke(ctx, revoked.ID()))

	wantRefused := func(when string) {
		ids := revokedIDs(first(r.Tokens().Revoked(ctx, 0)))
		slow := time.Now().Add(-72 * time.Hour)
		var err error
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(slow))
			router := token.New(must(trust.New(trust.NewSecret())), ids)
			go router.Run(t.Context())
			_, err = router.Check(t.Context(), router.Mint(revoked))
		})
		if actor.CodeOf(err) != actor.Unauthenticated {
			t.Fatalf("%s, a router whose clock is three days slow answered a revoked token with %v", when, err)
		}
	}
	wantRefused("at first")
	must(r.Txn(ctx, &pb.TxnRequest{
		Success: kv.Do(kv.Put(schema.TokenTimeKey, kv.EncodeJSON(machineTime{Machine: "other", Time: time.Now()}))),
	}))
	check(r.Tokens().Put(ctx, Token{Grant: must(admin.Child(token.ScopeRead, "", time.Time{}))}))
	wantRefused("once two machines agreed that it had expired")
}
