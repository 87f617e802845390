package timer

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/router"
)

// kindsRouter answers every request, and notes its kind.
type kindsRouter struct {
	Router
	kinds *[]peer.Kind
}

func (r kindsRouter) Do(_ context.Context, req *router.Request, emit func(peer.Event) error) error {
	*r.kinds = append(*r.kinds, req.Kind)
	return emit(peer.Event{})
}

// By the wall clock, the timeout was an hour ago. That may come of an outage, or of any number of fast clocks.
func TestOneFastClockStopsNoSandboxsWork(t *testing.T) {
	for name, c := range map[string]struct {
		served time.Duration
		want   []peer.Kind
	}{
		"the service clock has an hour left": {0, []peer.Kind{peer.Call, peer.Resume}},
		"the service clock agrees":           {time.Hour, []peer.Kind{peer.Pause}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			past := time.Now().Add(-time.Hour)
			w := registry.Workspace{ID: "w", Template: "box", AutoPause: true, Ends: past, ServiceEnds: time.Hour}
			check(reg.Workspaces().Create(ctx, &w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
			_, rec, err := reg.Workspaces().Get(ctx, w.ID)
			check(err)
			check(reg.HolderTimers().SetWakeTimer(ctx, rec, past))
			job := actor.Timer{Name: "job", At: past, Do: actor.DoCall, Seq: 1}
			check(reg.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: []actor.Timer{job}}))

			check(reg.ServiceClock().Advance(ctx, func(registry.Clock) registry.Clock { return registry.Clock{Now: c.served} }))

			var kinds []peer.Kind
			node := Config{Registry: reg, Router: kindsRouter{kinds: &kinds}, Fired: func(actor.Timer) {}}
			node.waking = make(chan struct{}, 1)
			node.open = new(openCalls)
			node.answered = func(registry.Due) {}
			for range 3 {
				due, err := reg.Timers().Due(ctx, sharesOf("a", []string{"a"}), time.Now(), 1)
				check(err)
				check(node.fire(ctx, due[0]))
			}
			slices.Sort(kinds)
			if !slices.Equal(kinds, c.want) {
				t.Fatalf("the sandbox got %v, want %v", kinds, c.want)
			}
			timers, err := reg.Timers().List(ctx, rec)
			check(err)
			stillEnds := slices.ContainsFunc(timers, func(t actor.Timer) bool { return t.Do == actor.DoPause })
			if stillEnds != (c.served == 0) {
				t.Errorf("its timers are %+v", timers)
			}
		})
	}
}
