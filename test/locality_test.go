package test

import (
	"flag"
	"net/http"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var localityNodes = flag.Int("locality-nodes", 4, "size of the cluster in TestActorsWakeBesideTheirPacks")

func TestActorsWakeBesideTheirPacks(t *testing.T) {
	t.Parallel()
	// Its own cluster, with workers to spare: a busy node rightly passes an actor on.
	r := ownCluster(t, localcluster.Options{Nodes: *localityNodes, Workers: 2, Args: unharmed})
	for range 6 {
		a := r.actor(t, probe)
		group := a.status().Group
		rig.Equal(t, "the size of the group", len(group), 3)
		wakes := func(what, from string, inside bool) {
			t.Helper()
			got := a.call("/").ok()
			if node := got.Header.Get("Torpor-Node"); slices.Contains(group, node) != inside || got.wokeFrom() != from {
				t.Errorf("%s: woke from %s on %s, and the group is %v", what, got.wokeFrom(), node, group)
			}
		}
		wakes("new", "template", true)
		a.pause(client.DropAll)
		wakes("cold", "remote", true)

		nodes, err := a.router().Nodes(t.Context())
		rig.Check(t, err)
		outside := nodes[slices.IndexFunc(nodes, func(n client.Node) bool { return !slices.Contains(group, n.Name) })].Name
		a.do(http.MethodPost, "/resume?node="+outside, nil).ok()
		a.pause(client.DropNothing)
		wakes("frozen outside", "memory", false)
		a.pause(client.DropMemory)
		wakes("cached outside", "disk", false)
		a.pause(client.DropAll)
		wakes("cold outside", "remote", true)
		a.pause(client.DropAll)
	}
}
