package e2b

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// slowCatalog is a registry with one actor, which has been saved. It takes longer than pauseWait to confirm that.
type slowCatalog struct{ router.Registry }

func (slowCatalog) Get(_ context.Context, id actor.ID) (actor.Record, bool, error) {
	return actor.Record{ID: id, CommitRevision: 1}, false, nil
}

func (slowCatalog) CheckSeries(context.Context, actor.Series) error { return nil }

func (slowCatalog) Apply(_ context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	return s.Record, nil, nil
}

func (slowCatalog) CatalogMark() int64 { return 0 }

func (slowCatalog) AwaitCatalog(ctx context.Context, _ int64, _ bool) error {
	return wait.Sleep(ctx, 3*pauseWait)
}

func TestAPauseWhoseShortTryIsUnconfirmedGetsTheClientsWholeWait(t *testing.T) {
	r := router.New(router.Config{Registry: slowCatalog{}, Recovering: func() bool { return false },
		Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler)})
	s := &Server{Config: Config{Router: r, Count: func(error, bool) {}}}
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	if err := s.save(ctx, registry.Workspace{ID: "box"}, true); err != nil {
		t.Error(err)
	}
}

func TestAPauseThatMeetsACrashLeavesTheSandboxRunning(t *testing.T) {
	call := callTo(t, nil)
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	// The router refuses any count but the actor's own, so this stands for a rollback that nobody has been told of.
	if _, err := call.change(ctx, call.ws, func(ws *registry.Workspace) error { ws.Told++; return nil }); err != nil {
		t.Fatal(err)
	}
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader("{}"))
	r.SetPathValue("id", string(call.ws.ID))
	admin := token.Grant{Scope: token.ScopeAdmin}
	if err := call.pause(httptest.NewRecorder(), r, admin); actor.CodeOf(err) != actor.StateLost {
		t.Fatalf("the pause got %v", err)
	}
	if ws, err := call.ownedWorkspace(r, admin); err != nil || ws.IsPaused() {
		t.Errorf("the pause was refused, and left %+v: %v", ws, err)
	}
}

func TestAPauseThatCannotTakeItsMarkBackSaysSo(t *testing.T) {
	call := callTo(t, nil)
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	// Another pause has met the same crash, and has reported it.
	if _, err := call.change(ctx, call.ws, func(ws *registry.Workspace) error { ws.Paused, ws.Told = true, 1; return nil }); err != nil {
		t.Fatal(err)
	}
	if call.undoPause(ctx, call.ws) == nil {
		t.Error("the mark has stayed, and there is no error")
	}
}
