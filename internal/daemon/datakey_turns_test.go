package daemon

import (
	"fmt"
	"testing"
)

func TestFewNodesCheckTheDataKeyAtOnceAndAllInTurn(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 16, 17, 155, 1000} {
		var nodes []string
		for i := range count {
			nodes = append(nodes, fmt.Sprintf("node-%04d", i))
		}
		checked := map[string]bool{}
		for round := range (count + keyCheckers - 1) / keyCheckers {
			checks := 0
			for _, node := range nodes {
				if checksKey(nodes, node, round) {
					checks++
					checked[node] = true
				}
			}
			if checks == 0 || checks > keyCheckers {
				t.Errorf("%d of %d nodes check the key in round %d", checks, count, round)
			}
		}
		if len(checked) != count {
			t.Errorf("only %d of %d nodes had a turn", len(checked), count)
		}
	}
	if !checksKey(nil, "unlisted", 1) {
		t.Error("a node that knows of no nodes does not check the key")
	}
}
