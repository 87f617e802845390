package registry

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestANodeWhoseBuildWasRetiredTakesNoNewLease(t *testing.T) {
	r, ctx := start(t)
	session := must(r.Nodes().Join(ctx, actor.Node{Holder: ann, Build: "old"}, time.Hour))
	check(r.SandboxBuilds().SetRetired(ctx, "old", true))
	session.missingAt(must(r.run(ctx, del(nodeKey(ann)))).Header.Revision)
	for r.WhyReplaced() == nil {
		if session.hasLease() || ctx.Err() != nil {
			t.Fatal("the node has not been stopped")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
