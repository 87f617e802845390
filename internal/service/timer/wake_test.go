package timer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/router"
)

// bringer is a router that counts the calls of BringBack, and fails them.
type bringer struct {
	Router
	calls *int
}

func (b bringer) BringBack(context.Context, actor.Record, actor.Absence) error {
	*b.calls++
	return errors.New("no room")
}

func TestTheTimerOfAnActorThatGaveWayFiresUntilItIsNoLongerNeeded(t *testing.T) {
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
	uid, err := reg.Templates().Begin(ctx, "t", self.Holder)
	check(err)
	check(reg.Templates().Commit(ctx, actor.Template{Name: "t", UID: uid}, nil))
	rec, _, err := reg.Actors().Create(ctx, "agent", "t")
	check(err)
	apply := func(s ownership.Step) {
		t.Helper()
		rec, _, err = reg.Steps().Apply(ctx, s)
		check(err)
	}

	calls := 0
	c := Config{Registry: reg, Router: bringer{calls: &calls}, bringingBack: make(chan struct{}, 1)}
	// fire fires the timer without waiting for its time.
	fire := func(when string, wantCalls, wantTimers int) {
		t.Helper()
		timers, err := reg.Timers().List(ctx, rec)
		check(err)
		check(reg.Timers().Postpone(ctx, registry.Due{ID: rec.ID, UID: rec.UID}, timers[0], time.Now().Add(-time.Minute)))
		due, err := reg.Timers().Due(ctx, sharesOf("a", []string{"a"}), time.Now(), 1)
		check(err)
		check(c.fire(ctx, due[0]))
		timers, err = reg.Timers().List(ctx, rec)
		check(err)
		if calls != wantCalls || len(timers) != wantTimers {
			t.Fatalf("%s, there have been %d tries, and the timers are %+v", when, calls, timers)
		}
	}

	apply(ownership.Activate(rec, self.Holder))
	hold := actor.Hold{CallsUntil: time.Now().Add(time.Hour).UnixMilli()}
	check(reg.HolderTimers().SetComeBackTimer(ctx, rec, time.Now(), hold))
	fire("before the release", 0, 1)
	rec.GaveWay = true
	apply(ownership.CommitAndRelease(rec, ownership.Checkpoint{Hold: hold}))
	fire("while the actor sleeps", 1, 1)
	apply(ownership.StayAsleep(rec))
	fire("after a pause", 1, 0)

	// A drain leaves the same timer, which outlasts the wake until the new node has saved the actor.
	apply(ownership.Activate(rec, self.Holder))
	check(reg.HolderTimers().SetComeBackTimer(ctx, rec, time.Now(), hold))
	apply(ownership.CommitAndRelease(rec, ownership.Checkpoint{Hold: hold}))
	fire("after a drain's release", 2, 1)
	apply(ownership.Activate(rec, self.Holder))
	fire("after the wake", 2, 1)
	apply(ownership.Commit(rec, ownership.Checkpoint{Busy: true}))
	fire("after the next checkpoint", 2, 0)
}

// waker is a router of an actor that sleeps. It calls meanwhile before it reads the record, and counts the wakes.
type waker struct {
	Router
	meanwhile func()
	wakes     *int
}

func (w waker) Do(ctx context.Context, req *router.Request, _ func(peer.Event) error) error {
	w.meanwhile()
	if req.BeforeWake != nil {
		if err := req.BeforeWake(ctx); err != nil {
			return err
		}
	}
	*w.wakes++
	return nil
}

func TestAWakeTimerThatIsReplacedAfterItsClaimWakesNothing(t *testing.T) {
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
	w := registry.Workspace{ID: "w", Template: "box", Background: true}
	check(reg.Workspaces().Create(ctx, &w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	_, rec, err := reg.Workspaces().Get(ctx, w.ID)
	check(err)

	later := time.Now().Add(time.Hour)
	for want, meanwhile := range []func(){func() { check(reg.HolderTimers().SetWakeTimer(ctx, rec, later)) }, func() {}} {
		check(reg.HolderTimers().SetWakeTimer(ctx, rec, time.Now().Add(-time.Minute)))
		due, err := reg.Timers().Due(ctx, sharesOf("a", []string{"a"}), time.Now(), 1)
		check(err)
		wakes := 0
		c := Config{Registry: reg, Router: waker{meanwhile: meanwhile, wakes: &wakes}, waking: make(chan struct{}, 1)}
		check(c.fire(ctx, due[0]))
		if wakes != want {
			t.Errorf("the actor was woken %d times, want %d", wakes, want)
		}
	}
}
