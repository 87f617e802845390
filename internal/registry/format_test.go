package registry

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/heartbeat"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/registry/server"
)

// A member that still runs an older Torpor has a registry with no name for the cluster.
func TestAClientRefusesARegistryInAnOldFormat(t *testing.T) {
	r, ctx := start(t)
	revision := must(r.Run(ctx, kv.Del(schema.ClusterKey))).Header.Revision

	if _, err := Connect(ctx, r.Addrs(), keys, "", nil); !errors.Is(err, logmark.ErrOldFormat) {
		t.Errorf("Connect says %v", err)
	}
	if _, err := ConnectToRebuild(ctx, r.Addrs(), keys); !errors.Is(err, logmark.ErrOldFormat) {
		t.Errorf("ConnectToRebuild says %v", err)
	}
	equal(t, "the registry's revision", must(r.Read(ctx, kv.Get(schema.IdentityKey))).Header.Revision, revision)
}

// For a while, a rebuild leaves the registry with no name for the cluster too.
func TestAHalfRebuiltRegistryIsNotTakenForAnOldOne(t *testing.T) {
	ctx := t.Context()
	dir := t.TempDir()
	m := must(server.Start(ctx, server.Config{Dir: dir, Keys: keys}))
	r := dial(t, m.Addr())
	check(r.Become(ctx, schema.Rebuilding+"interrupted"))
	check(r.deleteAll(ctx))
	// A compaction removes the name from etcd's history too.
	revision := must(r.Run(ctx, kv.Put(schema.FloorKey, nil))).Header.Revision
	must(pb.NewKVClient(r.Pool().Members()[0]).Compact(ctx, &pb.CompactionRequest{Revision: revision, Physical: true}))
	check(m.Close())

	again := must(ConnectToRebuild(ctx, []string{startMember(t, dir).Addr()}, keys))
	defer again.Close()
	equal(t, "half rebuilt", again.HalfRebuilt(), true)
}

func TestTheFormatIsNotRaisedWhileAnotherNodeHasALease(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	join(t, r, bob)
	equal(t, "the node that is in the way", must(r.RaiseFormat(ctx, ann.Node)), bob.Node)
	equal(t, "whether the format is as it was", r.CheckSameFormat(ctx) != nil, true)
	check(r.Nodes().EndLease(ctx, bob))
	equal(t, "the node that is in the way then", must(r.RaiseFormat(ctx, ann.Node)), "")
	check(r.CheckSameFormat(ctx))
	equal(t, "the one in the next node's way", must(r.RaiseFormat(ctx, bob.Node)), "")
}

func TestANodeThatHasMissedAnUpgradeTakesNoNewLease(t *testing.T) {
	r, ctx := start(t)
	old := dial(t, r.Addrs()...)
	session := must(old.Nodes().Join(ctx, actor.Node{Holder: ann}, time.Hour))
	later := kv.Put(schema.FormatKey, []byte(strconv.Itoa(actor.Format+1)))
	must(r.Txn(ctx, &pb.TxnRequest{Success: append(heartbeat.End(schema.NodeKey(ann)), later)}))
	session.wakeKeep()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute) // The limit only turns a hang into a failure.
	defer cancel()
	select {
	case <-old.Replaced():
	case <-ctx.Done():
		t.Fatal("the node goes on")
	}
	equal(t, "whether it says why it stops", errors.Is(old.WhyReplaced(), actor.ErrTooNew), true)
	equal(t, "whether it has a lease", must(r.Nodes().HasLease(ctx, ann.Node)), false)
}

