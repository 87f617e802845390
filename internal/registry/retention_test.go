package registry

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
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

func TestARetentionSparesASandboxThatTorporsOwnAPIUses(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	ends := time.Now().Add(-5 * time.Hour).Truncate(time.Second)
	w := addWorkspace(ctx, r, Workspace{ID: "used", AutoPause: true, Ends: ends, ServiceEnds: time.Minute, Retention: time.Hour})
	fire := func(at time.Time) (Moment, error) {
		d, timer := claim(t, r, at)
		_, err := r.Timers().DeleteActor(ctx, d, timer)
		now, _, _ := r.Workspaces().Get(ctx, w.ID)
		expires, _ := now.Expires()
		return expires, err
	}
	saveAt := func(rec actor.Record, used time.Time) {
		rec.Usage.LastUse = used.Unix()
		head := actor.Head{Epoch: rec.Epoch, Root: rootAt(rec.UID, rec.Fence, 0)}
		first(r.Steps().Apply(ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: head, Seq: rec.Seq})))
	}
	wake := func() actor.Record {
		return first(r.Steps().Apply(ctx, ownership.Activate(first(r.Actors().Get(ctx, w.ID)), ann)))
	}

	saveAt(wake(), ends.Add(30*time.Minute))
	expires, err := fire(time.Now())
	equal(t, "the outcome after a use", []any{err, expires.Wall.Sub(ends), expires.Service},
		[]any{ErrNotDue, 90 * time.Minute, 91 * time.Minute})

	rec, woken := wake(), time.Now()
	expires, err = fire(time.Now().Add(2 * time.Hour))
	equal(t, "the outcome while it is awake", []any{err, expires.Wall.Before(woken.Add(time.Hour))}, []any{ErrNotDue, false})

	saveAt(rec, woken)
	_, err = fire(time.Now().Add(4 * time.Hour))
	equal(t, "the outcome after a retention with no use", err, nil)
}
