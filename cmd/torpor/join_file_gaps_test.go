package main

import (
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// Every process that runs has a disk from before the store grew, and the join file that the operator names is as old.
// This is F6 of the failure model: nothing that answers remembers anything later, so the rebuild believes its operator.
func TestARebuildBelievesAJoinFileThatNothingContradicts(t *testing.T) {
	t.Parallel()
	g := growStore(t, false)
	storetest.KillAll(g.newer)
	g.startRegistry(t.TempDir())
	old := filepath.Join(t.TempDir(), "old")
	storetest.Must(t, roster.AmendJoinFile(old, naming(g.older)))
	_, err := g.run(t.Context(), naming(g.older), "registry", "rebuild", "--servers-from", g.oldList, "--join-file", old)
	storetest.Must(t, err)
	earlier, err := g.registry.Connect(t).Agreed(t.Context(), "earlier")
	storetest.Must(t, err)
	if earlier == "" {
		t.Error("the rebuild has lost what the older servers have")
	}
}

// This is F6 of the failure model: every input is that of a first founding.
func TestAClusterIsFoundedIfNothingThatAnswersKnowsOfAnother(t *testing.T) {
	t.Parallel()
	g := &grownStore{Cluster: storetest.NewCluster(t, 6), t: t}
	g.older, g.newer = g.Servers[:3], g.Servers[3:]
	g.startRegistry(t.TempDir())
	g.record("earlier", g.older)
	storetest.KillAll(g.older)

	g.startEnrolled(g.newer)
	_, err := g.run(t.Context(), naming(g.newer), "cluster", "init")
	storetest.Must(t, err)
}
