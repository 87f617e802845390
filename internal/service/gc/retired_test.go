package gc

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A rewind restores such a snapshot's memory, though its new actors boot its files.
func TestASnapshotOfAnActorThatHasNeverRunKeepsItsBuild(t *testing.T) {
	w := newWorld(t)
	warm := w.build("warm", ann)
	warm.Build = "older"
	check(w.reg.Templates().Commit(w.ctx, warm, nil))
	c := w.clan(0)
	id := c.create("warm")
	collecting := &collector{Config: Config{Registry: w.reg}}
	isUsed := func() bool { return must(collecting.usesBuild(w.ctx, "older", "")) }

	c.bear(id, actor.ForkTargets{Snapshot: actor.BuilderPrefix + "step"})
	if isUsed() {
		t.Error("a warm template, its new actor or a step of the build cache keeps the build")
	}
	c.bear(id, actor.ForkTargets{Snapshot: "clean"})
	if !isUsed() {
		t.Error("the snapshot does not keep its build")
	}
}
