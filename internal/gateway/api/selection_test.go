package api

import (
	"testing"
	"time"
)

func TestAnActorWithUnsavedWorkIsNotUnused(t *testing.T) {
	sel := selection{unusedSince: time.Unix(2000, 0)}
	a := actorJSON{State: "asleep", Node: "ann", Epoch: 2, Checkpoint: 2}
	a.Usage.LastUse = time.Unix(1000, 0)
	if sel.leavesOut(a) {
		t.Error("a saved sleeper is left out")
	}
	a.Epoch++
	if !sel.leavesOut(a) {
		t.Error("a sleeper that has run since its checkpoint counts as unused")
	}
}
