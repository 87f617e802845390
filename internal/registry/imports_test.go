package registry

import (
	"context"
	"math"
	"net"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func beginImport(t *testing.T, r *Registry) Import {
	join(t, r, ann)
	uid := must(r.Templates().BeginImport(t.Context(), "moved", ann))
	return Import{ID: "moved", Template: actor.Template{Name: "app", UID: uid, Build: "old"}}
}

func TestAnImportDoesNotOutliveItsBuild(t *testing.T) {
	r, ctx := start(t)
	in := beginImport(t, r)
	check(r.SandboxBuilds().SetRetired(ctx, "old", true))
	equal(t, "the import's error", actor.CodeOf(r.Templates().FinishImport(ctx, in)), actor.Conflict)
	_, _, err := r.Actors().Get(ctx, in.ID)
	equal(t, "a look for the actor", actor.CodeOf(err), actor.NotFound)
}

func TestAnImportRepeatsNoSeq(t *testing.T) {
	r, ctx := start(t)
	in := beginImport(t, r)
	in.Seq = 3*GenerationSpan + 2
	in.Timers = []actor.Timer{{Name: "report", At: noon, Do: actor.DoCall, Seq: 5}}
	check(r.Templates().FinishImport(ctx, in))
	imported := first(r.Actors().Get(ctx, in.ID))
	equal(t, "its last seq", imported.Seq, in.Seq)

	once := ownership.Rebuild(imported, GenerationSpan)
	last := imported.Seq
	// The second rebuild begins from the same record as the first, as two restores of one backup do.
	for _, rec := range []actor.Record{once, ownership.Rebuild(imported, 2*GenerationSpan), ownership.Rebuild(once, 3*GenerationSpan)} {
		if rec.Seq < last+GenerationSpan/2 {
			t.Errorf("a rebuild went from the seq %d to %d", last, rec.Seq)
		}
		last = rec.Seq
		equal(t, "its timers", len(must(r.Timers().ListLive(ctx, rec))), 1)
	}
}

// Clients tell whether they have heard of a restore by comparing its NextSeq with a count of rollbacks.
func TestARestoreTakesAnImportsRollbacksToItsSeq(t *testing.T) {
	imported, _ := Import{ID: "moved", Seq: 65*GenerationSpan + 2}.record(0)
	restore := rebuildRules{floor: 65*GenerationSpan + 7, backup: noon}
	restored := restore.record(imported)
	equal(t, "the count of rollbacks", restored.Rollbacks, uint64(restored.Restores[0].NextSeq)-1)

	firstStart := rebuildRules{floor: 65 * GenerationSpan}
	equal(t, "the count after the first start", firstStart.record(restored).Rollbacks, restored.Rollbacks)
	rebuild := rebuildRules{floor: 66 * GenerationSpan}
	if rebuilt := rebuild.record(restored); rebuilt.Rollbacks <= restored.Rollbacks {
		t.Errorf("a later rebuild took the count from %d to %d", restored.Rollbacks, rebuilt.Rollbacks)
	}
}

func TestAnImportsSeqsCannotWrapAround(t *testing.T) {
	in := Import{Template: actor.Template{Name: "app"}, Seq: 20_000 * GenerationSpan}
	check(in.Check())
	in.Timers = []actor.Timer{{Name: "report", Do: actor.DoCall, Seq: math.MaxUint64}}
	equal(t, "the error for a timer's seq", actor.CodeOf(in.Check()), actor.BadRequest)
	in.Timers = nil
	in.Seq = math.MaxUint64 - 1
	equal(t, "the error for the actor's seq", actor.CodeOf(in.Check()), actor.BadRequest)
}

// hookedMember passes calls on to a real member, but first calls before with each transaction.
type hookedMember struct {
	slowMember
	before func(*pb.TxnRequest)
}

func (m hookedMember) Txn(ctx context.Context, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	m.before(t)
	return m.real.Pool().Txn(ctx, t)
}

func mayPut(t *pb.TxnRequest, key string) bool {
	return slices.ContainsFunc(t.GetSuccess(), func(op *pb.RequestOp) bool {
		return string(op.GetRequestPut().GetKey()) == key || mayPut(op.GetRequestTxn(), key)
	})
}

func TestABuildThatIsRetiredJustBeforeAnImportsStepRefusesIt(t *testing.T) {
	r, ctx := start(t)
	in := beginImport(t, r)
	member := hookedMember{slowMember{real: r}, func(txn *pb.TxnRequest) {
		if mayPut(txn, schema.RecordKey(in.ID)) {
			check(r.SandboxBuilds().SetRetired(ctx, "old", true))
		}
	}}
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	proxy := grpc.NewServer(grpc.Creds(credentials.NewTLS(keys.TLS())), grpc.WaitForHandlers(true))
	pb.RegisterKVServer(proxy, member)
	pb.RegisterClusterServer(proxy, member)
	go proxy.Serve(port)
	defer proxy.Stop()

	importer := dial(t, port.Addr().String())
	equal(t, "the import's error", actor.CodeOf(importer.Templates().FinishImport(ctx, in)), actor.Conflict)
	_, _, err := r.Actors().Get(ctx, in.ID)
	equal(t, "a look for the actor", actor.CodeOf(err), actor.NotFound)
}

func TestASnapshotOfFormat6Or7MayHoldAnImport(t *testing.T) {
	holds := func(snapshot actor.Template) bool {
		snapshot.Origin.Source = actor.UID{1}
		return must(decodeTemplate(&mvccpb.KeyValue{Value: encodeTemplate(snapshot)})).HoldsAnActor()
	}
	equal(t, "one from before there were imports", holds(actor.Template{}), false)
	equal(t, "one of format 6 or 7", holds(actor.Template{Created: noon}), true)
	equal(t, "a later one of an actor that had not run", holds(actor.Template{Created: noon, Timers: []actor.Timer{}}), false)
}
