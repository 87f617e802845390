package model

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAVariedRequestSharesNoRunAndNoToolWithTheLast(t *testing.T) {
	t.Parallel()
	shape := Small
	shape.Varied = true
	shape.Rewrite = shape.Memory / 4
	m := New(shape, rand.New(rand.NewPCG(1, 2)))
	last := m.Next()
	for range 50 {
		next := m.Next()
		runs := slices.Concat(last.ReadRuns, last.WriteRuns, next.ReadRuns, next.WriteRuns)
		slices.Sort(runs)
		if len(slices.Compact(runs)) != 2*(26+64) || next.Tool == last.Tool || !slices.Contains(Tools, next.Tool) {
			t.Fatalf("%+v followed %+v", next, last)
		}
		last = next
	}
}

func TestAToolThatPrintsTheWrongHashIsCaught(t *testing.T) {
	t.Parallel()
	m, g := newPair()
	m.shape.Varied = true
	for _, right := range []bool{true, false} {
		req := m.Next()
		answer := g.work(req)
		answer.Output = m.toolOutput(req)
		if !right {
			answer.Output = "x" + answer.Output[1:]
		}
		if err := m.Check(req.ID, answer); (err == nil) != right {
			t.Errorf("an output that is right: %v, and the check says: %v", right, err)
		}
	}
}

func TestOneRequestInFiveCollectsInAnActorAndInItsTwin(t *testing.T) {
	t.Parallel()
	shape := tiny
	shape.CollectEvery = 5
	m, twin := New(shape, rand.New(rand.NewPCG(1, 2))), New(shape, nil)
	collections := 0
	for range 20 {
		req := m.Next()
		again := twin.Repeat(req)
		if again.Collect != req.Collect || again.Seed != twin.Layout.Seed || !slices.Equal(again.ReadRuns, req.ReadRuns) {
			t.Fatalf("%+v was repeated as %+v", req, again)
		}
		if req.Collect {
			collections++
		}
	}
	if collections != 4 || !m.Layout.Collect {
		t.Errorf("%d of 20 requests collect, and the fill does: %v", collections, m.Layout.Collect)
	}
}
