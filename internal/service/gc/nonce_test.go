package gc

import (
	"bytes"
	"maps"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// twins returns two incarnations of one actor that have the same fence, as if the registry had been
// put back between their activations. The registry knows only of the second.
func (w *world) twins() (forgotten, known *incarnation) {
	created := first(w.reg.Actors().Create(w.ctx, "a", "box"))
	activate := func(nonce actor.Nonce) (*incarnation, ownership.Step) {
		step := ownership.Activate(created, ann)
		step.Record.Nonce = nonce
		in := &incarnation{w, step.Record, must(w.engine.Open(w.ctx, created.UID, w.box.Root))}
		w.Cleanup(in.image.Close)
		return in, step
	}
	forgotten, _ = activate(0xf0000001)
	known, step := activate(0xf0000002)
	known.apply(step)
	return forgotten, known
}

// saveAlone saves new pages, and tells no registry.
func (in *incarnation) saveAlone(pages int) actor.Root {
	scribble(in.image.Memory, pages)
	cut := in.image.Cut()
	cut.SetNonce(in.rec.Nonce)
	return must(cut.Save(in.ctx, in.rec.Fence)).Root
}

func TestTwoIncarnationsWithOneFenceOverwriteNothing(t *testing.T) {
	w := newWorld(t)
	forgotten, known := w.twins()
	root := forgotten.saveAlone(1100)
	before := map[actor.PackID][]byte{}
	for id := range w.stored() {
		before[id] = must(w.store.Read(w.ctx, id, 0, -1, nil))
	}

	known.upload(1100)()
	for id, data := range before {
		if !bytes.Equal(data, must(w.store.Read(w.ctx, id, 0, -1, nil))) {
			t.Errorf("%v has been overwritten", id)
		}
		if name := must(checkpoint.CheckPack(data)); name != id {
			t.Errorf("%v names itself %v", id, name)
		}
	}
	check(checkpoint.Verify(w.ctx, w.store, testKey, root))
	check(checkpoint.Verify(w.ctx, w.store, testKey, first(w.reg.Actors().Get(w.ctx, "a")).Head.Root))
}

func TestTheGarbageOfAnIncarnationIsNotThatOfAnotherWithItsFence(t *testing.T) {
	for name, commits := range map[string]int{"before its first commit": 0, "after its commits": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			forgotten, known := w.twins()
			roots := []actor.Root{w.box.Root, forgotten.saveAlone(3300)}
			theirs := w.named(roots...)
			for range commits {
				known.upload(1100)()
			}
			known.upload(1100)
			for _, id := range w.dead(w.reg) {
				if theirs[id] {
					t.Errorf("the scrubber would delete %v", id)
				}
			}

			// The note is made from the record as the registry has it, as that of a node which has died is.
			known.apply(ownership.Abandon(first(w.reg.Actors().Get(w.ctx, "a"))))
			c := &collector{Config: Config{Registry: w.reg, Store: w.store, Key: testKey, Stats: new(Stats)}}
			check(c.scan(w.ctx, 0, 1))
			if commits > 0 {
				roots = append(roots, known.rec.Head.Root)
			}
			if got, want := w.stored(), w.named(roots...); !maps.Equal(got, want) {
				t.Errorf("the store holds %v, want %v", got, want)
			}
		})
	}
}
