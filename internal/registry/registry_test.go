package registry

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/heartbeat"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/registry/server"
)

const secret = "a secret for tests only"

var (
	keys     = must(trust.New(secret))
	ann, bob = actor.Holder{Node: "ann", Boot: 1}, actor.Holder{Node: "bob", Boot: 2}
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func first[T, U any](v T, _ U, err error) T { return must(v, err) }

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s is %+v, want %+v", what, got, want)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func dial(t *testing.T, addrs ...string) *Registry {
	r := must(Connect(t.Context(), addrs, keys, "", nil))
	t.Cleanup(func() { r.Close() })
	return r
}

func startMember(t *testing.T, dir string) *server.Member {
	m := must(server.Start(t.Context(), server.Config{Dir: dir, Keys: keys}))
	t.Cleanup(func() { check(m.Close()) })
	return m
}

// start returns a client of a registry of one that has the template "box".
func start(t *testing.T) (*Registry, context.Context) {
	t.Parallel()
	r := dial(t, startMember(t, t.TempDir()).Addr())
	publish(t, r, "box")
	return r, t.Context()
}

func publish(t *testing.T, r *Registry, name string) actor.Template {
	uid := must(r.Templates().Begin(t.Context(), name, ann))
	tpl := actor.Template{Name: name, UID: uid, Spec: actor.Spec{Port: 80}, Root: rootAt(uid, 1, 0)}
	check(r.Templates().Commit(t.Context(), tpl, nil))
	return tpl
}

func rootAt(owner actor.UID, fence actor.Fence, n uint32) actor.Root {
	return actor.Root{Pack: actor.PackID{Owner: owner, Fence: fence, N: n}, Offset: 7, Length: 9, Sum: [16]byte{1}}
}

func join(t *testing.T, r *Registry, h actor.Holder) *Session {
	return must(r.Nodes().Join(t.Context(), actor.Node{Holder: h}, time.Minute))
}

func activate(t *testing.T, r *Registry, id actor.ID, h actor.Holder) actor.Record {
	return first(r.Steps().Apply(t.Context(), ownership.Activate(first(r.Actors().Create(t.Context(), id, "box")), h)))
}

func deliver(rec actor.Record, key byte) ownership.Step {
	return ownership.Deliver(rec, actor.Entry{Key: [16]byte{key}, Seq: rec.Seq + 1, Epoch: rec.Epoch})
}

func garbage(t *testing.T, r *Registry) (gs []actor.Garbage) {
	for _, n := range first(r.Garbage().Notes(t.Context(), 0, 1, "", 1000)) {
		gs = append(gs, n.Garbage)
	}
	return gs
}

// expire does what the leader does when a lease runs out.
func expire(t *testing.T, s *Session) {
	must(s.r.Txn(t.Context(), &pb.TxnRequest{Success: heartbeat.End(schema.NodeKey(s.node.Holder))}))
}

func TestAnActorsLife(t *testing.T) {
	r, ctx := start(t)
	session := join(t, r, ann)
	join(t, r, bob)
	rec := activate(t, r, "a", ann)
	rec = first(r.Steps().Apply(ctx, deliver(rec, 1)))
	rec = first(r.Steps().Apply(ctx, deliver(rec, 2)))
	dropped := []actor.PackID{{Owner: rec.UID, Fence: 1}}
	head := actor.Head{Epoch: 1, Root: rootAt(rec.UID, 1, 3)}
	rec = first(r.Steps().Apply(ctx, ownership.Commit(rec, ownership.Checkpoint{Head: head, Seq: 1, Dropped: dropped})))
	check(r.Steps().Confirm(ctx, rec))

	got, alive, err := r.Actors().Get(ctx, "a")
	equal(t, "the record", []any{got, alive, err}, []any{rec, true, nil})
	_, _, err = r.Steps().Apply(ctx, ownership.Reap(rec))
	equal(t, "reaping from a live node", err, ErrAlive)

	check(session.Leave(ctx))
	_, alive, _ = r.Actors().Get(ctx, "a")
	equal(t, "alive", alive, false)
	reaped := first(r.Steps().Apply(ctx, ownership.Reap(rec)))
	equal(t, "a late confirm", r.Steps().Confirm(ctx, rec), actor.ErrFenced)
	_, _, err = r.Steps().Apply(ctx, deliver(rec, 3))
	equal(t, "a late delivery", err, actor.ErrFenced)

	rec, entries, err := r.Steps().Apply(ctx, ownership.Activate(reaped, bob))
	equal(t, "the entries", []any{entries, err}, []any{[]actor.Entry{{Key: [16]byte{2}, Seq: 2, Epoch: 1, Undone: true}}, nil})
	equal(t, "the last record", must(r.Actors().Delete(ctx, "a")), rec)
	equal(t, "a confirm after deletion", r.Steps().Confirm(ctx, rec), actor.ErrDeleted)
	equal(t, "the garbage", garbage(t, r), []actor.Garbage{
		{Owner: rec.UID, Packs: dropped},
		{Owner: rec.UID, Orphans: actor.PackID{Owner: rec.UID, Fence: 1, N: 4}},
		{Owner: rec.UID, Orphans: actor.PackID{Owner: rec.UID, Fence: 3}, Deleted: head.Root},
	})
	equal(t, "entries left", len(first(r.Page(ctx, schema.Prefixed(schema.EntryPrefix), 1))), 0)

	_, err = r.Actors().Delete(ctx, "a")
	equal(t, "deleting again", actor.CodeOf(err), actor.NotFound)
	if again := activate(t, r, "a", bob); again.UID == rec.UID {
		t.Fatal("a new actor has an old uid")
	}
}