func TestARaiseOfTheFormatLocksOutEarlierClientsAndNoOthers(t *testing.T) {
	r, ctx := start(t)
	must(r.Run(ctx, kv.Put(schema.FormatKey, []byte("8"))))
	waiting := dial(t, r.Addrs()...)
	conn := must(grpc.NewClient(r.Addrs()[0], grpc.WithTransportCredentials(credentials.NewTLS(keys.TLS())), grpc.WithNoProxy()))
	defer conn.Close()
	// An earlier release makes each transaction conditional on the value that it first read.
	asOfOld := &pb.TxnRequest{Compare: kv.When(kv.ValueIs(schema.IdentityKey, r.Instance())), Success: kv.Do(kv.Get(schema.ClusterKey))}
	equal(t, "whether an old client is served before", must(pb.NewKVClient(conn).Txn(ctx, asOfOld)).Succeeded, true)

	must(r.RaiseFormat(ctx, ann.Node))
	_, err := pb.NewKVClient(conn).Txn(ctx, asOfOld)
	equal(t, "whether a new member refuses it", strings.Contains(fmt.Sprint(err), actor.ErrTooNew.Error()), true)
	equal(t, "whether an old member would serve it", must(r.Pool().Txn(ctx, asOfOld)).Succeeded, false)
	for _, client := range []*Registry{r, waiting, dial(t, r.Addrs()...)} {
		check(client.CheckSameFormat(ctx))
		equal(t, "the registry's instance", client.Instance(), r.Instance())
	}
	must(waiting.Rebuild(ctx, sourceOf(ctx, r, 2)))
	equal(t, "a client after a rebuild", errors.Is(r.CheckFormat(ctx), kv.ErrReplaced), true)
}

// Format 3 recorded no format, so its registry looks like a new one.
func TestTheFirstRecordOfAFormatLocksOutClientsOfFormat3(t *testing.T) {
	r, ctx := start(t)
	asOfOld := &pb.TxnRequest{Compare: kv.When(kv.ValueIs(schema.IdentityKey, r.Instance())), Success: kv.Do(kv.Get(schema.ClusterKey))}
	equal(t, "whether an old member serves it before", must(r.Pool().Txn(ctx, asOfOld)).Succeeded, true)
	must(r.RaiseFormat(ctx, ann.Node))
	equal(t, "whether an old member would serve it then", must(r.Pool().Txn(ctx, asOfOld)).Succeeded, false)
}

func TestTheFormatIsNotSwitchedWhileAnOlderNodeHasALease(t *testing.T) {
	r, ctx := start(t)
	must(r.Run(ctx, kv.Put(schema.FormatKey, []byte(strconv.Itoa(actor.Format-1)))))
	must(r.Nodes().Join(ctx, actor.Node{Holder: ann, Format: actor.Format}, time.Hour))
	older := must(r.Nodes().Join(ctx, actor.Node{Holder: bob, Format: actor.Format - 1}, time.Hour))
	err := r.SwitchFormat(ctx)
	equal(t, "whether the refusal names it", actor.CodeOf(err) == actor.Conflict && strings.Contains(err.Error(), bob.Node), true)
	equal(t, "the format", must(r.Format(ctx)), uint64(actor.Format-1))

	check(older.Leave(ctx))
	check(r.SwitchFormat(ctx))
	equal(t, "the format then", must(r.Format(ctx)), uint64(actor.Format))
	equal(t, "whether the other node has its lease", must(r.Nodes().HasLease(ctx, ann.Node)), true)
}

func TestAClientStopsAtALaterFormatAndAtAnUndoneRaise(t *testing.T) {
	for format, want := range map[int]error{actor.Format + 1: actor.ErrTooNew, actor.Format - 1: kv.ErrReplaced} {
		t.Run(strconv.Itoa(format), func(t *testing.T) {
			r, ctx := start(t)
			must(r.RaiseFormat(ctx, ann.Node))
			must(r.Run(ctx, kv.Put(schema.IdentityKey, []byte(r.Instance()+logmark.Raised+strconv.Itoa(format)))))
			_, err := r.Read(ctx, kv.Get(schema.ClusterKey))
			equal(t, "whether it is refused", errors.Is(err, kv.ErrReplaced), true)
			equal(t, "whether it says why", errors.Is(r.WhyReplaced(), want), true)
		})
	}
}
