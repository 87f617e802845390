package daemon

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/logged"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A GET has read a record that lags behind its holder. The holder releases the actor before it is asked.
func TestARecordIsStaleOnceItsHolderHasLetGo(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	d := &daemon{self: actor.Node{Holder: actor.Holder{Node: "node", Boot: 1}}}
	d.logged = logged.New(logged.Config{Self: d.self.Holder, Registry: reg})
	_, err := reg.Nodes().Join(ctx, d.self, 10*time.Minute)
	storetest.Must(t, err)
	uid, err := reg.Templates().Begin(ctx, "box", d.self.Holder)
	storetest.Must(t, err)
	storetest.Must(t, reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid}, nil))
	rec, _, err := reg.Actors().Create(ctx, "a", "box")
	storetest.Must(t, err)
	apply := func(s ownership.Step) {
		rec, _, err = d.logged.Apply(ctx, s)
		storetest.Must(t, err)
	}
	apply(ownership.Activate(rec, d.self.Holder))
	read := rec
	apply(ownership.Deliver(rec, actor.Entry{Seq: rec.Seq + 1, Epoch: rec.Epoch + 1}))

	shown := []actor.Record{read}
	if stale := d.catchUp(ctx, shown); stale[rec.UID] || shown[0].Epoch != rec.Epoch {
		t.Errorf("while the actor is held, the epoch is %d of %d, and stale is %v", shown[0].Epoch, rec.Epoch, stale[rec.UID])
	}
	apply(ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: actor.Head{Epoch: rec.Epoch}, Seq: rec.Seq}))
	shown = []actor.Record{read}
	if stale := d.catchUp(ctx, shown); !stale[rec.UID] {
		t.Errorf("after the release, the epoch is %d of %d, and is not stale", shown[0].Epoch, rec.Epoch)
	}
}
