package gc

import (
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// answerAndSave commits a checkpoint with memory, as a node does. Each third one outlives a fallback.
func (in *incarnation) answerAndSave(pages int) {
	scribble(in.image.Memory, pages)
	cut := in.image.Cut()
	saved := must(cut.Save(in.ctx, in.rec.Fence))
	in.rec.Seq++
	head := actor.Head{Epoch: in.rec.Epoch + 1, Root: saved.Root, Build: "build"}
	c := ownership.Checkpoint{Head: head, Seq: in.rec.Seq, Lived: ownership.ProofOfLife / 3, Dropped: saved.Dropped}
	c.Fallbacks = ownership.NextFallbacks(in.rec, c)
	for _, root := range in.rec.FallbackRoots() {
		if !slices.Contains(actor.Record{Fallbacks: c.Fallbacks}.FallbackRoots(), root) {
			c.Released = append(c.Released, must(in.engine.OwnPacks(in.ctx, root))...)
		}
	}
	in.apply(ownership.Commit(in.rec, c))
	cut.Committed()
}

func TestFallbacksKeepExactlyWhatTheyNeed(t *testing.T) {
	w := newWorld(t)
	w.collectors(w.store)
	in := w.wake("a")
	for _, pages := range []int{1100, 1100, 5, 1100, 600, 5, 1100, 1100, 5, 600} {
		in.answerAndSave(pages)
		w.settles(append(in.rec.Roots(), w.box.Root)...)
		if dead := w.dead(w.reg); len(dead) > 0 {
			t.Fatalf("the scrubber would delete %v", dead)
		}
	}
	if kept := first(w.reg.Actors().Get(w.ctx, "a")).Fallbacks; len(kept) != 4 || !slices.Equal(kept, in.rec.Fallbacks) {
		t.Fatalf("the registry has the fallbacks %v, want four: %v", kept, in.rec.Fallbacks)
	}
	must(w.reg.Actors().Delete(w.ctx, "a"))
	w.settles(w.box.Root)
}
