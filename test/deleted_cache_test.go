package test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestADeletedActorsPacksLeaveEveryNodesCache(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: append([]string{"--direct-reads=false"}, withMemory("1GiB")...)})
	nodes := r.Info().Role(localcluster.RoleNode)
	// cacheEverywhere saves an actor on each node, and returns a function that counts its packs in a node's cache.
	cacheEverywhere := func(a *actor) func(localcluster.Process) int {
		uid := a.do("GET", "", nil).ok().Header.Get("Torpor-Uid")
		cached := func(node localcluster.Process) int {
			files, err := filepath.Glob(filepath.Join(node.Dir, "cache", "packs", uid+"-*"))
			rig.Check(t, err)
			return len(files)
		}
		for _, node := range nodes {
			rig.Check(t, a.router().Resume(t.Context(), a.id, node.Name))
			a.call("/" + node.Name).ok()
			a.pause(client.DropNothing)
			rig.Equal(t, "whether "+node.Name+" caches the actor", poll.Until(func() bool { return cached(node) > 0 }), true)
		}
		return cached
	}
	plain := r.actor(t, probe)
	source := r.actor(t, probe)
	missed := r.actor(t, probe)
	ofPlain := cacheEverywhere(plain)
	ofSource := cacheEverywhere(source)
	ofMissed := cacheEverywhere(missed)
	awaitNone := func(cached func(localcluster.Process) int) {
		poll.Eventually(t, func() error {
			for _, node := range nodes {
				if n := cached(node); n > 0 {
					return fmt.Errorf("%s still caches %d packs", node.Name, n)
				}
			}
			return nil
		})
	}

	rig.Check(t, r.Client(0).DeleteActor(t.Context(), plain.id))
	awaitNone(ofPlain)

	last := nodes[len(nodes)-1]
	_, err := r.Client(0).Fork(t.Context(), source.id, "fork")
	rig.Check(t, err)
	rig.Check(t, r.Client(0).DeleteActor(t.Context(), source.id))
	rig.Equal(t, "whether the fork's packs are still cached", ofSource(last) > 0, true)
	rig.Check(t, r.Client(0).DeleteActor(t.Context(), "fork"))

	r.kill(t, last)
	rig.Check(t, r.Client(0).DeleteActor(t.Context(), missed.id))
	rig.Equal(t, "whether the node that is down caches the actor", ofMissed(last) > 0, true)
	r.startAll(t, last)
	awaitNone(ofMissed)
	awaitNone(ofSource)
}
