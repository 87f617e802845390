package registry

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func TestARetentionCountsFromThePauseAndEndsWithIt(t *testing.T) {
	r, ctx := start(t)
	ends := time.Now().Add(-2 * time.Hour)
	add := func(id actor.ID) Workspace {
		return addWorkspace(ctx, r, Workspace{ID: id, AutoPause: true, Ends: ends, ServiceEnds: time.Minute, Retention: time.Hour})
	}
	claimRetention := func() (Due, actor.Timer) {
		d, timer := claim(t, r, time.Now())
		equal(t, "the timer", []any{timer.Do, timer.At.Sub(ends), timer.NotBefore}, []any{actor.DoDelete, time.Hour, time.Hour + time.Minute})
		return d, timer
	}
	w := add("resumed")
	d, timer := claimRetention()
	must(r.Workspaces().Change(ctx, w, func(w *Workspace) error {
		w.SetTimeout(Moment{Wall: time.Now()}, time.Hour)
		return nil
	}))
	_, err := r.Timers().DeleteActor(ctx, d, timer)
	equal(t, "the outcome of a deletion that a resume has overtaken", err, ErrNotDue)

	w = add("left")
	d, timer = claimRetention()
	must(r.Timers().DeleteActor(ctx, d, timer))
	_, _, err = r.Workspaces().Get(ctx, w.ID)
	equal(t, "the code for one that was left", actor.CodeOf(err), actor.NotFound)
}

// One router has taken the sandbox for paused, and restarted its retention. Another, whose clock is far behind, then finds it running.
func TestAConnectAtASlowClockEndsARetention(t *testing.T) {
	w := Workspace{AutoPause: true, Ends: noon, Retention: time.Hour, RetainedFrom: Moment{Wall: noon}}
	w.ExtendTimeout(Moment{Wall: noon.Add(-3 * time.Hour)}, 2*time.Hour)
	at, _ := w.Expires()
	equal(t, "when it expires, by the service clock", at.Service, w.ServiceEnds+w.Retention)
}

func TestARetentionOutlivesARebuildUnlessAResumeMayBeLost(t *testing.T) {
	w := Workspace{ID: "w", Paused: true, Retention: time.Hour, RetainedFrom: Moment{Wall: noon}}
	for name, rules := range map[string]rebuildRules{"a rebuild": {}, "a restore": {backup: noon}, "a loss": {mayLackChanges: true}} {
		rebuild := func(key string, value, into any) {
			check(json.Unmarshal(must(rules.apply(kv.Change{Key: key, Value: kv.EncodeJSON(value)})).GetRequestPut().Value, into))
		}
		var after Workspace
		var timers timerSet
		rebuild(schema.WorkspaceKey(w.ID), w, &after)
		rebuild(schema.TimersKey(w.UID), timerSet{Timers: []actor.Timer{w.retention()}}, &timers)
		_, expires := after.Expires()
		want := !rules.mayLackChanges
		equal(t, "whether it expires after "+name, []bool{expires, timers.Timers[0].Do == actor.DoDelete}, []bool{want, want})
	}
}