func TestARepeatedStepIsRecognised(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := first(r.Steps().Apply(ctx, deliver(activate(t, r, "a", ann), 1)))
	step := ownership.Activate(first(r.Steps().Apply(ctx, ownership.Abandon(rec))), ann)
	rec, entries, _ := r.Steps().Apply(ctx, step)
	again, sameEntries, err := r.Steps().Apply(ctx, step)
	equal(t, "the repeat", []any{again, sameEntries, len(entries), err}, []any{rec, entries, 1, nil})

	// These two write equal records, and spend different ids.
	first(r.Steps().Apply(ctx, deliver(rec, 2)))
	_, _, err = r.Steps().Apply(ctx, deliver(rec, 3))
	equal(t, "another delivery", err, actor.ErrFenced)
}

func TestOneOfManyActivationsWins(t *testing.T) {
	r, ctx := start(t)
	var holders []actor.Holder
	for i := range 20 {
		holders = append(holders, actor.Holder{Node: fmt.Sprint("n", i), Boot: 1})
		join(t, r, holders[i])
	}
	var wins atomic.Int64
	var wg sync.WaitGroup
	for i := range 30 {
		rec := first(r.Actors().Create(ctx, actor.ID(fmt.Sprint("a", i)), "box"))
		for _, h := range holders {
			wg.Go(func() {
				if _, _, err := r.Steps().Apply(ctx, ownership.Activate(rec, h)); err == nil {
					wins.Add(1)
				} else if err != actor.ErrFenced {
					t.Error(err)
				}
			})
		}
	}
	wg.Wait()
	equal(t, "the number of winners", wins.Load(), int64(30))
}

func TestCreateAndList(t *testing.T) {
	r, ctx := start(t)
	publish(t, r, "other")
	var want []actor.ID
	var created atomic.Int64
	var wg sync.WaitGroup
	for i := range 500 {
		id := actor.ID(fmt.Sprintf("a%03d", i))
		want = append(want, id)
		for range 2 {
			wg.Go(func() {
				if _, fresh, err := r.Actors().Create(ctx, id, "box"); err != nil {
					t.Error(err)
				} else if fresh {
					created.Add(1)
				}
			})
		}
	}
	wg.Wait()
	equal(t, "the number created", created.Load(), int64(500))
	_, _, err := r.Actors().Create(ctx, "a000", "other")
	equal(t, "another template", actor.CodeOf(err), actor.Conflict)
	_, _, err = r.Actors().Create(ctx, "b", "missing")
	equal(t, "an unknown template", actor.CodeOf(err), actor.NotFound)

	var got []actor.ID
	for after, more := actor.ID(""), true; more; after = got[len(got)-1] {
		var recs []actor.Record
		recs, more, err = r.Actors().List(ctx, after, 100)
		equal(t, "a page", []any{len(recs), err}, []any{100, nil})
		for _, rec := range recs {
			got = append(got, rec.ID)
		}
	}
	equal(t, "the list", got, want)
}

