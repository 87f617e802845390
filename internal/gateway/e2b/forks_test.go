package e2b

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

// dyingRouter ends the goroutine of a call as soon as its forks exist, and notes their ids.
type dyingRouter struct {
	*registry.Registry
	made []actor.ID
}

func (d *dyingRouter) PlanFork(ctx context.Context, rec actor.Record, want actor.ForkTargets) (ownership.Step, error) {
	return d.Registry.Forks().PlanFork(ctx, rec, want, nil) // The source has no checkpoint, and so no packs.
}

func (d *dyingRouter) MissingForkTargets(
	ctx context.Context, source actor.UID, want actor.ForkTargets,
) (actor.ForkTargets, actor.Origin, error) {
	rest, from, err := d.Registry.Forks().MissingForkTargets(ctx, source, want)
	if err == nil && rest.Empty() {
		d.made = want.Forks
		runtime.Goexit()
	}
	return rest, from, err
}

func TestTheForksOfARouterThatDiesHaveATimeout(t *testing.T) {
	dying := new(dyingRouter)
	call := callTo(t, nil, func(cfg *router.Config) { cfg.Forks = dying })
	dying.Registry = call.Registry
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(`{"count": 100}`))
	r.SetPathValue("id", string(call.ws.ID))
	var forking sync.WaitGroup
	forking.Go(func() {
		t.Errorf("the call returned %v", call.fork(httptest.NewRecorder(), r, token.Grant{Scope: token.ScopeAdmin}))
	})
	forking.Wait()

	wantTimeout := func(rec actor.Record, from, to time.Time) {
		t.Helper()
		timers, err := call.Registry.Timers().List(ctx, rec)
		if err != nil || len(timers) != 1 || timers[0].Do != actor.DoDelete || timers[0].At.Before(from) || timers[0].At.After(to) {
			t.Fatalf("%s has the timers %+v: %v", rec.ID, timers, err)
		}
	}
	for _, id := range dying.made {
		rec, _, err := call.Registry.Actors().Get(ctx, id)
		if err != nil {
			t.Fatal(err)
		}
		wantTimeout(rec, time.Now(), time.Now().Add(time.Hour))

		// A fork that becomes a sandbox has only the sandbox's timeout.
		if id == dying.made[0] {
			ends := time.Now().Add(24 * time.Hour)
			if err := call.Registry.Workspaces().Add(ctx, registry.Workspace{ID: id, UID: rec.UID, Ends: ends}, rec); err != nil {
				t.Fatal(err)
			}
			wantTimeout(rec, ends, ends)
		}
	}
}

// silentAfterTheFork is a registry that stops answering about a fork's targets once they exist.
type silentAfterTheFork struct{ dyingRouter }

func (s *silentAfterTheFork) MissingForkTargets(
	ctx context.Context, source actor.UID, want actor.ForkTargets,
) (actor.ForkTargets, actor.Origin, error) {
	rest, from, err := s.Registry.Forks().MissingForkTargets(ctx, source, want)
	if err == nil && rest.Empty() {
		s.made = want.Forks
		err = context.DeadlineExceeded
	}
	return rest, from, err
}

func TestAForkThatMayBeMadeIsNotRefused(t *testing.T) {
	silent := new(silentAfterTheFork)
	call := callTo(t, nil, func(cfg *router.Config) { cfg.Forks = silent })
	silent.Registry = call.Registry
	// On a slow machine, a short wait can end before the fork is seen. It may exist all the same, so each call has its own name.
	for wait := time.Second; silent.made == nil && wait < time.Minute; wait *= 2 {
		ctx := context.WithValue(t.Context(), waitKey{}, wait)
		name := actor.ID("copy-" + wait.String())
		err := call.createForks(ctx, call.ws, actor.ForkTargets{Forks: []actor.ID{name}})
		if silent.made != nil && actor.CodeOf(err) != actor.Unconfirmed {
			t.Errorf("the fork was made, and the call got %v", err)
		}
	}
	if silent.made == nil {
		t.Error("no fork was made")
	}
}

func TestASandboxsSnapshotsAreListedByItsLongID(t *testing.T) {
	call := callTo(t, nil)
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	id := actor.ID("i" + strings.Repeat("a", idLength-1))
	other, _, err := call.Registry.Actors().Get(ctx, call.ws.ID)
	must(t, err)
	rec, _, err := call.Registry.Actors().Create(ctx, id, other.Template)
	must(t, err)
	step, err := call.Registry.Forks().PlanFork(ctx, rec, actor.ForkTargets{Snapshot: "saved"}, nil)
	must(t, err)
	_, _, err = call.Registry.Steps().Apply(ctx, step)
	must(t, err)

	call.ChargeList = func(*http.Request) error { return nil }
	answer := httptest.NewRecorder()
	long := string(id) + "-" + strings.Repeat("a", secretLength)
	r := httptest.NewRequestWithContext(ctx, http.MethodGet, "/snapshots?sandboxID="+long, nil)
	must(t, call.listSnapshots(answer, r, token.Grant{Scope: token.ScopeAdmin}))
	if !strings.Contains(answer.Body.String(), "saved") {
		t.Errorf("the list is %s", answer.Body)
	}
}
