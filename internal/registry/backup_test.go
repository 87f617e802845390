package registry

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
)

func TestARestoreReusesNothingAndShowsItsRollback(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	for i := range 200 {
		first(r.Create(ctx, actor.ID(fmt.Sprint("idle", i)), "box"))
	}
	rec := first(r.Apply(ctx, deliver(activate(t, r, "a", ann), 1)))
	head := actor.Head{Epoch: 1, Root: rootAt(rec.UID, 1, 0)}
	rec = first(r.Apply(ctx, lease.Commit(rec, lease.Checkpoint{Head: head, Seq: 1})))
	rec = first(r.Apply(ctx, deliver(rec, 2)))
	tpl := must(r.TemplateOf(ctx, rec))
	var file bytes.Buffer
	must(r.Backup(ctx, &file))
	unknown := first(r.Create(ctx, "later", "box"))
	if _, err := Restore(ctx, r.pool.seeds, keys, bytes.NewReader(file.Bytes()), nil); err == nil {
		t.Fatal("restored over a registry that is in use")
	}

	for range 2 { // the second restore must leap past the life that followed the first
		for range 3 {
			rec = first(r.Apply(ctx, lease.Activate(first(r.Apply(ctx, lease.Abandon(rec))), ann)))
			rec = first(r.Apply(ctx, deliver(rec, 3)))
		}
		addr := startMember(t, t.TempDir()).Addr()
		early := dial(t, addr)
		c := must(Restore(ctx, []string{addr}, keys, bytes.NewReader(file.Bytes()), nil))
		equal(t, "the counts", []int{c.Actors, c.Templates}, []int{201, 1})
		_, _, err := early.Get(ctx, "a")
		equal(t, "an earlier client's error", err, ErrReplaced)

		r = dial(t, addr)
		got := first(r.Get(ctx, "a"))
		if got.Held() || got.Head != head || got.Fence <= rec.Fence || got.Epoch <= rec.Epoch || got.Seq <= rec.Seq || got.Rollbacks <= rec.Rollbacks {
			t.Fatalf("%+v was restored as %+v", rec, got)
		}
		equal(t, "lost", got.Lost, []actor.SeqRange{{First: 2, Last: got.Seq}})
		equal(t, "its template", must(r.TemplateOf(ctx, got)), tpl)
		equal(t, "its owner", must(r.Owner(ctx, got.UID)), Owner{Actor: &got, Floor: got.Fence})
		equal(t, "an owner that the backup missed", must(r.Owner(ctx, unknown.UID)), Owner{})
		equal(t, "deleting its template", actor.CodeOf(r.DeleteTemplate(ctx, "box")), actor.Conflict)

		join(t, r, ann)
		var entries []actor.Entry
		rec, entries, err = r.Apply(ctx, lease.Activate(got, ann))
		equal(t, "the entries", []any{entries, err}, []any{[]actor.Entry{{Key: [16]byte{2}, Seq: 2, Epoch: 1, Undone: true}}, nil})
	}
}

func TestARestoreRefusesABadFileOrClock(t *testing.T) {
	r, ctx := start(t)
	var buf bytes.Buffer
	must(r.Backup(ctx, &buf))
	file := buf.Bytes()
	must(planRestore(bytes.NewReader(file), time.Now()))
	if _, err := planRestore(bytes.NewReader(file), time.Now().Add(-time.Hour)); err == nil {
		t.Error("accepted a clock that is behind")
	}
	for n := range len(file) {
		if _, err := planRestore(bytes.NewReader(file[:n]), time.Now()); err == nil {
			t.Errorf("accepted the first %d bytes of %d", n, len(file))
		}
	}
	file[len(file)/2] ^= 1
	if _, err := planRestore(bytes.NewReader(file), time.Now()); err == nil {
		t.Error("accepted a flipped bit")
	}
}

func TestARestoreTakesWhatTheStoreHolds(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := first(r.Apply(ctx, deliver(first(r.Apply(ctx, deliver(activate(t, r, "a", ann), 1))), 2)))
	deleted := activate(t, r, "deleted", ann)
	must(r.Delete(ctx, deleted.ID))
	var file bytes.Buffer
	must(r.Backup(ctx, &file))

	addr, added := startMember(t, t.TempDir()).Addr(), actor.StoreServer{Name: "added"}
	check(dial(t, addr).PutStore(ctx, added))
	root := rootAt(rec.UID, 1, 0)
	must(Restore(ctx, []string{addr}, keys, bytes.NewReader(file.Bytes()),
		func(_ context.Context, servers []actor.StoreServer, backup func(actor.UID) (actor.Record, bool)) (map[actor.UID]lease.Found, error) {
			equal(t, "the servers", servers, []actor.StoreServer{added})
			for _, uid := range []actor.UID{deleted.UID, must(r.TemplateOf(ctx, rec)).UID, newTemplateUID()} {
				if rec, ok := backup(uid); ok {
					t.Errorf("it would bring back %+v", rec)
				}
			}
			return map[actor.UID]lease.Found{rec.UID: {Root: root, Requests: []actor.Seq{1}}}, nil
		}))

	r = dial(t, addr)
	join(t, r, ann)
	got, undone, err := r.Apply(ctx, lease.Activate(first(r.Get(ctx, "a")), ann))
	equal(t, "its head, and what is undone", []any{got.Head.Root, undone, err}, []any{root, []actor.Entry{{Key: [16]byte{2}, Seq: 2, Epoch: 1, Undone: true}}, nil})
	equal(t, "the servers afterwards", must(r.Stores(ctx)), []actor.StoreServer{added})
}
