package salvage

import (
	"crypto/rand"
	"log/slog"
	"reflect"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/checkpoint"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/store"
)

var testKey = &checkpoint.Key{4}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestTheNewestWholeCheckpointIsFound(t *testing.T) {
	ctx, uid := t.Context(), actor.UID{1}
	st := must(store.Open(ctx, t.TempDir()))
	engine := must(checkpoint.NewEngine(checkpoint.Config{Store: st, Key: testKey, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}))
	defer engine.Close()
	// save writes two packs, and holds some requests. A negative one was undone.
	save := func(from actor.Root, fence actor.Fence, requests ...int) checkpoint.Saved {
		im, data := must(engine.Open(ctx, uid, from)), make([]byte, 5<<20)
		defer im.Close()
		rand.Read(data)
		must(0, im.Disk.WriteAt(data, 0))
		for _, n := range requests {
			im.Ledger.Add(actor.Entry{Key: [16]byte{byte(n)}, Seq: actor.Seq(max(n, -n)), Undone: n < 0})
		}
		return must(im.Cut().Save(ctx, fence))
	}
	backup := actor.Record{UID: uid, Fence: 4, Seq: 2, Settled: 2, Head: actor.Head{Epoch: 1, Root: save(actor.Root{}, 1, 1).Root}}
	expect := func(what string, want lease.Found) {
		t.Helper()
		got := must(Find(ctx, st, testKey, st.Scan, func(actor.UID) (actor.Record, bool) { return backup, true }))[uid]
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("%s: found %+v, want %+v", what, got, want)
		}
	}

	save(backup.Head.Root, 3, 2)
	expect("with the orphan of an incarnation that had ended", lease.Found{})

	head := save(backup.Head.Root, 5, -2, 3, -4, -5, 6)
	for _, id := range head.Dropped {
		must(st.Delete(ctx, id))
	}
	if checkpoint.Verify(ctx, st, testKey, backup.Head.Root) == nil {
		t.Fatal("the backup's checkpoint is still there")
	}
	found := lease.Found{Root: head.Root, Requests: []actor.Seq{3, 6}}
	expect("after a later save", found)

	save(head.Root, 7, 7)
	must(st.Delete(ctx, actor.PackID{Owner: uid, Fence: 7}))
	must(st.Delete(ctx, save(head.Root, 9, 8).Root.Pack))
	expect("after saves that were cut short", found)

	r := lease.Restore(backup, found, 100)
	if want := []actor.SeqRange{{First: 4, Last: 5}, {First: 7, Last: 100}}; !reflect.DeepEqual(r.Lost, want) || r.Head.Root != head.Root || r.Settled != r.Seq {
		t.Errorf("it was restored as %+v", r)
	}
}
