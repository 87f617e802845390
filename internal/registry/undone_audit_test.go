package registry

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// intercepted returns a second client of plain's registry. Each of its transactions that writes is passed to around.
func intercepted(t *testing.T, plain *Registry, around func(txn *pb.TxnRequest, send func() error) error) *Registry {
	r := dial(t, plain.pool.seeds...)
	writes := func(op *pb.RequestOp) bool { return op.GetRequestTxn() != nil }
	conn := must(r.pool.dial(r.pool.seeds[0], grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, req, reply any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			send := func() error { return invoke(ctx, method, req, reply, c, opts...) }
			if txn, ok := req.(*pb.TxnRequest); ok && slices.ContainsFunc(txn.Success, writes) {
				return around(txn, send)
			}
			return send()
		})))
	r.pool.close()
	r.pool.mu.Lock()
	r.pool.conns = []*grpc.ClientConn{conn}
	r.pool.mu.Unlock()
	return r
}

// A test cannot set the clock of one node. So here the true time is three days ago, and this machine's clock is the one that is fast.
func TestOneFastClockUndoesNoRevocation(t *testing.T) {
	if knownbug.Open(t, "REG-12") {
		return
	}
	r, ctx := start(t)
	trueTime := time.Now().Add(-72 * time.Hour)
	admin := token.Grant{Scope: token.ScopeAdmin}
	issue := func() string { // This stores what Put does on a node whose clock is right.
		g := must(admin.Child(token.ScopeAdmin, "", trueTime.Add(24*time.Hour)))
		must(r.txn(ctx, &pb.TxnRequest{Success: do(put(tokenPrefix+g.ID(), encodeJSON(Token{Grant: g})))}))
		return g.ID()
	}
	leaked := issue()
	live := issue()
	check(r.Tokens().Revoke(ctx, leaked))

	check(r.Tokens().Put(ctx, Token{Grant: must(admin.Child(token.ScopeRead, "", time.Time{}))}))

	if revoked := first(r.Tokens().Revoked(ctx, 0)); !slices.Contains(revoked, leaked) {
		t.Error("a revocation is gone, so each router that starts now accepts the token for the day that it has left")
	}
	if err := r.Tokens().Revoke(ctx, live); err != nil {
		t.Errorf("a token that still works cannot be revoked: %v", err)
	}
}

func TestALateCopyDoesNotUndoTheRetirementOfABuild(t *testing.T) {
	if knownbug.Open(t, "REG-15") {
		return
	}
	plain, ctx := start(t)
	var late *pb.TxnRequest
	r := intercepted(t, plain, func(txn *pb.TxnRequest, send func() error) error {
		late = txn
		return send()
	})
	check(r.SetBuildRetired(ctx, "unsafe", false))
	check(plain.SetBuildRetired(ctx, "unsafe", true))
	must(plain.pool.txn(ctx, late))
	if !must(plain.BuildRetired(ctx, "unsafe")) {
		t.Error("the retirement was confirmed, and a late copy of the call before it has undone it")
	}
}

// The answer to the write is lost, and the secret is deleted before the client's next copy of that write arrives.
func TestARepeatedWriteDoesNotBringBackADeletedSecret(t *testing.T) {
	if knownbug.Open(t, "REG-15") {
		return
	}
	plain, ctx := start(t)
	var once sync.Once
	r := intercepted(t, plain, func(_ *pb.TxnRequest, send func() error) error {
		once.Do(func() {
			check(send())
			must(plain.Secrets().Get(ctx, "admin", "key"))
			check(plain.Secrets().Delete(ctx, "admin", "key"))
		})
		return send()
	})
	_, _ = r.Secrets().Change(ctx, "admin", "key", func(s *actor.StoredSecret) error {
		s.Version++
		return nil
	})
	if _, err := plain.Secrets().Get(ctx, "admin", "key"); err == nil {
		t.Error("the secret was set once and then deleted, and it exists")
	}
}

// A node renews the template after an upgrade, between a deletion's reads and its write.
func TestDeletingATemplateThatIsBeingRenewedSparesTheNewOnesActors(t *testing.T) {
	if knownbug.Open(t, "REG-14") {
		return
	}
	plain, ctx := start(t)
	old := must(plain.Template(ctx, "box"))
	var rec actor.Record
	var once sync.Once
	r := intercepted(t, plain, func(_ *pb.TxnRequest, send func() error) error {
		once.Do(func() {
			uid := must(plain.BeginTemplate(ctx, "box-being-renewed", ann))
			check(plain.ReplaceTemplate(ctx, old, actor.Template{UID: uid, Root: rootAt(uid, 0, 0)}, nil))
			rec = first(plain.Create(ctx, "user", "box"))
		})
		return send()
	})
	t.Log("the deletion says:", r.DeleteTemplate(ctx, "box"))
	if _, err := plain.TemplateOf(ctx, rec); err != nil {
		t.Errorf("an actor has lost its template: %v", err)
	}
	for _, left := range must(plain.Templates(ctx)) {
		if o, err := plain.Owner(ctx, left.UID); err != nil || o.Template == nil {
			t.Errorf("template %q is still listed, and its packs count as garbage", left.Name)
		}
	}
}

// etcd raises this alarm when its file passes the quota. The test raises it directly, in place of writing 16 GiB.
func TestARegistryThatOnceMetItsQuotaTakesWritesAgain(t *testing.T) {
	if knownbug.Open(t, "REG-13") {
		return
	}
	t.Parallel()
	dir := t.TempDir()
	member := startMember(t, dir)
	r := dial(t, member.Addr())
	publish(t, r, "box")
	first(r.Create(t.Context(), "a", "box"))
	etcd := pb.NewMaintenanceClient(r.pool.members()[0])
	id := must(etcd.Status(t.Context(), &pb.StatusRequest{})).Header.MemberId
	must(etcd.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: id, Alarm: pb.AlarmType_NOSPACE}))

	brief, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if _, err := r.Delete(brief, "a"); err != nil {
		t.Errorf("no actor can be deleted to make room: %v", err)
	}
	check(member.Close())
	brief, cancel = context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	again, err := ConnectToRebuild(brief, []string{startMember(t, dir).Addr()}, keys)
	if err != nil {
		t.Fatalf("the registry is nearly empty and has been restarted, and nothing can connect: %v", err)
	}
	again.Close()
}