func TestTemplates(t *testing.T) {
	r, ctx := start(t)
	_, err := r.Templates().Begin(ctx, "box", ann)
	equal(t, "a name in use", actor.CodeOf(err), actor.Conflict)

	loser := must(r.Templates().Begin(ctx, "new", ann))
	equal(t, "a build's owner", must(r.Garbage().Owner(ctx, loser)), Owner{Building: true})
	old := publish(t, r, "new")
	check(r.Templates().Commit(ctx, old, nil))
	check(r.Templates().Abort(ctx, old.UID))
	equal(t, "losing the race", actor.CodeOf(r.Templates().Commit(ctx, actor.Template{Name: "new", UID: loser}, nil)), actor.Conflict)
	equal(t, "the garbage", garbage(t, r), []actor.Garbage{{Owner: loser, Orphans: actor.PackID{Owner: loser, Fence: actor.TemplateFence}}})
	equal(t, "a template's owner", must(r.Garbage().Owner(ctx, old.UID)), Owner{Template: &old})

	rec := first(r.Actors().Create(ctx, "a", "new"))
	equal(t, "an actor's owner", must(r.Garbage().Owner(ctx, rec.UID)), Owner{Actor: &rec})
	equal(t, "its template", must(r.Templates().Of(ctx, rec)), old)
	equal(t, "deleting one in use", actor.CodeOf(r.Templates().Delete(ctx, "new")), actor.Conflict)
	must(r.Actors().Delete(ctx, "a"))
	check(r.Templates().Delete(ctx, "new"))
	equal(t, "deleting again", actor.CodeOf(r.Templates().Delete(ctx, "new")), actor.NotFound)
	for _, uid := range []actor.UID{loser, old.UID, rec.UID} {
		equal(t, "gone", must(r.Garbage().Owner(ctx, uid)).Gone, true)
	}
	equal(t, "a stranger is gone", must(r.Garbage().Owner(ctx, schema.NewTemplateUID())).Gone, false)

	fresh := publish(t, r, "new")
	equal(t, "the namesake", must(r.Templates().Of(ctx, first(r.Actors().Create(ctx, "a", "new")))), fresh)
	equal(t, "the number of templates", len(must(r.Templates().List(ctx))), 2)
}

func TestDeletingATemplateConflictsWithCreating(t *testing.T) {
	r, ctx := start(t)
	for i := range 100 {
		name := fmt.Sprint("t", i)
		publish(t, r, name)
		var createErr, deleteErr error
		var wg sync.WaitGroup
		wg.Go(func() { deleteErr = r.Templates().Delete(ctx, name) })
		wg.Go(func() {
			time.Sleep(time.Duration(i) * 10 * time.Microsecond)
			_, _, createErr = r.Actors().Create(ctx, actor.ID(name), name)
		})
		wg.Wait()
		if (createErr == nil) == (deleteErr == nil) {
			t.Fatalf("create says %v, and delete says %v", createErr, deleteErr)
		}
	}
}

func TestANodeCarriesOnUnderANewLease(t *testing.T) {
	r, ctx := start(t)
	s := join(t, r, ann)
	rec := activate(t, r, "a", ann)
	equal(t, "lapsed", s.Lapsed().IsZero(), true)
	expire(t, s)
	check(r.Steps().Confirm(ctx, rec))
	expire(t, s)
	first(r.Steps().Apply(ctx, deliver(rec, 1)))

	// Whoever sees another's lease missing must know by then whether its own was.
	before := time.Now()
	expire(t, s)
	first(r.Actors().Get(ctx, "a"))
	equal(t, "lapsed lately", s.Lapsed().After(before), true)
}

func TestASilentNodesLeaseRunsOut(t *testing.T) {
	r, ctx := start(t)
	const ttl = time.Second
	silent := dial(t, r.Addrs()...)
	began := time.Now()
	must(silent.Nodes().Join(ctx, actor.Node{Holder: ann}, ttl))
	activate(t, r, "a", ann)
	silent.Close()
	eventually(t, "the lease is gone", func() bool {
		_, alive, err := r.Actors().Get(ctx, "a")
		return !alive && err == nil
	})
	if lasted := time.Since(began); lasted < ttl {
		t.Fatalf("it lasted only %v", lasted)
	}
}

func TestALaterBootDisplacesAnEarlierOne(t *testing.T) {
	r, ctx := start(t)
	var nodes atomic.Value
	check(r.Nodes().Watch(ctx, func(ns []actor.Node) { nodes.Store(ns) }))
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	later := actor.Holder{Node: "ann", Boot: 0xff << 56}
	join(t, dial(t, r.Addrs()...), later)

	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := r.Steps().Confirm(brief, rec); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the displaced boot's confirm says %v", err)
	}
	first(r.Steps().Apply(ctx, ownership.Reap(rec)))
	eventually(t, "only the later boot is listed", func() bool {
		return slices.Equal(nodes.Load().([]actor.Node), []actor.Node{{Holder: later}})
	})
}

func TestStoresAndAgreement(t *testing.T) {
	r, ctx := start(t)
	equal(t, "the first", must(r.Agree(ctx, "cpu", "x")), "x")
	equal(t, "the second", must(r.Agree(ctx, "cpu", "y")), "x")

	var stores atomic.Value
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s2"}))
	check(r.Stores().Watch(ctx, func(s []actor.StoreServer) { stores.Store(s) }))
	equal(t, "the stores", stores.Load(), []actor.StoreServer{{Name: "s2"}})
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s1", Retiring: true}))
	unretired := actor.StoreServer{Name: "s2"}
	equal(t, "the removal of a server that is not retiring", actor.CodeOf(r.Stores().Remove(ctx, unretired)), actor.Conflict)
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s2", Retiring: true}))
	check(r.Stores().Remove(ctx, actor.StoreServer{Name: "s2"}))
	eventually(t, "the watch has caught up", func() bool {
		return slices.Equal(stores.Load().([]actor.StoreServer), []actor.StoreServer{{Name: "s1", Retiring: true}})
	})
}

