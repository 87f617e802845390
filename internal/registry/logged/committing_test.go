package logged

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// The commit knows nothing of the step, and says that all is saved. It reaches the registry last.
func TestAStepBesideACommitIsNotForgotten(t *testing.T) {
	for _, delivers := range []bool{false, true} {
		for _, log := range []string{"is kept", "is changed", "is given up"} {
			t.Run(fmt.Sprintf("a deliver: %v, and the log %s", delivers, log), func(t *testing.T) {
				g := newRig(t)
				a := g.activate("a")
				a.deliver(1)
				head := actor.Head{Epoch: a.rec.Epoch}
				commit := ownership.Commit(a.rec, ownership.Checkpoint{Head: head, Seq: 1})
				step := ownership.Hold(a.rec)
				if delivers {
					step = a.delivery(1)
				}
				if logged, err := g.node.LogDuringCommit(g.ctx, step, head.Epoch); !logged {
					t.Fatal("the step was not logged:", err)
				}
				if log == "is given up" {
					g.check(g.node.fallBack(g.ctx))
				}
				a.apply(commit)
				if log == "is changed" {
					g.check(g.node.AwaitRecorded(g.ctx, 0))
					g.takeLog()
				}
				a.reap()
				if delivers {
					a.wantUndone(2, 2)
				} else if got := a.stored().Rollbacks; got != 1 {
					t.Errorf("%d rollbacks are counted", got)
				}
			})
		}
	}
}
