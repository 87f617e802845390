package registry

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func addWorkspace(ctx context.Context, r *Registry, w Workspace) Workspace {
	w.Template = "box"
	check(r.Workspaces().Create(ctx, &w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	return w
}

func endingAt(at time.Time) func(*Workspace) error {
	return func(w *Workspace) error {
		w.Ends = at
		return nil
	}
}

func TestAWorkspacesTimeoutIsPutOffOrFiresButNotBoth(t *testing.T) {
	r, ctx := start(t)
	for i := range 40 {
		w := addWorkspace(ctx, r, Workspace{ID: actor.ID(fmt.Sprint("w", i)), Ends: noon})
		d, timer := claim(t, r, noon.Add(time.Second))
		var fired, extended error
		var both sync.WaitGroup
		both.Go(func() { _, fired = r.Timers().DeleteActor(ctx, d, timer) })
		both.Go(func() {
			time.Sleep(time.Duration(i) * 50 * time.Microsecond)
			_, extended = r.Workspaces().Change(ctx, w, endingAt(noon.Add(time.Hour)))
		})
		both.Wait()
		_, _, found := r.Workspaces().Get(ctx, w.ID)
		if extended == nil {
			equal(t, "the old timer, and the workspace", []error{fired, found}, []error{ErrNotDue, nil})
		} else {
			equal(t, "the extension, the timer, and the workspace",
				[]any{actor.CodeOf(extended), fired, actor.CodeOf(found)}, []any{actor.NotFound, nil, actor.NotFound})
		}
	}
}

func TestAPausedWorkspaceHasNoTimerAndADeletedOneLeavesNothing(t *testing.T) {
	r, ctx := start(t)
	w := addWorkspace(ctx, r, Workspace{ID: "a-b-c", Ends: noon, Metadata: map[string]string{"user": "ann", "app": "shop"}})
	must(r.Workspaces().Change(ctx, w, func(w *Workspace) error {
		w.Paused = true
		return nil
	}))
	equal(t, "timers while it is paused", len(due(t, r, noon.Add(time.Hour))), 0)
	must(r.Actors().Delete(ctx, w.ID))
	equal(t, "keys left", len(first(r.Page(ctx, schema.Prefixed(schema.LabelPrefix), 100)))+len(first(r.Page(ctx,
		schema.Prefixed(schema.WorkspacePrefix), 100))), 0)
	equal(t, "adding it late", actor.CodeOf(r.Workspaces().Add(ctx, w, actor.Record{})), actor.NotFound)
}

func TestWorkspacesAreListedAsAFullScanWould(t *testing.T) {
	r, ctx := start(t)
	random := rand.New(rand.NewPCG(1, 2))
	all := make([]Workspace, 3*entriesPerPage)
	for i := range all {
		// In bursts, and with ties, which is the hard case for lastPage.
		ago := []time.Duration{0, time.Second, 1000 * time.Hour}[random.IntN(3)] * time.Duration(random.IntN(100))
		all[i] = Workspace{ID: actor.ID(fmt.Sprintf("%s%04d", []string{"", "acme-", "acme-web-", "acme2-"}[random.IntN(4)], i)),
			Started: noon.Add(-ago), Ends: noon, Metadata: map[string]string{"user": fmt.Sprint(i % 7), "app": fmt.Sprint(i % 2)}}
	}
	var adding sync.WaitGroup
	for batch := range slices.Chunk(all, 20) {
		adding.Go(func() {
			for _, w := range batch {
				addWorkspace(ctx, r, w)
			}
		})
	}
	adding.Wait()
	slices.SortFunc(all, func(a, b Workspace) int {
		return strings.Compare(schema.BigEndian(age(a.Started))+string(a.ID), schema.BigEndian(age(b.Started))+string(b.ID))
	})
	for _, q := range []WorkspaceQuery{{}, {Prefix: "acme"}, {Prefix: "acme-"}, {Prefix: "acme-w"}, {Since: noon.Add(-50 * time.Second)},
		{Metadata: map[string]string{"user": "3", "app": "1"}, Prefix: "acme-"}, {Metadata: map[string]string{"user": "nobody"}}} {
		var want []actor.ID
		for _, w := range all {
			if strings.HasPrefix(string(w.ID), q.Prefix) && q.matches(w) && !w.Started.Before(q.Since) {
				want = append(want, w.ID)
			}
		}
		for _, q.OldestFirst = range []bool{false, true} {
			var got []actor.ID
			for q.After = ""; ; {
				page, after, err := r.Workspaces().List(ctx, q, 230)
				check(err)
				for _, w := range page {
					got = append(got, w.ID)
				}
				q.After = after
				if after == "" {
					break
				}
			}
			equal(t, fmt.Sprintf("%+v", q), got, want)
			slices.Reverse(want)
		}
	}
}

func TestAWorkspaceOutlivesARebuild(t *testing.T) {
	r, ctx := start(t)
	w := addWorkspace(ctx, r, Workspace{ID: "a-b-c", Started: noon, Ends: noon, Metadata: map[string]string{"user": "ann", "app": "shop"}})
	found := first(rebuilt(ctx, t, r).Workspaces().List(ctx, WorkspaceQuery{Metadata: map[string]string{"user": "ann"}}, 10))
	w.Connects = max(found[0].Connects, 1)
	w.Clients, w.Skipped = []ClientRun{{}, {From: 1}}, []ClientGap{{Count: w.Connects}}
	equal(t, "what is listed", found, []Workspace{w})
}

func TestAPageThatEndsAmongOthersNamesNoneOfThem(t *testing.T) {
	r, ctx := start(t)
	// More than one call looks at, four to a microsecond. A prefix with no hyphen walks them all.
	var puts []*pb.RequestOp
	var want []actor.ID
	for i := range pagesPerCall*entriesPerPage/4 + 100 {
		started := noon.Add(-time.Duration(i) * time.Microsecond)
		for _, name := range []string{"a-secret", "b-secret", "y-secret", "z-secret"} {
			puts = append(puts, kv.Put(labelKey("")+schema.BigEndian(age(started))+fmt.Sprint(name, i), nil))
		}
		mine := Workspace{ID: actor.ID(fmt.Sprint("mine", i)), Started: started, Ends: noon}
		if i < 50 || i > pagesPerCall*entriesPerPage/4-50 {
			want = append(want, addWorkspace(ctx, r, mine).ID)
		}
	}
	for some := range slices.Chunk(puts, 120) {
		must(r.Run(ctx, some...))
	}
	q := WorkspaceQuery{Prefix: "mine"}
	for _, q.OldestFirst = range []bool{false, true} {
		var got []actor.ID
		for q.After = ""; ; {
			page, after, err := r.Workspaces().List(ctx, q, 1000)
			check(err)
			for _, w := range page {
				got = append(got, w.ID)
			}
			if text := must(hex.DecodeString(after)); bytes.Contains(text, []byte("secret")) {
				t.Errorf("the next token is %q", text)
			}
			q.After = after
			if after == "" {
				break
			}
		}
		equal(t, fmt.Sprintf("%+v", q), got, want)
		slices.Reverse(want)
	}
}

func TestAGuestsTimerWaitsForTheEndOfItsWorkspacesPause(t *testing.T) {
	later := time.Now().Add(time.Hour)
	for name, paused := range map[string]Workspace{"by its user": {Paused: true, Ends: later}, "by its timeout": {AutoPause: true}} {
		t.Run(name, func(t *testing.T) {
			r, ctx := start(t)
			paused.ID = "w"
			w := addWorkspace(ctx, r, paused)
			_, rec, err := r.Workspaces().Get(ctx, w.ID)
			check(err)
			check(r.Timers().Cancel(ctx, rec, timeoutTimer))
			set := actor.Timer{Name: "job", At: time.Now().Add(-time.Hour), Do: actor.DoCall, Seq: 1}
			check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: []actor.Timer{set}}))

			d, timer := claim(t, r, time.Now())
			equal(t, "suspended during the pause", must(r.Timers().SuspendIfPaused(ctx, d, timer)), true)
			equal(t, "timers that are due during the pause", len(due(t, r, later.AddDate(1, 0, 0))), 0)

			must(r.Workspaces().Change(ctx, w, func(w *Workspace) error {
				w.Paused = false
				w.Ends = later
				return nil
			}))
			d, timer = claim(t, r, time.Now())
			equal(t, "the timer that is due afterwards", timer.Name, "job")
			equal(t, "suspended afterwards", must(r.Timers().SuspendIfPaused(ctx, d, timer)), false)
		})
	}
}
