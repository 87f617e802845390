package registry

import (
	"os"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// By this machine's clock, both tokens expired two days ago.
func TestATokenIsForgottenOnlyWhenTwoMachinesAgreeAndARevocationNever(t *testing.T) {
	r, ctx := start(t)
	must(r.Nodes().Join(ctx, actor.Node{Holder: ann, Machine: "this"}, time.Minute))
	admin := token.Grant{Scope: token.ScopeAdmin}
	id := must(admin.Child(token.ScopeAdmin, "", time.Now().Add(-48*time.Hour))).ID()
	must(r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.TokenPrefix+id, nil))}))
	revoked := must(admin.Child(token.ScopeAdmin, "", time.Now().Add(-48*time.Hour))).ID()
	must(r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.TokenPrefix+revoked, nil))}))
	check(r.Tokens().Revoke(ctx, revoked))

	notedAfter := func(last machineTime) []string {
		must(r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.TokenTimeKey, kv.EncodeJSON(last)))}))
		check(r.Tokens().Put(ctx, Token{Grant: must(admin.Child(token.ScopeRead, "", time.Time{}))}))
		equal(t, "the revocations", first(r.Tokens().Revoked(ctx, 0)), []string{revoked})
		if kv.One(must(r.Read(ctx, kv.Get(schema.TokenPrefix+id))), 0) == nil {
			return nil
		}
		return []string{id}
	}
	equal(t, "with only this machine's word", notedAfter(machineTime{Machine: "this", Time: time.Now()}), []string{id})
	equal(t, "against another's word", notedAfter(machineTime{Machine: "other", Time: time.Now().Add(-72 * time.Hour)}), []string{id})
	host := must(os.Hostname())
	kernel := strings.TrimSpace(string(must(os.ReadFile("/proc/sys/kernel/random/boot_id"))))
	equal(t, "with the word of another node of `torpor up`", notedAfter(machineTime{"other", time.Now(), host, "earlier"}), []string{id})
	equal(t, "with the word of another container", notedAfter(machineTime{"other", time.Now(), "other", kernel}), []string{id})
	equal(t, "with another's word", len(notedAfter(machineTime{Machine: "other", Time: time.Now()})), 0)
}
