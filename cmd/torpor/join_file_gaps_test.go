package main

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// Every process that runs has a disk from before the store grew, and the join file that the operator names is as old.
func TestARebuildWithAnOldJoinFileLosesNothing(t *testing.T) {
	t.Parallel()
	g := growStore(t, false)
	storetest.KillAll(g.newer)
	g.startRegistry(t.TempDir())
	old := filepath.Join(t.TempDir(), "old")
	storetest.Must(t, roster.AmendJoinFile(old, naming(g.older)))
	var loss error
	if _, err := g.run(t.Context(), naming(g.older), "registry", "rebuild", "--servers-from", g.oldList, "--join-file", old); err == nil {
		later, err := g.registry.Connect(t).Agreed(t.Context(), "later")
		storetest.Must(t, err)
		if later == "" {
			loss = errors.New("the rebuild has lost what was recorded after the store had grown")
		}
	}
	knownbug.Expect(t, "KB-7", loss)
}

func TestNoClusterIsFoundedWhileTheFirstOnesServersAreDown(t *testing.T) {
	t.Parallel()
	g := &grownStore{Cluster: storetest.NewCluster(t, 6), t: t}
	g.older, g.newer = g.Servers[:3], g.Servers[3:]
	g.startRegistry(t.TempDir())
	g.record("earlier", g.older)
	storetest.KillAll(g.older)

	g.startEnrolled(g.newer)
	var second error
	if _, err := g.run(t.Context(), naming(g.newer), "cluster", "init"); err == nil {
		second = errors.New("a second cluster has been founded")
	}
	knownbug.Expect(t, "KB-8", second)
}
