package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/test/rig"
)

// shelf returns the builds in the cluster's store. It has no key, so it can only list and delete them.
func (u upgradable) shelf() builds.Shelf {
	folder, err := store.Find(u.t.Context(), u.Info().StoreDirs()[0])
	rig.Check(u.t, err)
	u.t.Cleanup(func() { folder.Close() })
	return builds.Shelf{Store: folder}
}

func (u upgradable) storeHas(build string) bool {
	has, err := u.shelf().Has(u.t.Context(), build)
	rig.Check(u.t, err)
	return has
}

// lose takes a build from the node and from the store.
func (u upgradable) lose(build string) {
	rig.Check(u.t, os.Remove(filepath.Join(u.builds, build)))
	rig.Check(u.t, u.shelf().Delete(u.t.Context(), build))
}

func TestTheStoreAndTheSecretAreEnoughToWakeAnActorOfAnOldBuild(t *testing.T) {
	t.Parallel()
	u := newUpgradable(t)
	u.upgrade("older")
	a := u.actor(t, probe)
	a.call("/one").ok()
	a.pause(client.DropAll)
	storeDir := u.Info().StoreDirs()[0]
	nodeDir := u.node().Dir
	u.stopCleanly(t)

	rig.Check(t, os.Remove(filepath.Join(u.builds, "older")))
	entries, err := os.ReadDir(nodeDir)
	rig.Check(t, err)
	for _, entry := range entries {
		if path := filepath.Join(nodeDir, entry.Name()); path != storeDir {
			rig.Check(t, os.RemoveAll(path))
		}
	}
	u.upgrade("newer")
	a.connect()
	a.noted("one")
	a.pause(client.DropAll)
	rig.Equal(t, "its build", a.status().Build, "older")
	_, err = torpor(t, nil, "store", "check", "--dir", u.Dir())
	rig.Check(t, err)

	rig.Check(t, u.shelf().Delete(t.Context(), "older"))
	out, err := torpor(t, nil, "store", "check", "--dir", u.Dir())
	rig.Equal(t, "whether the check fails", err != nil, true)
	mentions(t, errors.New(out), "build older", "the store lacks it")
}

func TestARetiredBuildLeavesTheStoreOnceNothingNeedsIt(t *testing.T) {
	t.Parallel()
	u := newUpgradable(t)
	u.Options.Args = scrubbingHard
	u.upgrade("older")
	a := u.actor(t, probe)
	a.call("/one").ok()
	u.stopCleanly(t)
	u.install("unused-1")
	u.install("unused-2")
	u.upgrade("newer")
	a.connect()
	poll.Until(func() bool { return u.storeHas("unused-1") && u.storeHas("unused-2") })

	// The collector takes builds in the order of their names. So once an unused one has gone, it has passed over "older".
	staysThroughACollection := func(why, unused string) {
		rig.Equal(t, "whether the store has "+unused, u.storeHas(unused), true)
		rig.Check(t, u.Client(0).RetireBuild(t.Context(), "older"))
		rig.Check(t, u.Client(0).RetireBuild(t.Context(), unused))
		rig.Equal(t, "whether "+unused+" has gone", poll.Until(func() bool { return !u.storeHas(unused) }), true)
		rig.Equal(t, "whether the store keeps the build of "+why, u.storeHas("older"), true)
	}
	staysThroughACollection("an actor", "unused-1")
	rig.Check(t, u.Client(0).UnretireBuild(t.Context(), "older"))
	_, err := a.router().Snapshot(t.Context(), a.id, "snapshot")
	rig.Check(t, err)
	a.reboot()
	staysThroughACollection("a snapshot", "unused-2")

	rig.Check(t, u.Client(0).DeleteTemplate(t.Context(), "snapshot"))
	rig.Equal(t, "whether it has gone", poll.Until(func() bool { return !u.storeHas("older") }), true)
	rig.Equal(t, "whether the store has the newest build", u.storeHas("newer"), true)
}
