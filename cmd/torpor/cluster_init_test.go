package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// run runs a command against g's registry, with a join file that has the given contents. It returns that file as the command leaves it.
func (g *grownStore) run(ctx context.Context, file roster.JoinFile, args ...string) (roster.JoinFile, error) {
	dir := g.t.TempDir()
	secret, join := filepath.Join(dir, "secret"), filepath.Join(dir, "join")
	storetest.Must(g.t, os.WriteFile(secret, []byte(g.Keys.Secret()), 0o600))
	storetest.Must(g.t, roster.AmendJoinFile(join, file))
	root := newRoot()
	root.SetArgs(append(args, "--join", g.registry.Addr(), "--secret-file", secret))
	root.SetOut(g.t.Output())
	failure := root.ExecuteContext(ctx)
	file, err := roster.ReadJoinFile(join)
	storetest.Must(g.t, err)
	return file, failure
}

// naming returns a join file that names some servers.
func naming(servers []*storetest.Server) (file roster.JoinFile) {
	for _, s := range servers {
		file.Servers = append(file.Servers, actor.StoreServer{Name: s.Name, Addr: s.Addr})
	}
	return file
}

// startEnrolled starts an empty registry, in which some servers then enrol.
func (g *grownStore) startEnrolled(servers []*storetest.Server) {
	g.startRegistry(g.t.TempDir())
	reg := g.registry.Connect(g.t)
	for _, s := range servers {
		storetest.Must(g.t, reg.Stores().Put(g.t.Context(), s.StoreServer))
	}
}

func TestAJoinFileFoundsOnlyOneCluster(t *testing.T) {
	t.Parallel()
	g := &grownStore{Cluster: storetest.NewCluster(t, 6), t: t}
	first, replacements := g.Servers[:3], g.Servers[3:]
	g.startEnrolled(first)
	file, err := g.run(t.Context(), naming(first), "cluster", "init")
	storetest.Must(t, err)

	inRegistry, err := datakey.ClusterID(t.Context(), g.registry.Connect(t))
	storetest.Must(t, err)
	key, err := datakey.Load(t.Context(), g.Store(""), g.Keys)
	storetest.Must(t, err)
	if file.Cluster == "" || file.Cluster != inRegistry || file.Cluster != datakey.ClusterOf(key) {
		t.Fatalf("the join file has %q, the registry %q, and the store %q", file.Cluster, inRegistry, datakey.ClusterOf(key))
	}

	// This is a cluster from before join files, or a founding that was interrupted just before its end.
	again, err := g.run(t.Context(), roster.JoinFile{}, "cluster", "init")
	if err != nil || again.Cluster != file.Cluster || len(again.Servers) != len(first) {
		t.Errorf("an empty join file became %+v: %v", again, err)
	}

	// The script that sets up machines is run again, on a new set.
	g.startEnrolled(replacements)
	file.Servers = naming(replacements).Servers
	if _, err := g.run(t.Context(), file, "cluster", "init"); err == nil || !strings.Contains(err.Error(), "torpor registry rebuild") {
		t.Errorf("a join file with an id gave %v", err)
	}
	for _, s := range replacements {
		if seaweed.HoldsData(s.Config.Dir) {
			t.Errorf("a second cluster has been founded on %s", s.Name)
		}
	}
}

// The join file has no id, as is so for a cluster from before join files.
func TestNoClusterIsFoundedOnARegistryThatWaitsForItsRebuild(t *testing.T) {
	t.Parallel()
	g := growStore(t, false)
	g.startRegistry(t.TempDir())
	file, err := g.run(t.Context(), naming(g.Servers), "cluster", "init")
	if err == nil || !strings.Contains(err.Error(), "torpor registry rebuild") || file.Cluster != "" {
		t.Errorf("the join file has the id %q, and the error is %v", file.Cluster, err)
	}
	if id, err := datakey.ClusterID(t.Context(), g.registry.Connect(t)); id != "" || err != nil {
		t.Errorf("the empty registry has got the id %q: %v", id, err)
	}
}

// Every process that runs has a disk from before the store grew.
func TestARebuildLosesNothingWhileAllWhoKnowOfTheNewerServersAreDown(t *testing.T) {
	t.Parallel()
	g := growStore(t, false)
	for _, s := range g.newer {
		s.Kill()
	}
	g.startRegistry(t.TempDir())
	// The join file beside the secret is as old as the folder.
	if _, err := g.run(t.Context(), naming(g.older), "registry", "rebuild", "--servers-from", g.oldList); !errors.Is(err, errNoList) {
		t.Fatalf("a rebuild with only this machine's lists gave %v", err)
	}
	rebuild := func(file roster.JoinFile) error {
		kept := filepath.Join(t.TempDir(), "kept")
		storetest.Must(t, roster.AmendJoinFile(kept, file))
		_, err := g.run(t.Context(), naming(g.older), "registry", "rebuild", "--servers-from", g.oldList, "--join-file", kept)
		return err
	}
	if err := rebuild(naming(g.Servers)); err == nil || !strings.Contains(err.Error(), g.newer[0].Name) {
		t.Fatalf("a rebuild without the newer servers gave %v", err)
	}
	for _, s := range g.newer {
		s.Start()
	}
	other := naming(g.Servers)
	other.Cluster = "another"
	if err := rebuild(other); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Fatalf("a rebuild with another cluster's join file gave %v", err)
	}
	storetest.Must(t, rebuild(naming(g.Servers)))
	g.wantNothingLost()
}
