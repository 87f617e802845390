package permits

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// cluster has each node's permits, as the node itself knows them.
type cluster struct {
	Ledger
	now   time.Time
	holds map[string]int
}

func (c *cluster) claim(node string, quota, wants int) int {
	c.now = c.now.Add(RenewEvery / 10)
	held := c.holds[node]
	c.holds[node] = c.Grant(node, actor.WorkerClaim{Quota: quota, Wants: wants, InUse: min(held, wants), Holds: held}, c.now)
	return c.holds[node]
}

func TestTheNodesNeverHoldMoreThanTheQuota(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for quota := 1; quota < 20; quota++ {
		c := &cluster{holds: map[string]int{}}
		for i := range 5000 {
			c.claim(fmt.Sprint(i%7), quota, max(random.IntN(12)-4, 0))
			total := 0
			for _, n := range c.holds {
				total += n
			}
			if total > quota {
				t.Fatalf("the nodes hold %v of a quota of %d", c.holds, quota)
			}
		}
	}
}

func TestANodeThatComesLateGetsItsShare(t *testing.T) {
	c := &cluster{holds: map[string]int{}}
	if got := c.claim("a", 8, 100); got != 8 {
		t.Fatalf("a node that is alone got %d of 8", got)
	}
	for range 3 {
		c.claim("b", 8, 3)
		c.claim("a", 8, 100)
	}
	if c.holds["a"] != 5 || c.holds["b"] != 3 {
		t.Errorf("the nodes hold %v", c.holds)
	}
}

func TestMoreNodesThanPermitsTakeTurns(t *testing.T) {
	c := &cluster{holds: map[string]int{}}
	served := map[string]bool{}
	for i := 0; c.now.Before(time.Time{}.Add(10 * turn)); i++ {
		if node := fmt.Sprint(i % 5); c.claim(node, 1, 9) > 0 {
			served[node] = true
		}
	}
	if len(served) != 5 {
		t.Errorf("only %v got the permit", served)
	}
}

func TestASilentNodeLosesItsPermits(t *testing.T) {
	c := &cluster{holds: map[string]int{}}
	c.claim("dead", 2, 2)
	c.now = c.now.Add(claimLife)
	if got := c.claim("live", 2, 2); got != 2 {
		t.Errorf("the live node got %d of 2", got)
	}
}
