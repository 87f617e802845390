package registry

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// sourceOf stands in for the store's catalog, with the keys that r has now.
func sourceOf(ctx context.Context, r *Registry, generation uint64) Source {
	var copied []kv.Change
	check(r.Catalog().LastingKeys(ctx, func(c kv.Change) error {
		copied = append(copied, c)
		return nil
	}))
	each := func(_ context.Context, fn func(kv.Change) error) error {
		for _, c := range copied {
			if err := fn(c); err != nil {
				return err
			}
		}
		return nil
	}
	// No writer follows, so the mark is put out of reach, and nothing waits for it.
	save := func(context.Context) (int64, error) { return 1 << 60, nil }
	return Source{Cluster: r.Identity(), Generation: generation, Each: each, Save: save}
}

// rebuilt returns a client of a new registry that has been rebuilt from the keys that r has now.
func rebuilt(ctx context.Context, t *testing.T, r *Registry) *Registry {
	addr := startMember(t, t.TempDir()).Addr()
	must(dial(t, addr).Rebuild(ctx, sourceOf(ctx, r, 2)))
	return dial(t, addr)
}

// rebuiltWithLoss is rebuilt, for a rebuild that accepts a loss.
func rebuiltWithLoss(ctx context.Context, t *testing.T, r *Registry) *Registry {
	source := sourceOf(ctx, r, 2)
	source.AcceptLoss = true
	addr := startMember(t, t.TempDir()).Addr()
	must(dial(t, addr).Rebuild(ctx, source))
	return dial(t, addr)
}

func TestARebuildReusesNothingAndShowsItsRollback(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	for i := range 200 {
		first(r.Actors().Create(ctx, actor.ID(fmt.Sprint("idle", i)), "box"))
	}
	rec := first(r.Steps().Apply(ctx, deliver(activate(t, r, "a", ann), 1)))
	head := actor.Head{Epoch: 1, Root: rootAt(rec.UID, 1, 0)}
	rec = first(r.Steps().Apply(ctx, ownership.Commit(rec, ownership.Checkpoint{Head: head, Seq: 1})))
	rec = first(r.Steps().Apply(ctx, deliver(rec, 2)))
	tpl := must(r.Templates().Of(ctx, rec))
	source := sourceOf(ctx, r, 0)
	unknown := first(r.Actors().Create(ctx, "later", "box"))

	// The first rebuild is over a registry that is in use. The second must leap past the life that followed the first.
	for i, addr := range []string{r.Addrs()[0], startMember(t, t.TempDir()).Addr()} {
		for range 3 {
			rec = first(r.Steps().Apply(ctx, ownership.Activate(first(r.Steps().Apply(ctx, ownership.Abandon(rec))), ann)))
			rec = first(r.Steps().Apply(ctx, deliver(rec, 3)))
		}
		early := dial(t, addr)
		source.Generation = uint64(2 + i)
		equal(t, "the counts", must(dial(t, addr).Rebuild(ctx, source)), Contents{Actors: 201, Templates: 1})
		_, _, err := early.Actors().Get(ctx, "a")
		equal(t, "an earlier client's error", err, kv.ErrReplaced)

		r = dial(t, addr)
		equal(t, "the cluster", r.Identity(), source.Cluster)
		got := first(r.Actors().Get(ctx, "a"))
		leapt := got.Fence > rec.Fence && got.Epoch > rec.Epoch && got.Seq > rec.Seq && got.Rollbacks > rec.Rollbacks
		if got.Held() || got.Head != head || !leapt {
			t.Fatalf("%+v was rebuilt as %+v", rec, got)
		}
		equal(t, "lost", got.Lost, []actor.SeqRange{{First: 2, Last: got.Seq}})
		equal(t, "its template", must(r.Templates().Of(ctx, got)), tpl)
		equal(t, "its owner", must(r.Garbage().Owner(ctx, got.UID)), Owner{Actor: &got, Floor: got.Fence})
		equal(t, "an owner that the catalog missed", must(r.Garbage().Owner(ctx, unknown.UID)), Owner{})
		equal(t, "deleting its template", actor.CodeOf(r.Templates().Delete(ctx, "box")), actor.Conflict)

		join(t, r, ann)
		var entries []actor.Entry
		rec, entries, err = r.Steps().Apply(ctx, ownership.Activate(got, ann))
		equal(t, "the entries", []any{entries, err}, []any{[]actor.Entry{{Key: [16]byte{2}, Seq: 2, Epoch: 1, Undone: true}}, nil})
	}
}