func TestARegistryOfOneComesBack(t *testing.T) {
	t.Parallel()
	dir, began := t.TempDir(), time.Now()
	m := startMember(t, dir)
	r := dial(t, m.Addr())
	t.Log("first start:", time.Since(began))
	publish(t, r, "box")
	rec := first(r.Actors().Create(t.Context(), "a", "box"))
	check(m.Close())
	began = time.Now()
	r = dial(t, startMember(t, dir).Addr())
	t.Log("restart:", time.Since(began))
	equal(t, "the record", first(r.Actors().Get(t.Context(), "a")), rec)
}

func TestAnotherSecretIsRefused(t *testing.T) {
	r, ctx := start(t)
	if _, err := Connect(ctx, r.Addrs(), must(trust.New(trust.NewSecret())), "", nil); err == nil {
		t.Fatal("connected")
	}
}

func TestEveryLostRangeIsKeptOutsideTheRecord(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := first(r.Actors().Create(ctx, "a", "box"))
	var want []actor.SeqRange
	for i := range 1100 {
		// Only the crashes that fill a page, and the last, need to reach the registry.
		s := ownership.Abandon(deliver(ownership.Activate(rec, ann).Record, 1).Record)
		rec = s.Record
		if s.LostPage != nil || i == 1099 {
			rec = first(r.Steps().Apply(ctx, s))
		}
		want = append(want, actor.SeqRange{First: rec.Seq, Last: rec.Seq})
	}
	rec = first(r.Actors().Get(ctx, "a"))
	equal(t, "lost", must(r.Actors().Lost(ctx, rec)), want)
	if size := len(encodeRecord(rec, stamp{})); size > 256 {
		t.Errorf("the record has grown to %d bytes", size)
	}

	restored := rebuilt(ctx, t, r)
	equal(t, "lost, after a rebuild", must(restored.Actors().Lost(ctx, first(restored.Actors().Get(ctx, "a"))))[:len(want)], want)

	must(r.Actors().Delete(ctx, "a"))
	equal(t, "the pages of a deleted actor", len(first(r.Page(ctx, schema.Prefixed(schema.LostPrefix), 1))), 0)
}

func TestCrashOutputsShareAFixedNumberOfSlots(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	var ids []actor.ID
	for i := 0; len(ids) < 65; i++ { // one more than their bucket has slots
		if id := actor.ID(fmt.Sprint("a", i)); schema.BucketOf(id) == schema.BucketOf("a") {
			ids = append(ids, id)
		}
	}
	var recs []actor.Record
	latest := map[schema.Span]actor.ID{}
	for _, id := range ids {
		s := ownership.Abandon(activate(t, r, id, ann))
		s.CrashOutput = []byte(id)
		recs = append(recs, first(r.Steps().Apply(ctx, s)))
		latest[schema.CrashOutputSlot(s.Record)] = id
	}
	for _, rec := range recs {
		want := ""
		if latest[schema.CrashOutputSlot(rec)] == rec.ID {
			want = string(rec.ID)
		}
		equal(t, "the last words", string(must(r.Actors().CrashOutput(ctx, rec))), want)
		must(r.Actors().Delete(ctx, rec.ID))
	}
	equal(t, "the words left", len(first(r.Page(ctx, schema.Prefixed(schema.CrashOutputPrefix), 1))), 0)
}

func TestAMarkOfFillingIsTakenOffOnlyByWhoeverSawIt(t *testing.T) {
	r, ctx := start(t)
	earlier := actor.StoreServer{Name: "s", Filling: "earlier"}
	later := actor.StoreServer{Name: "s", Filling: "later"}
	check(r.Stores().Put(ctx, earlier))
	check(r.Stores().Put(ctx, later))
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s", Retiring: true}))
	check(r.Stores().MarkFilled(ctx, earlier))
	equal(t, "the mark", must(r.Stores().List(ctx))[0].Filling, "later")
	check(r.Stores().MarkFilled(ctx, later))
	equal(t, "the servers", must(r.Stores().List(ctx)), []actor.StoreServer{{Name: "s", Retiring: true}})
	check(r.Stores().Remove(ctx, actor.StoreServer{Name: "s"}))
	check(r.Stores().MarkFilled(ctx, later))
	equal(t, "the servers after a removal", len(must(r.Stores().List(ctx))), 0)
}
