package registry

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func TestANodeWhoseBuildWasRetiredTakesNoNewLease(t *testing.T) {
	r, ctx := start(t)
	session := must(r.Nodes().Join(ctx, actor.Node{Holder: ann, Build: "old"}, time.Hour))
	must(r.Run(ctx, kv.Put(schema.RetiredPrefix+"old", nil))) // This stands for a retirement while the node has no lease.
	session.missingAt(must(r.Run(ctx, kv.Del(schema.NodeKey(ann)))).Header.Revision)
	for r.WhyReplaced() == nil {
		if session.hasLease() || ctx.Err() != nil {
			t.Fatal("the node has not been stopped")
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestOfARetirementAndALeaseOnItsBuildOnlyOneSucceeds(t *testing.T) {
	r, ctx := start(t)
	for i := range 10 {
		build := fmt.Sprint("build-", i)
		retired := make(chan error)
		go func() { retired <- r.SandboxBuilds().SetRetired(ctx, build, true) }()
		_, joinErr := r.Nodes().Join(ctx, actor.Node{Holder: actor.Holder{Node: build, Boot: 1}, Build: build}, time.Hour)
		retireErr := <-retired
		nodeWon := joinErr == nil && actor.CodeOf(retireErr) == actor.Conflict
		retirementWon := retireErr == nil && errors.Is(joinErr, errBuildRetired)
		if !nodeWon && !retirementWon {
			t.Fatalf("the node's lease gave %v, and the retirement %v", joinErr, retireErr)
		}
	}
}

func TestABuildIsNotRetiredOnceANodeHasALeaseOnIt(t *testing.T) {
	r, ctx := start(t)
	must(r.Nodes().Join(ctx, actor.Node{Holder: ann, Build: "old"}, time.Hour))
	if err := r.SandboxBuilds().SetRetired(ctx, "old", true); actor.CodeOf(err) != actor.Conflict {
		t.Errorf("the retirement gave %v", err)
	}
}
