package timer

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

func TestOneNodeThatCountsTooFastOrTooSlowlyCannotHurryTheClock(t *testing.T) {
	const elapsed = time.Hour
	for _, test := range []struct {
		name  string
		rates []float64 // of each node's monotonic clock. Zero is a node that is dead, and still has its lease.
		want  time.Duration
	}{
		{"one node", []float64{1}, elapsed},
		{"three right nodes", []float64{1, 1, 1}, elapsed},
		{"a fast node of two", []float64{4, 1}, elapsed},
		{"a fast node of three", []float64{1, 4, 1}, elapsed},
		{"a slow node of three", []float64{1, 0.25, 1}, elapsed},
		{"a dead node of three", []float64{0, 1, 1}, elapsed},
		{"a fast node beside two dead ones", []float64{4, 0, 0}, 0},
	} {
		var clock registry.Clock
		nodes := []counter{{self: "a"}, {self: "b"}, {self: "c"}}
		for range elapsed / countEvery {
			for i, rate := range test.rates {
				if rate == 0 {
					continue
				}
				nodes[i].count += time.Duration(rate * float64(countEvery))
				clock = nodes[i].advance(clock, len(test.rates) == 1)
			}
		}
		if (clock.Now - test.want).Abs() > maxLead {
			t.Errorf("%s: the clock shows %v, want %v", test.name, clock.Now, test.want)
		}
	}
}

// forgetful is a router for timers that only delete.
type forgetful struct{ Router }

func (forgetful) Forget(context.Context, actor.Record) {}

// A node whose wall clock is an hour fast finds the deadline an hour ago. So does any node, if the one that set it was an hour slow.
func TestAWrongWallClockDeletesNoWorkspaceEarly(t *testing.T) {
	const timeout = 3 * time.Second
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	self := actor.Node{Holder: actor.Holder{Node: "a", Boot: 1}}
	_, err := reg.Nodes().Join(ctx, self, time.Hour)
	check(err)
	uid, err := reg.Templates().Begin(ctx, "box", self.Holder)
	check(err)
	check(reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid}, nil))

	created := time.Now()
	w := registry.Workspace{ID: "w", Template: "box"}
	w.SetTimeout(registry.Moment{Wall: created.Add(-time.Hour)}, timeout)
	check(reg.Workspaces().Create(ctx, &w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))

	running, stop := context.WithCancel(ctx)
	Run(running, Config{Registry: reg, Router: forgetful{}, Self: "a", Nodes: func() []string { return []string{"a"} },
		Serving: func() bool { return true }, Fired: func(actor.Timer) { stop() }, Log: slog.New(slog.DiscardHandler)})
	if lived := time.Since(created); lived < timeout {
		t.Errorf("the workspace was deleted after %v, with a timeout of %v", lived, timeout)
	}
	if _, _, err := reg.Workspaces().Get(ctx, w.ID); actor.CodeOf(err) != actor.NotFound {
		t.Errorf("the workspace was not deleted: %v", err)
	}
}
