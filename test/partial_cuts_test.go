package test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// cutCluster is a cluster of four nodes whose links a test cuts. Clients use node-1, and reach every node.
type cutCluster struct {
	*testCluster
	nodes, members, stores []localcluster.Process
}

func newCutCluster(t *testing.T, lease time.Duration) cutCluster {
	args := append([]string{"--node-memory", "1GiB", "--lease", lease.String()}, rarely...)
	r := ownCluster(t, localcluster.Options{Nodes: 4, Workers: 4, Netns: true, Args: args})
	info := r.Info()
	return cutCluster{r, info.Role(localcluster.RoleNode), info.Role(localcluster.RoleRegistry), info.Role(localcluster.RoleStore)}
}

// losePackets has all packets from some processes to others vanish, with no error to the sender, until mend is called.
func losePackets(t *testing.T, senders, receivers []localcluster.Process) (mend func()) {
	each := func(verb string, more ...string) {
		for _, from := range senders {
			for _, to := range receivers {
				host, _, err := net.SplitHostPort(to.Addr)
				rig.Check(t, err)
				args := append([]string{"-n", from.Netns, "neigh", verb, host, "dev", "eth0"}, more...)
				if out, err := exec.Command("ip", args...).CombinedOutput(); err != nil {
					t.Errorf("ip %v: %v: %s", args, err, out)
				}
			}
		}
	}
	each("replace", "lladdr", "02:00:00:00:00:01", "nud", "permanent")
	mend = sync.OnceFunc(func() { each("del") })
	t.Cleanup(mend)
	return mend
}

// sleepersOn returns two saved actors that last ran on a node. The first is in no cache, and the node still holds the second.
func (c cutCluster) sleepersOn(t *testing.T, node string) []*actor {
	sleepers := []*actor{c.actor(t, probe), c.actor(t, probe)}
	for _, a := range sleepers {
		a.routers = a.routers[:1]
		a.do(http.MethodPost, "/resume?node="+node, nil).ok()
		a.call("/", "Torpor-Durable: true").ok()
	}
	sleepers[0].do(http.MethodPost, "/pause?drop=true", nil).ok()
	sleepers[1].awaitSettled()
	return sleepers
}

// awaitReadyz waits until a node's /readyz gives a status.
func (c cutCluster) awaitReadyz(t *testing.T, node, want int) {
	rig.Poller{Limit: patience, Every: 100 * time.Millisecond}.Eventually(t, func() error {
		resp, err := c.Client(node).Do(t.Context(), http.MethodGet, "/readyz", nil, nil)
		if err == nil && resp.Status != want {
			err = fmt.Errorf("/readyz of %s gives %d: %s", c.nodes[node].Name, resp.Status, resp.Body)
		}
		return err
	})
}

// answerWithin sends each actor a durable request at once. It fails the test unless all succeed in time, with no rollback.
func answerWithin(t *testing.T, limit time.Duration, actors []*actor) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	var calls sync.WaitGroup
	for i, a := range actors {
		calls.Go(func() {
			began := time.Now()
			r, err := a.try(ctx, http.MethodPost, "/http/", nil, "Torpor-Durable: true")
			if err != nil {
				t.Errorf("actor %d: %v", i, err)
			} else if r.Status != http.StatusOK || r.Header.Get("Torpor-Rollbacks") != "0" {
				t.Errorf("actor %d: %d %v %s", i, r.Status, r.Header, r.Body)
			} else {
				t.Logf("actor %d answered from %s after %v", i, r.Header.Get("Torpor-Node"), time.Since(began).Round(time.Millisecond))
			}
		})
	}
	calls.Wait()
}

// STS-2. The suite plays three cuts, which last until the actors have answered, so no time is judged.
// `make test-cuts` plays them all, each way. Its requests come after notice, and have one lease in which to be answered.
// Each store server has a keeper, and each member an anchor, so these are also the cuts between a node and its log.
func TestSleepersAreServedThroughAPartialCut(t *testing.T) {
	t.Parallel()
	const notice = 4 * time.Second
	everyCut := os.Getenv("EVERY_CUT") != ""
	lease := 20 * time.Second // This outlasts a stall of the machine.
	if everyCut {
		lease = 5 * time.Second
	}
	c := newCutCluster(t, lease)
	node, otherNodes := c.nodes[1:2], slices.Concat(c.nodes[:1], c.nodes[2:])
	for _, cut := range []struct {
		name        string
		one, others []localcluster.Process
	}{
		{"node-stores", node, c.stores},
		{"node-far-stores", node, slices.Concat(c.stores[:1], c.stores[2:])},
		{"node-store", node, c.stores[:1]},
		{"node-members", node, c.members},
		{"node-member", node, c.members[:1]},
		{"node-nodes", node, otherNodes},
		{"node-nodes-and-stores", node, slices.Concat(otherNodes, c.stores)},
		{"node-third-node", node, c.nodes[2:3]},
		{"node-router", node, c.nodes[:1]},
		{"member-nodes", c.members[:1], c.nodes},
		{"member-members", c.members[:1], c.members[1:]},
		{"store-nodes", c.stores[1:2], c.nodes},
		{"stores-members", c.stores, c.members},
	} {
		for _, way := range []string{"out", "in", "both"} {
			if !everyCut && (way != "both" || !slices.Contains([]string{"node-stores", "node-nodes", "node-router"}, cut.name)) {
				continue
			}
			t.Run(cut.name+"/"+way, func(t *testing.T) {
				for i := range c.nodes {
					c.awaitReadyz(t, i, http.StatusOK)
				}
				sleepers := c.sleepersOn(t, node[0].Name)
				for _, a := range sleepers {
					t.Cleanup(func() { a.router().DeleteActor(context.Background(), a.id) }) // This only frees RAM.
				}
				if way != "in" {
					losePackets(t, cut.one, cut.others)
				}
				if way != "out" {
					losePackets(t, cut.others, cut.one)
				}
				limit := patience
				if everyCut {
					time.Sleep(notice)
					limit = lease
				}
				if cut.name == "node-stores" {
					c.awaitReadyz(t, 1, http.StatusServiceUnavailable)
				}
				answerWithin(t, limit, sleepers)
			})
		}
	}
}
