package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestARebaseThatGetsNoTurnIsRefusedAndLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns rebaseTurns
		var end func()
		for range rebasesAtOnce {
			var err error
			if end, err = turns.take(t.Context(), ""); err != nil {
				t.Fatal(err)
			}
		}
		for _, tenant := range []string{"", "acme"} {
			began := time.Now()
			if _, err := turns.take(t.Context(), tenant); actor.CodeOf(err) != actor.Overloaded || time.Since(began) != mostRebaseWait {
				t.Errorf("a rebase of tenant %q that gets no turn ended after %v: %v", tenant, time.Since(began), err)
			}
		}
		end()
		if _, err := turns.take(t.Context(), "acme"); err != nil {
			t.Errorf("a rebase after another has ended: %v", err)
		}
	})
}
