package catalog

import (
	"errors"
	"testing"
	"time"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestOneNodeOfALargeClusterTriesAnInterimSegmentAtATime(t *testing.T) {
	r := newRig(t)
	nodeAmong := func(nodes int) *interimTurns {
		return &interimTurns{Writer: &Writer{Registry: r.reg, Nodes: func() []string { return nodeNames(nodes) }}}
	}
	first, second := nodeAmong(100), nodeAmong(100)
	revision := r.state().Revision
	wantTry := func(when string, node *interimTurns, want error) {
		t.Helper()
		if err := node.inTurn(r.ctx, revision, func() error { return errRefused }); !errors.Is(err, want) {
			t.Errorf("%s: %v", when, err)
		}
	}

	Must(t, first.inTurn(r.ctx, revision, func() error {
		wantTry("during another's turn", second, errAnothersTurn)
		wantTry("in a small cluster", nodeAmong(closeStandbys), errRefused)
		return nil
	}))
	wantTry("after a turn that succeeded", second, errRefused)
	wantTry("after a turn that failed", first, errRefused)

	Must(t, first.inTurn(r.ctx, revision, func() error {
		wantTry("early in the turn of a dead node", second, errAnothersTurn)
		second.seenAt = time.Now().Add(-longestTurn)
		wantTry("once that turn has run out", second, errRefused)
		return nil
	}))
}
