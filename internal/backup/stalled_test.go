package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// heldWithoutLease returns a cluster whose only node has lost its lease while it held the actor "a", with unsaved work.
func heldWithoutLease(t *testing.T) (registrytest.Server, Source) {
	ctx := t.Context()
	etcd := registrytest.Start(t)
	reg := etcd.Connect(t)
	holder := actor.Holder{Node: "silent", Boot: 1}
	session, err := reg.Nodes().Join(ctx, actor.Node{Holder: holder}, time.Hour)
	Must(t, err)
	uid, err := reg.Templates().Begin(ctx, "t", holder)
	Must(t, err)
	Must(t, reg.Templates().Commit(ctx, actor.Template{Name: "t", UID: uid}, nil))
	rec, _, err := reg.Actors().Create(ctx, "a", "t")
	Must(t, err)
	rec, _, err = reg.Steps().Apply(ctx, ownership.Activate(rec, holder))
	Must(t, err)
	_, _, err = reg.Steps().Apply(ctx, ownership.Hold(rec))
	Must(t, err)
	Must(t, session.Leave(ctx))
	return etcd, Source{Registry: etcd.Connect(t), Keys: etcd.Keys}
}

func TestABackupTakesNoActorFromANodeWhileAllAreSilent(t *testing.T) {
	t.Parallel()
	_, from := heldWithoutLease(t)
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	if _, err := saveHeld(ctx, from, new(Progress)); err == nil {
		t.Error("the backup did not wait for the node")
	}
	rec, _, err := from.Registry.Serving().Get(t.Context(), "a")
	Must(t, err)
	if !rec.Held() {
		t.Error("the backup has ended the actor's incarnation")
	}
}

func TestABackupNamesTheActorThatADeadNodeHasRolledBack(t *testing.T) {
	t.Parallel()
	etcd, from := heldWithoutLease(t)
	_, err := etcd.Connect(t).Nodes().Join(t.Context(), actor.Node{Holder: actor.Holder{Node: "live", Boot: 1}}, 2*time.Second)
	Must(t, err)
	unsaved, err := saveHeld(t.Context(), from, new(Progress))
	Must(t, err)
	if len(unsaved) != 1 || !strings.Contains(unsaved[0], "actor a: it was rolled back") {
		t.Errorf("the backup says %q", unsaved)
	}
}
