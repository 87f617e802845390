package registry

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func dump(t *testing.T, r *Registry) (lines []string) {
	for _, row := range first(r.Page(t.Context(), schema.Span{From: "\x00", To: "\xff"}, 1000)) {
		lines = append(lines, string(row.Key)+"="+string(row.Value))
	}
	return lines
}

// TestCopiesOfTransactionsDoNoHarm loses the first answer to every transaction,
// and after each call sends every transaction so far once more.
func TestCopiesOfTransactionsDoNoHarm(t *testing.T) {
	plain, ctx := start(t)
	join(t, plain, ann)
	r := dial(t, plain.Addrs()...)
	var mu sync.Mutex
	var sent []*pb.TxnRequest
	check(r.Pool().Intercept(
		func(ctx context.Context, method string, req, reply any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if txn, ok := req.(*pb.TxnRequest); ok {
				mu.Lock()
				sent = append(sent, txn)
				mu.Unlock()
				if err := invoke(ctx, method, req, reply, c, opts...); err != nil {
					return err
				}
			}
			return invoke(ctx, method, req, reply, c, opts...)
		}))
	replay := func() {
		t.Helper()
		before := dump(t, plain)
		mu.Lock()
		defer mu.Unlock()
		for _, txn := range sent {
			must(plain.Pool().Txn(ctx, txn))
			equal(t, "the registry after a late copy", dump(t, plain), before)
		}
	}

	for round := range 2 {
		publish(t, r, "new")
		replay()
		rec, created, err := r.Actors().Create(ctx, "a", "new")
		equal(t, "created", []any{created, err}, []any{true, nil})
		rec = first(r.Steps().Apply(ctx, ownership.Activate(rec, ann)))
		rec = first(r.Steps().Apply(ctx, deliver(rec, 1)))
		rec = first(r.Steps().Apply(ctx, ownership.Abandon(rec)))
		rec, entries, err := r.Steps().Apply(ctx, ownership.Activate(rec, ann))
		equal(t, "the entries", []any{len(entries), err}, []any{1, nil})
		equal(t, "the record", first(plain.Actors().Get(ctx, "a")), rec)
		replay()
		check(r.Timers().Set(ctx, rec, actor.Timer{Name: "end", Do: actor.DoDelete}))
		check(r.Timers().Cancel(ctx, rec, "end"))
		replay()
		check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: []actor.Timer{{Name: "one", Seq: 1}, {Name: "two", Seq: 1}}}))
		d, timer := claim(t, r, time.Now())
		check(r.Timers().Fired(ctx, d, timer))
		equal(t, "the timers left", len(must(r.Timers().List(ctx, rec))), 1)
		replay()
		for version := range int64(2) {
			secret := must(r.Secrets().Change(ctx, "admin", "key", func(s *actor.StoredSecret) error {
				s.Version++
				return nil
			}))
			equal(t, "the secret's version", secret.Version, version+1)
		}
		replay()
		check(r.Secrets().Delete(ctx, "admin", "key"))
		replay()
		// A node that was wrongly taken for dead has the same key in its next lease.
		survivor := actor.Holder{Node: "survivor", Boot: 1}
		takeLease := &pb.TxnRequest{Success: kv.Do(kv.Put(schema.NodeKey(survivor), kv.EncodeJSON(actor.Node{Holder: survivor})))}
		must(plain.Txn(ctx, takeLease))
		check(r.Nodes().EndLease(ctx, survivor))
		equal(t, "the ended lease", len(kv.All(must(plain.Read(ctx, kv.Get(schema.NodeKey(survivor)))), 0)), 0)
		must(plain.Txn(ctx, takeLease))
		replay()
		if round == 1 {
			rec = forkAndUndo(t, r, rec, replay)
		}
		equal(t, "deleting a template in use", actor.CodeOf(r.Templates().Delete(ctx, "new")), actor.Conflict)
		equal(t, "the deleted record", must(r.Actors().Delete(ctx, "a")), rec)
		check(r.Actors().CreateAll(ctx, []actor.ID{"b", "c"}, "new"))
		must(r.Actors().Delete(ctx, "b"))
		must(r.Actors().Delete(ctx, "c"))
		replay()
		check(r.Templates().Delete(ctx, "new"))
		check(r.Templates().Abort(ctx, must(r.Templates().Begin(ctx, "new", ann))))
		check(r.Stores().Put(ctx, actor.StoreServer{Name: "s", Retiring: true}))
		check(r.Stores().Remove(ctx, actor.StoreServer{Name: "s"}))
		for _, n := range first(r.Garbage().Notes(ctx, 0, 1, "", 100)) {
			check(r.Garbage().Collected(ctx, n))
		}
		replay()
	}
	if slices.ContainsFunc(dump(t, plain), func(line string) bool { return strings.HasPrefix(line, schema.UserPrefix) }) {
		t.Fatal("the index has outlived its actors")
	}
}

func FuzzDecoders(f *testing.F) {
	uid := actor.UID{1}
	head := actor.Head{Root: rootAt(actor.UID{2}, 1, 2)}
	f.Add(encodeRecord(actor.Record{UID: uid, Holder: ann, Head: head, Lost: []actor.SeqRange{{First: 1, Last: 2}}}, stamp{}))
	f.Add(encodeEntry(actor.Entry{Print: 1, Origin: 2, Seq: 3, Epoch: 4, Undone: true}))
	f.Add(encodeGarbage(actor.Garbage{Owner: uid, Packs: []actor.PackID{{Owner: uid, N: 3}}, Deleted: rootAt(uid, 1, 2)}))
	limits := actor.Limits{Memory: 1 << 30, CPUs: 0.5, AllowEgress: []string{"example.com"}, SetsEgress: true}
	f.Add(encodeRecord(actor.Record{UID: uid, Head: actor.Head{Build: "b"},
		LastReboot: 7, Command: []string{"sh"}, Limits: limits}, stamp{}))
	origin := actor.Origin{Source: actor.UID{2}, Checkpoint: 3, Rollbacks: 4, Pin: packs(actor.UID{2}, 1)[0]}
	f.Add(encodeRecord(actor.Record{UID: uid, Origin: origin, Lent: packs(uid, 1)[0]}, stamp{}))
	f.Add(encodeGarbage(actor.Garbage{Owner: uid, Lent: packs(uid, 1)[0], Unpin: packs(actor.UID{2}, 1)[0]}))
	f.Add(encodePacks(slices.Concat(packs(uid, 3), packs(actor.UID{2}, 2))))
	f.Fuzz(func(t *testing.T, value []byte) {
		as := func(value []byte) *mvccpb.KeyValue { return &mvccpb.KeyValue{Key: []byte("a/a"), Value: value} }
		if r, err := decodeRecord(as(value)); err == nil {
			equal(t, "the record", must(decodeRecord(as(encodeRecord(r, stamp{})))), r)
		}
		if e, err := decodeEntry(as(value)); err == nil {
			equal(t, "the entry", must(decodeEntry(as(encodeEntry(e)))), e)
		}
		if p, err := decodePacks(as(value)); err == nil {
			equal(t, "the packs", must(decodePacks(as(encodePacks(p)))), p)
		}
		if g, err := decodeGarbage(as(value)); err == nil {
			equal(t, "the note", must(decodeGarbage(as(encodeGarbage(g)))), g)
		}
	})
}
