package e2b

import (
	"context"
	"net/http/httptest"
	"path"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// crashingNode sends a whole command, and then crashes before the end of the response is saved.
type crashingNode struct{ commandNode }

func (n crashingNode) Serve(ctx context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	if path.Base(a.Target) != "Start" {
		return actor.Errorf(actor.StateLost, "the actor has crashed")
	}
	if err := n.commandNode.Serve(ctx, a, emit); err != nil {
		return err
	}
	return actor.Errorf(actor.Interrupted, "the actor has crashed")
}

func TestAStreamHasNotEndedUntilItsResponseHas(t *testing.T) {
	t.Parallel()
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	if err := callTo(t, crashingNode{}).stream(ctx, &clientResponse{w: httptest.NewRecorder()}, startRequest()); err == nil {
		t.Error("a command that a crash has undone ended with no error")
	}
}
