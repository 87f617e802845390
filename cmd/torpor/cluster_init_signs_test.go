package main

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The cluster is from before join files, and its registry has been emptied. The new file names only the new machines' servers.
func TestNoClusterIsFoundedWhileAnythingTellsOfTheFirst(t *testing.T) {
	t.Parallel()
	for name, tell := range map[string]func(*grownStore){
		"its servers announce their data": (*grownStore).announceOlder,
		"an empty server has its list": func(g *grownStore) {
			list := actor.StoreList{Cluster: "first", Generation: 1, Reached: 7, Servers: g.List()}
			storetest.Must(g.t, roster.Keep(g.newer[0].Dir, list))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := &grownStore{Cluster: storetest.NewCluster(t, 6), t: t}
			g.older, g.newer = g.Servers[:3], g.Servers[3:]
			g.startRegistry(t.TempDir())
			g.record("earlier", g.older)

			g.startEnrolled(g.newer)
			tell(g)
			file, err := g.run(t.Context(), naming(g.newer), "cluster", "init")
			if err == nil || !strings.Contains(err.Error(), "torpor registry rebuild") || file.Cluster != "" {
				t.Errorf("the join file has the id %q, and the error is %v", file.Cluster, err)
			}
			for _, s := range g.newer {
				if seaweed.HoldsData(s.Config.Dir) {
					t.Errorf("a second cluster has been founded on %s", s.Name)
				}
			}
		})
	}
}

// announceOlder does what `torpor store` does for the older servers, and returns once the registry has heard of one's data.
func (g *grownStore) announceOlder() {
	ctx, stop := context.WithCancel(g.t.Context())
	var announcers sync.WaitGroup
	defer announcers.Wait()
	defer stop()
	for _, s := range g.older {
		holdsData := func() bool { return seaweed.HoldsData(s.Config.Dir) }
		announcers.Go(func() {
			_ = storelist.KeepAnnouncing(ctx, []string{g.registry.Addr()}, g.Keys, s.StoreServer, holdsData)
		})
	}
	reg := g.registry.Connect(g.t)
	storetest.Eventually(g.t, func() error {
		announced, err := reg.Stores().Announced(ctx)
		if err == nil && len(announced) == 0 {
			return errors.New("no server has announced its data")
		}
		return err
	})
}
