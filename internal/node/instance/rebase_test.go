package instance

import (
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

func TestATrialDoesNotBootWithoutATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := new(Runtime) // It has no engine, so a trial that went ahead would panic.
		for range trialsAtOnce {
			if err := rt.awaitTrialTurn(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if err := rt.tryBoot(t.Context(), node.Rebase{}, actor.Root{}, actor.Spec{}); actor.CodeOf(err) != actor.Overloaded {
			t.Errorf("a trial that gets no turn: %v", err)
		}
		rt.endTrialTurn()
		if err := rt.awaitTrialTurn(t.Context()); err != nil {
			t.Errorf("a trial after another has ended: %v", err)
		}
	})
}
