package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAGrowthRefusesACatalogThatLacksANodesLastStep(t *testing.T) {
	ctx := t.Context()
	server := registrytest.Start(t)
	reg := server.Connect(t)
	node := actor.Holder{Node: "old", Boot: 1}
	_, err := reg.Nodes().Join(ctx, actor.Node{Holder: node}, time.Minute)
	Must(t, err)
	uid, err := reg.Templates().Begin(ctx, "box", node)
	Must(t, err)
	Must(t, reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid}, nil))
	rec, _, err := reg.Actors().Create(ctx, "a", "box")
	Must(t, err)

	st, key := newFolder(t), &pack.Key{1}
	_, err = datakey.Repair(ctx, st, server.Keys, key)
	Must(t, err)
	keys := func(ctx context.Context, each func(kv.Change) error) error {
		return reg.Catalog().LastingKeys(ctx, each)
	}
	Must(t, catalog.Catalog{Store: st, Key: key}.Seed(ctx, reg.Identity(), 1, rec.Revision, keys))
	Must(t, CheckCaughtUp(ctx, reg, st, server.Keys))

	_, _, err = reg.Steps().Apply(ctx, ownership.Activate(rec, node))
	Must(t, err)
	if err := CheckCaughtUp(ctx, reg, st, server.Keys); !errors.Is(err, ErrNotStopped) {
		t.Errorf("with a step that only the registry has, the check gave %v", err)
	}
}

func TestARestoreMakesNoClusterOfABackupThatAPruneHasDeleted(t *testing.T) {
	ctx := t.Context()
	d, to := newDestination(t), newFolder(t)
	reg := registrytest.Start(t).Connect(t)
	node := actor.Holder{Node: "node", Boot: 1}
	_, err := reg.Nodes().Join(ctx, actor.Node{Holder: node}, time.Minute)
	Must(t, err)
	uid, err := reg.Templates().Begin(ctx, "box", node)
	Must(t, err)
	files := pack.NewBuilder(d.Key, actor.PackID{Owner: uid}, 1, nil).AddRoot(pack.Body{})
	Must(t, reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid, Root: files}, nil))
	// A prune that began before the restore has deleted this backup's summary and its pack, but not yet its pages.
	pruned := Summary{Began: time.Now(), Cluster: "cluster", Generation: 1, Revision: 1}
	pruned.Pages, err = d.catalog().PutPages(ctx, 1<<pageBits, func(ctx context.Context, each func(kv.Change) error) error {
		return reg.Catalog().LastingKeys(ctx, each)
	})
	Must(t, err)

	if damaged, err := d.Restore(ctx, pruned, to, new(Progress)); !errors.Is(err, errPruned) {
		t.Errorf("the restore gave %v, with the damage %v", err, damaged)
	}
	_, err = d.Restore(ctx, addBackup(t, d), to, new(Progress))
	Must(t, err)
}
