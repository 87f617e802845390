package router

import (
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

func TestANodeThatIsCutOffTakesNoWakes(t *testing.T) {
	for name, cut := range map[string]node.CutOff{"store": {Store: true}, "registry": {Registry: true}} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 2, 2)
			id := g.create("a")
			g.want(g.do(0, call(id, "1", "/")), "1")
			g.check(g.do(0, pause(id)).err)
			last := g.record(id).LastNode
			i := slices.Index([]string{"node-0", "node-1"}, last)
			g.nodes[i].SetCutOff(cut)
			g.want(g.do(i, call(id, "2", "/")), "1 2", peer.HeaderNode, []string{"node-1", "node-0"}[i])
		})
	}
}
