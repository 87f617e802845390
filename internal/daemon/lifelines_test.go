package daemon

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestEveryNodeHasItsWatchers(t *testing.T) {
	var nodes []actor.Node
	for size := 1; size < 8; size++ {
		nodes = append(nodes, actor.Node{Holder: actor.Holder{Node: fmt.Sprint("node-", size)}})
		watchers := map[string]int{}
		for _, self := range nodes {
			for _, n := range nodesToWatch(self.Node, nodes) {
				if n == self {
					t.Errorf("%s watches itself", self.Node)
				}
				watchers[n.Node]++
			}
		}
		for _, n := range nodes {
			if watchers[n.Node] != min(size-1, watchersPerNode) {
				t.Errorf("among %d nodes, %s has %d watchers", size, n.Node, watchers[n.Node])
			}
		}
	}
}
