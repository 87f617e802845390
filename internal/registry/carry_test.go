package registry_test

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAGrowthCountsOnlyTheRollbacksOfADeadNodesUnsavedActors(t *testing.T) {
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	dead := actor.Holder{Node: "dead", Boot: 1}
	_, err := reg.Nodes().Join(ctx, actor.Node{Holder: dead}, time.Minute)
	storetest.Must(t, err)
	uid, err := reg.Templates().Begin(ctx, "box", dead)
	storetest.Must(t, err)
	storetest.Must(t, reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid}, nil))
	rollbacks := map[actor.ID]uint64{"saved": 0, "unsaved": 1}
	for id, want := range rollbacks {
		rec, _, err := reg.Actors().Create(ctx, id, "box")
		storetest.Must(t, err)
		rec.Unsaved = want > 0
		_, _, err = reg.Steps().Apply(ctx, ownership.Activate(rec, dead))
		storetest.Must(t, err)
	}

	source := registrytest.DumpOf(t, reg).Source()
	source.Whole = true
	grown := registrytest.Start(t)
	_, err = grown.Connect(t).Rebuild(ctx, source)
	storetest.Must(t, err)
	for id, want := range rollbacks {
		if rec, _, err := grown.Connect(t).Actors().Get(ctx, id); err != nil || rec.Held() || rec.Rollbacks != want {
			t.Errorf("%s has %d rollbacks, and the holder %v: %v", id, rec.Rollbacks, rec.Holder, err)
		}
	}
}