func TestARebuildKeepsOnlyTheStoreServersThatMayExist(t *testing.T) {
	r, ctx := start(t)
	known := actor.StoreServer{Name: "known"}
	retired := actor.StoreServer{Name: "retired"}
	added := actor.StoreServer{Name: "added"}
	check(r.Stores().Put(ctx, known))
	source := sourceOf(ctx, r, 2)

	empty := startMember(t, t.TempDir()).Addr()
	check(dial(t, empty).Stores().Put(ctx, added))
	must(dial(t, empty).Rebuild(ctx, source))
	equal(t, "the servers of an empty registry", must(dial(t, empty).Stores().List(ctx)), []actor.StoreServer{added, known})

	old := r.Addrs()[0]
	check(r.Stores().Put(ctx, retired))
	must(r.Rebuild(ctx, source))
	equal(t, "the servers of an old registry", must(dial(t, old).Stores().List(ctx)), []actor.StoreServer{known})
}

func TestNoClientConnectsToAHalfRebuiltRegistry(t *testing.T) {
	r, ctx := start(t)
	first(r.Actors().Create(ctx, "a", "box"))
	source := sourceOf(ctx, r, 2)
	addrs := r.Addrs()
	interrupted := source
	interrupted.Save = func(context.Context) (int64, error) { return 0, errors.New("killed") }
	if _, err := r.Rebuild(ctx, interrupted); err == nil {
		t.Fatal("it finished with no snapshot in the store")
	}
	if _, err := Connect(ctx, addrs, keys, "", nil); err == nil {
		t.Fatal("a client has connected")
	}
	again := must(ConnectToRebuild(ctx, addrs, keys))
	defer again.Close()
	equal(t, "whether it is half rebuilt", again.HalfRebuilt(), true)
	must(again.Rebuild(ctx, source))
	first(dial(t, addrs[0]).Actors().Get(ctx, "a"))
}

func TestTheNotesOfTwoGenerationsNeverShareAKey(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	first(r.Steps().Apply(ctx, ownership.Abandon(rec)))
	must(r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.DeletedKey(rec.UID), encodeGarbage(actor.Garbage{Owner: rec.UID})))}))

	r = rebuilt(ctx, t, r)
	must(r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(putGarbage(actor.Garbage{Owner: rec.UID}, rec.Revision))}))
	equal(t, "the notes", len(first(r.Garbage().Notes(ctx, 0, 1, "", 10))), 3)
	equal(t, "whether the deletion's note is found by its key", must(r.Garbage().Deleting(ctx, rec.UID)), true)
}

// The log of a registry that is put back soon grows past what a client has seen of it, but its mark stands still.
func TestAClientRefusesAMarkThatHasFallen(t *testing.T) {
	r, ctx := start(t)
	other := dial(t, r.Addrs()[0])
	must(r.Catalog().Begin(ctx))
	check(r.Catalog().RaiseMark(ctx, kv.Mark{Reached: 2}))
	must(r.Catalog().State(ctx))

	must(other.Run(ctx, kv.Put(schema.MarkKey, kv.Mark{Reached: 1}.Encode())))
	_, err := r.Catalog().ClaimNumber(ctx)
	equal(t, "the error", err, kv.ErrReplaced)
	equal(t, "the claims", must(other.Catalog().State(ctx)).Claims, uint64(0))
}

// etcd refuses a whole batch if one of its transactions is too long, and the others may be commits.
func TestTheLargestDeletionFitsInAFullBatch(t *testing.T) {
	r, ctx := start(t)
	w := Workspace{ID: "a-b-c-d", Ends: noon, Metadata: map[string]string{}}
	for i := range MaxMetadata {
		w.Metadata[fmt.Sprint(i)] = "value"
	}
	rec := first(r.Actors().Get(ctx, addWorkspace(ctx, r, w).ID))
	for generation := range uint64(100) {
		rec.Holder = ann
		rec = ownership.Rebuild(rec, (generation+1)*GenerationSpan)
	}
	rec.Holder = ann
	rec.Origin.Pin = rootAt(rec.UID, 1, 0).Pack
	batch := kv.Do(kv.Nested(must(r.Actors().deletionTxn(ctx, rec, nil, func(actor.Record, timerSet) error { return nil }))))
	for len(batch) <= kv.MaxBatch { // A batch ends with a read of the mark.
		batch = append(batch, kv.Get(schema.MarkKey))
	}
	if resp, err := r.Run(ctx, batch...); err != nil || !kv.InnerOf(resp).Succeeded {
		t.Errorf("the batch has failed: %v", err)
	}
}

func TestAServerThatLostItsDiskWithTheRegistryIsFillingAfterTheRebuild(t *testing.T) {
	r, ctx := start(t)
	check(r.Stores().Put(ctx, actor.StoreServer{Name: "s", Addr: "old"}))
	source := sourceOf(ctx, r, 2)

	empty := startMember(t, t.TempDir()).Addr()
	check(dial(t, empty).Stores().Put(ctx, actor.StoreServer{Name: "s", Addr: "new"}))
	must(dial(t, empty).Rebuild(ctx, source))
	if s := must(dial(t, empty).Stores().List(ctx))[0]; s.Filling == "" || s.Addr != "new" {
		t.Errorf("the server is listed as %+v", s)
	}
}
