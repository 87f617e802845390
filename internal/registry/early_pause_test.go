package registry

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// pauseEarly fires a workspace's timers as a node does if two nodes' clocks are past the timeout. By our clock, an hour is then left.
func pauseEarly(ctx context.Context, t *testing.T, r *Registry) Workspace {
	past := time.Now().Add(-time.Hour)
	w := addWorkspace(ctx, r, Workspace{ID: "w", AutoPause: true, Ends: past})
	_, rec, err := r.Workspaces().Get(ctx, w.ID)
	check(err)
	d, timeout := claim(t, r, time.Now())
	check(r.Timers().Fired(ctx, d, timeout))

	check(r.HolderTimers().SetWakeTimer(ctx, rec, past))
	d, wake := claim(t, r, time.Now())
	check(r.Timers().Postpone(ctx, d, wake, past.AddDate(100, 0, 0)))

	job := actor.Timer{Name: "job", At: past, Do: actor.DoCall, Seq: 1}
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: []actor.Timer{job}}))
	d, job = claim(t, r, time.Now())
	equal(t, "suspended", must(r.Timers().SuspendIfPaused(ctx, d, job)), true)

	// A test cannot set the clock back, so it moves the end instead, and leaves the timers alone.
	w.Ends = time.Now().Add(time.Hour)
	must(r.Write(ctx, schema.DeletionKey(w.ID), &pb.TxnRequest{Success: kv.Do(kv.Put(schema.WorkspaceKey(w.ID), kv.EncodeJSON(w)))}))
	return w
}

// dueBy returns the sorted names of a workspace's timers that are due by a time.
func dueBy(ctx context.Context, r *Registry, w Workspace, by time.Time) (names []string) {
	for _, timer := range must(r.Timers().List(ctx, actor.Record{UID: w.UID})) {
		if !dueTime(timer).After(by) {
			names = append(names, timer.Name)
		}
	}
	slices.Sort(names)
	return names
}

func TestAConnectEndsThePauseOfAFastClock(t *testing.T) {
	r, ctx := start(t)
	w := pauseEarly(ctx, t, r)
	must(r.Workspaces().Change(ctx, w, func(w *Workspace) error {
		w.ExtendTimeout(Moment{Wall: time.Now()}, 0) // More is left already, so the timeout stays as it is.
		w.Connects++
		return nil
	}))
	equal(t, "the timers that are due now", dueBy(ctx, r, w, time.Now().Add(time.Minute)), []string{"job", wakeTimer})
	equal(t, "the timers that are due by the end", dueBy(ctx, r, w, w.Ends), []string{"job", timeoutTimer, wakeTimer})
}
