package test

import (
	"os"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAClusterServesAndIsRebuiltWithoutOneZone(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 7, Workers: 1, Args: append([]string{"--zones", "3"}, smallNodes...)})
	members := r.Info().Role(localcluster.RoleRegistry)
	nodes := r.Info().Role(localcluster.RoleNode)
	servers := r.Info().Role(localcluster.RoleStore)
	a := r.actor(t, probe)
	a.call("/one", "Torpor-Durable: true").ok()
	a.pause(client.DropAll)

	zone := []localcluster.Process{servers[0], servers[3], servers[6]}
	r.kill(t, zone...)
	r.kill(t, nodes[1])
	r.startAll(t, nodes[1])
	a.connect()
	a.call("/two", "Torpor-Durable: true").ok()

	// With no join file, the rebuild knows the servers only by their addresses.
	r.kill(t, slices.Concat(nodes, members)...)
	emptied(t, r, members)()
	r.startAll(t, members...)
	rig.Check(t, os.Remove(localcluster.JoinPath(r.Dir())))
	rebuild := []string{"registry", "rebuild", "--join", members[0].Addr, "--secret-file", localcluster.SecretPath(r.Dir())}
	for _, p := range servers {
		rebuild = append(rebuild, "--servers", p.Addr)
	}
	for _, p := range zone {
		rebuild = append(rebuild, "--without", p.Addr)
	}
	_, err := torpor(t, nil, rebuild...)
	rig.Check(t, err)
	r.startAll(t, nodes...)
	a.connect()
	a.noted("one two")
}
