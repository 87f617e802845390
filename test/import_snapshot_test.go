package test

import (
	"bytes"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestASnapshotOfAnImportedActorKeepsItsMemoryThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	u := newUpgradable(t)
	u.upgrade("older")
	a := u.actor(t, probe)
	a.call("/one").ok()
	api := u.Client(0).Retrying()
	var file bytes.Buffer
	_, err := api.Export(ctx, a.id, &file)
	rig.Check(t, err)
	rig.Check(t, api.Import(ctx, "imported", &file))
	_, err = api.Snapshot(ctx, "imported", "first")
	rig.Check(t, err)
	rig.Check(t, api.CreateActor(ctx, "unrun", "first"))
	_, err = api.Snapshot(ctx, "unrun", "second")
	rig.Check(t, err)
	u.stopCleanly(t)

	u.upgrade("newer")
	api = u.Client(0).Retrying()
	for _, snapshot := range []string{"first", "second"} {
		rig.Check(t, api.CreateActor(ctx, "of-"+snapshot, snapshot))
		status, err := api.Actor(ctx, "of-"+snapshot)
		rig.Check(t, err)
		rig.Equal(t, "the build that wakes an actor of "+snapshot, status.Build, "older")
	}
}
