package registry

import (
	"context"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Each time, another command has its turn just after this one has read the list of servers.
func TestARetirementIsMarkedInOneStep(t *testing.T) {
	other, ctx := start(t)
	for _, name := range []string{"s1", "s2", "s3", "s4"} {
		check(other.Stores().Put(ctx, actor.StoreServer{Name: name}))
	}
	overtakenBy := func(command func()) *Registry {
		r := dial(t, other.Addrs()...)
		once := sync.OnceFunc(command)
		check(r.Pool().Intercept(
			func(ctx context.Context, method string, req, reply any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
				if txn, ok := req.(*pb.TxnRequest); ok && strings.Contains(txn.String(), "request_put") {
					once()
				}
				return invoke(ctx, method, req, reply, c, opts...)
			}))
		return r
	}

	r := overtakenBy(func() { check(other.Stores().MarkRetiring(ctx, "s4", true, 3)) })
	if r.Stores().MarkRetiring(ctx, "s3", true, 3) == nil {
		t.Error("two of four servers are retiring")
	}
	r = overtakenBy(func() { check(other.Stores().Remove(ctx, must(other.Stores().List(ctx))[3])) })
	if r.Stores().MarkRetiring(ctx, "s4", false, 3) == nil {
		t.Error("a retirement was cancelled after its server had been removed")
	}
	equal(t, "the servers", must(other.Stores().List(ctx)), []actor.StoreServer{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}})
}

func TestOnlyAServerThatIsListedAndNotRetiringStays(t *testing.T) {
	r, ctx := start(t)
	kept, leaving := actor.StoreServer{Name: "s1", Addr: "a:1"}, actor.StoreServer{Name: "s2", Addr: "b:1"}
	check(r.Stores().Put(ctx, kept))
	check(r.Stores().Put(ctx, leaving))
	stay := func(servers ...actor.StoreServer) bool { return must(r.Stores().Stay(ctx, servers)) }
	equal(t, "both stay at first", stay(kept, leaving), true)
	equal(t, "one stays at another address", stay(actor.StoreServer{Name: "s1", Addr: "c:1"}), false)
	check(r.Stores().MarkRetiring(ctx, "s2", true, 1))
	equal(t, "both stay while one retires", stay(kept, leaving), false)
	check(r.Stores().Remove(ctx, must(r.Stores().List(ctx))[1]))
	equal(t, "both stay once one is removed", stay(kept, leaving), false)
	equal(t, "the other stays", stay(kept), true)
}

// The server may have taken packs between the two retirements, and the proof for the first says nothing of those.
func TestAServerIsNotRemovedForARetirementThatWasCancelled(t *testing.T) {
	r, ctx := start(t)
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s"}))
	check(r.Stores().MarkRetiring(ctx, "s", true, 0))
	first := must(r.Stores().List(ctx))[0]
	check(r.Stores().MarkRetiring(ctx, "s", false, 0))
	check(r.Stores().MarkRetiring(ctx, "s", true, 0))
	second := must(r.Stores().List(ctx))[0]
	equal(t, "the removal for the first retirement", actor.CodeOf(r.Stores().Remove(ctx, first)), actor.Conflict)

	check(r.Stores().MarkRetiring(ctx, "s", true, 0)) // The command is run again, and goes on with the same retirement.
	check(r.Stores().Update(ctx, actor.StoreServer{Name: "s", Addr: "new:1"}))
	check(r.Stores().Remove(ctx, second))
	equal(t, "an update after the removal", actor.CodeOf(r.Stores().Update(ctx, second)), actor.Conflict)
}

// The server that was retired may have lost copies at a start that nobody saw.
func TestNoStartCountsAsFilledAfterARetirement(t *testing.T) {
	r, ctx := start(t)
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s1", Addr: "a:1"}))
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s2", Addr: "b:1", Retiring: true}))
	starts := actor.StoreStarts{"a:1": "x", "b:1": "y"}
	check(r.Stores().PutFilledStarts(ctx, starts))
	equal(t, "the starts", must(r.Stores().FilledStarts(ctx)), starts)
	check(r.Stores().Remove(ctx, must(r.Stores().List(ctx))[1]))
	equal(t, "the starts that count", len(must(r.Stores().FilledStarts(ctx))), 0)
}

func TestTwoNamesOfOneAddressCountAsOneServerThatStays(t *testing.T) {
	r, ctx := start(t)
	for name, addr := range map[string]string{"s1": "a:1", "s2": "b:1", "s3": "c:1", "t3": "c:1"} {
		check(r.Stores().Put(ctx, actor.StoreServer{Name: name, Addr: addr}))
	}
	if r.Stores().MarkRetiring(ctx, "s1", true, 3) == nil {
		t.Error("only two addresses stay")
	}
	check(r.Stores().MarkRetiring(ctx, "s3", true, 3))
}
