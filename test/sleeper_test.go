package test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/strict"
)

func TestASleeperOutlivesItsNode(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 4, Workers: 2, Args: []string{"--node-memory", "2GiB", "--checkpoint-every", "3s"}})
	a := r.actor(t, probe)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		key := "Idempotency-Key: " + signal.String()
		first := a.call("/before", key).ok()
		if s := a.awaitSettled(); s.Checkpoint < first.epoch() {
			t.Fatalf("the sleeper's checkpoints lack epoch %d: %+v", first.epoch(), s)
		}
		holder := first.Header.Get("Torpor-Node")
		rig.Equal(t, "the sleeper's holder", a.status().Node, holder)

		other := 0
		if holder == r.node().Name {
			other = 1
		}
		a.routers = []*client.Client{r.Client(other)}
		// On a swamped machine a silent node rightly gets its whole lease, and so does one that has just started.
		wantVerdict := strict.On() && signal == syscall.SIGSTOP
		if wantVerdict {
			time.Sleep(10 * time.Second)
		}
		rig.Check(t, r.Signal(holder, signal))
		struck := time.Now()
		next := a.call("/after").ok()
		t.Logf("the sleeper answered %v after its node was %v", time.Since(struck), signal)
		rig.Equal(t, "rollbacks", next.rollbacks(), 0)
		rig.Equal(t, "lost ranges", len(a.status().Lost), 0)
		rig.Equal(t, "the first request's repeat", a.call("/before", key).ok().seq(), first.seq())
		if wantVerdict {
			rig.Equal(t, "leases that were ended early", r.countInNodeLogs(t, "a node is silent to its watchers"), 1)
		}
		if signal == syscall.SIGSTOP {
			rig.Check(t, r.Signal(holder, syscall.SIGCONT))
		}
	}
}

func (r *testCluster) countInNodeLogs(t *testing.T, text string) (count int) {
	for _, p := range r.Info().Role(localcluster.RoleNode) {
		log, err := os.ReadFile(p.Log())
		rig.Check(t, err)
		count += strings.Count(string(log), text)
	}
	return count
}
