package e2b

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// racingBox is a sandbox with a node that only reboots it.
type racingBox struct {
	peer.Node
	*agentCall
	t *testing.T
	// meanwhile, if set, runs while the next reboot is on its way to the node.
	meanwhile func()
}

func newRacingBox(t *testing.T, tweaks ...func(*router.Config)) *racingBox {
	b := &racingBox{t: t}
	b.agentCall = callTo(t, b, tweaks...)
	keys, err := trust.New(trust.NewSecret())
	must(t, err)
	b.Tokens = token.New(keys, b.Registry.Tokens())
	return b
}

func (b *racingBox) Serve(_ context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	if meanwhile := b.meanwhile; meanwhile != nil {
		b.meanwhile = nil
		meanwhile()
	}
	_, rec := b.state()
	if rec.Fence != a.Record.Fence {
		return &peer.TurnedBack{Reason: peer.Stale}
	}
	rec.Fence++
	rec.Rollbacks++
	rec.LastReboot = a.Reboot.Key
	rec, _, err := b.Registry.Steps().Apply(b.ctx(), ownership.Step{Record: rec})
	must(b.t, err)
	return emit(peer.Checkpointed(rec))
}

func (b *racingBox) ctx() context.Context {
	return context.WithValue(b.t.Context(), waitKey{}, time.Hour)
}

func (b *racingBox) state() (registry.Workspace, actor.Record) {
	ws, rec, err := b.load(b.ctx(), b.ws.ID)
	must(b.t, err)
	return ws, rec
}

func (b *racingBox) post(handler func(http.ResponseWriter, *http.Request, token.Grant) error, body string) {
	b.t.Helper()
	r := httptest.NewRequestWithContext(b.ctx(), http.MethodPost, "/", strings.NewReader(body))
	r.SetPathValue("id", string(b.ws.ID))
	must(b.t, handler(httptest.NewRecorder(), r, token.Grant{Scope: token.ScopeAdmin}))
}

func TestAPausesRebootNeverFollowsTheEndOfThatPause(t *testing.T) {
	for name, endPause := range map[string]func(*racingBox){
		"connect": func(b *racingBox) { b.post(b.connect, "{}") },
		"autoResume": func(b *racingBox) {
			ws, _ := b.state()
			ws.AutoResume = true
			_, err := b.ensureRunning(b.ctx(), ws)
			must(b.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRacingBox(t)
			b.meanwhile = func() {
				endPause(b)
				if ws, rec := b.state(); rec.Rollbacks != 1 || ws.Told != 1 || ws.IsPaused() {
					t.Errorf("the pause ended after %d reboots, of which %d count as told", rec.Rollbacks, ws.Told)
				}
			}
			b.post(b.pause, `{"memory":false}`)
			if ws, rec := b.state(); rec.Rollbacks != 1 || client(ws.Connects).told(ws) != 1 {
				t.Errorf("there were %d reboots, and the workspace is %+v", rec.Rollbacks, ws)
			}
		})
	}
}

func TestAStalledPauseDoesNotRebootAfterALaterOne(t *testing.T) {
	b := newRacingBox(t)
	b.post(b.pause, `{"memory":false}`)
	stale, _ := b.state()
	b.post(b.connect, "{}")
	b.post(b.pause, `{"memory":false}`)
	b.post(b.connect, "{}")
	must(t, b.reboot(b.ctx(), stale))
	if _, rec := b.state(); rec.Rollbacks != 2 {
		t.Errorf("two pauses made %d reboots", rec.Rollbacks)
	}
}

func TestAClientIsToldOfARebootThatFollowsItsConnect(t *testing.T) {
	b := newRacingBox(t)
	b.post(b.pause, "{}")
	b.meanwhile = func() { b.post(b.connect, "{}") }
	b.post(b.connect, `{"memory":false}`)
	if ws, rec := b.state(); client(1).told(ws) == rec.Rollbacks {
		t.Errorf("the reboot is hidden from the client that was running: %+v", ws)
	}
}

// lateSave is a registry that calls afterwards once a pause has rewritten the actor's record.
type lateSave struct {
	router.Registry
	afterwards func(actor.Record)
}

func (l lateSave) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	rec, entries, err := l.Registry.Apply(ctx, s)
	if err == nil {
		l.afterwards(rec)
	}
	return rec, entries, err
}

func TestAPauseThatAConnectOvertakesLeavesNoWorkWaiting(t *testing.T) {
	for name, connects := range map[string]bool{"overtaken": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			var b *racingBox
			later := time.Now().Add(time.Hour)
			release := func(rec actor.Record) {
				if connects {
					b.post(b.connect, "{}")
				}
				must(t, b.Registry.HolderTimers().SetWakeTimer(b.ctx(), rec, later)) // A node does this for a guest that has work left.
			}
			b = newRacingBox(t, func(cfg *router.Config) { cfg.Registry = lateSave{cfg.Registry, release} })
			b.post(b.pause, "{}")
			_, rec := b.state()
			timers, err := b.Registry.Timers().List(b.ctx(), rec)
			must(t, err)
			wakesSooner := func(timer actor.Timer) bool { return timer.Do == actor.DoWake && timer.At.Before(later) }
			if slices.ContainsFunc(timers, wakesSooner) != connects {
				t.Errorf("the timers are %+v", timers)
			}
		})
	}
}
