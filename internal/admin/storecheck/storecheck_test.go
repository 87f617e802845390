package storecheck

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var testKey = &checkpoint.Key{4}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func first[T, U any](v T, _ U, err error) T { return must(v, err) }

// hooked is a store that calls its before function just before it counts a pack's copies.
type hooked struct {
	store.Counter
	before func(actor.PackID)
}

func (m hooked) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	m.before(id)
	return m.Counter.Copies(ctx, id, check)
}

func TestTheAuditNamesJustTheDamaged(t *testing.T) {
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	ann := actor.Holder{Node: "ann", Boot: 1}
	st := must(store.Open(ctx, t.TempDir()))
	engine := must(checkpoint.NewEngine(checkpoint.Config{Store: st, Key: testKey, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}))
	defer engine.Close()
	must(reg.Nodes().Join(ctx, actor.Node{Holder: ann}, time.Minute))
	save := func(owner actor.UID, from actor.Root, fence actor.Fence, off int64) checkpoint.Saved {
		im := must(engine.Open(ctx, owner, from))
		data := make([]byte, 5<<20)
		defer im.Close()
		rand.Read(data)
		must(0, im.Disk.WriteAt(data, off))
		return must(im.Cut().Save(ctx, fence))
	}
	box := actor.Template{Name: "box", UID: must(reg.Templates().Begin(ctx, "box", ann))}
	box.Root = save(box.UID, actor.Root{}, 1, 0).Root
	must(0, reg.Templates().Commit(ctx, box, nil))
	// run gives an actor a new head, and collects the old one.
	run := func(id actor.ID) actor.UID {
		rec := first(reg.Steps().Apply(ctx, ownership.Activate(first(reg.Actors().Create(ctx, id, "box")), ann)))
		saved := save(rec.UID, cmp.Or(rec.Head.Root, box.Root), rec.Fence, 64<<20)
		first(reg.Steps().Apply(ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: actor.Head{Epoch: rec.Epoch, Root: saved.Root}})))
		for _, dropped := range saved.Dropped {
			must(st.Delete(ctx, dropped))
		}
		return rec.UID
	}
	first(reg.Actors().Create(ctx, "new", "box"))
	run("sound")
	rotten := run("rotten")
	moving := run("moving")
	deleted := run("deleted")
	expect := func(st store.Counter, copies int, want map[string]bool) {
		t.Helper()
		got := map[string]bool{}
		must(0, Run(ctx, reg, st, testKey, copies, func(f Finding) { got[f.Name] = f.Problem == "" && f.Copies == 1 }))
		if !maps.Equal(got, want) {
			t.Fatalf("sound: %v, want %v", got, want)
		}
	}
	flip := func(id actor.PackID) {
		data := must(st.Read(ctx, id, 0, -1, nil))
		data[len(data)/2] ^= 1
		must(st.Delete(ctx, id))
		must(0, st.Put(ctx, id, data))
	}

	flip(actor.PackID{Owner: rotten, Fence: 1})
	meddle := map[actor.UID]func(){
		moving: sync.OnceFunc(func() { run("moving") }),
		deleted: sync.OnceFunc(func() {
			must(st.Delete(ctx, must(reg.Actors().Delete(ctx, "deleted")).Head.Root.Pack))
		}),
	}
	expect(hooked{st, func(id actor.PackID) {
		if fn := meddle[id.Owner]; fn != nil {
			fn()
		}
	}}, 1, map[string]bool{"box": true, "new": true, "sound": true, "moving": true, "rotten": false})

	hung, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	_ = Run(hung, reg, Timed{hooked{st, func(actor.PackID) { <-ctx.Done() }}, 100 * time.Millisecond, giveUp}, testKey, 1, func(Finding) {})
	if context.Cause(hung) == nil {
		t.Error("a store that hangs was not given up")
	}

	none := map[string]bool{"box": false, "new": false, "sound": false, "moving": false, "rotten": false}
	expect(st, 2, none)
	flip(actor.PackID{Owner: box.UID, Fence: 1})
	expect(st, 1, none)
}
