package timer

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// slowGuests is a router at which only the actor "quick" answers. The other calls last until ended is closed.
type slowGuests struct {
	Router
	called *atomic.Int64
	ended  <-chan struct{}
}

func (s slowGuests) Do(_ context.Context, req *router.Request, emit func(peer.Event) error) error {
	if req.ID == "quick" {
		return emit(peer.Event{Stage: peer.Begun})
	}
	s.called.Add(1)
	<-s.ended
	return context.Canceled
}

func TestGuestsThatAreSlowToAnswerTheirTimersDelayNoOther(t *testing.T) {
	if !firesBesideACrowd(t, false, 3*time.Minute) {
		t.Errorf("a timer did not fire while %d guests were answering theirs", maxFiring)
	}
}

func TestTimersThatWaitForWorkersDelayNoneThatNeedsNoWorker(t *testing.T) {
	const patience = 4 * time.Second
	var late error
	if !firesBesideACrowd(t, true, patience) {
		late = fmt.Errorf("an awake actor's timer did not fire in %v", patience)
	}
	knownbug.Expect(t, "KB-57", late)
}

// firesBesideACrowd reports whether an awake actor's timer fires in time, while the calls of maxFiring other timers do not end.
func firesBesideACrowd(t *testing.T, crowdSleeps bool, patience time.Duration) bool {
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
	withADueTimer := func(id actor.ID, sleeps bool) error {
		rec, _, err := reg.Actors().Create(ctx, id, "t")
		if err == nil {
			rec, _, err = reg.Steps().Apply(ctx, ownership.Activate(rec, self.Holder))
		}
		if err != nil {
			return err
		}
		change := actor.TimerChange{Set: []actor.Timer{{Name: "n", At: time.Now(), Do: actor.DoCall, Seq: 1}}}
		err = reg.HolderTimers().AddGuestTimers(ctx, rec, change)
		if err == nil && sleeps {
			_, _, err = reg.Steps().Apply(ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: rec.Head, Seq: rec.Seq}))
		}
		return err
	}
	var creating errgroup.Group
	creating.SetLimit(32)
	for i := range maxFiring {
		creating.Go(func() error { return withADueTimer(actor.ID(fmt.Sprint("slow-", i)), crowdSleeps) })
	}
	check(creating.Wait())

	running, stop := context.WithTimeout(ctx, patience)
	defer stop()
	guests := slowGuests{called: new(atomic.Int64), ended: running.Done()}
	creating.Go(func() error {
		for guests.called.Load() < maxFiring && running.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		return withADueTimer("quick", false)
	})
	Run(running, Config{Registry: reg, Router: guests, Self: "a", Nodes: func() []string { return []string{"a"} },
		Serving: func() bool { return true }, Fired: func(actor.Timer) { stop() }, Log: slog.New(slog.DiscardHandler)})
	check(creating.Wait())
	t.Logf("%d of the crowd's calls were made", guests.called.Load())
	return running.Err() != context.DeadlineExceeded
}

// longAnswer is a router at which each answer begins at once. It calls during, and then ends the answer.
type longAnswer struct {
	Router
	during func(ctx context.Context)
}

func (a longAnswer) Do(ctx context.Context, _ *router.Request, emit func(peer.Event) error) error {
	err := emit(peer.Event{Stage: peer.Begun})
	a.during(ctx)
	return err
}

func TestATimersAnswerMayOutlastItsClaim(t *testing.T) {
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
	rec, _, err := reg.Actors().Create(ctx, "job", "t")
	check(err)
	rec, _, err = reg.Steps().Apply(ctx, ownership.Activate(rec, self.Holder))
	check(err)
	change := actor.TimerChange{Set: []actor.Timer{{Name: "n", At: time.Now(), Do: actor.DoCall, Seq: 1}}}
	check(reg.HolderTimers().AddGuestTimers(ctx, rec, change))

	running, stop := context.WithCancel(ctx)
	defer stop()
	guest := longAnswer{during: func(call context.Context) {
		defer stop()
		select {
		case <-call.Done():
			if running.Err() == nil {
				t.Error("the call was hung up on in the middle of its answer")
			}
		case <-time.After(claimFor + time.Second):
		}
	}}
	Run(running, Config{Registry: reg, Router: guest, Self: "a", Nodes: func() []string { return []string{"a"} },
		Serving: func() bool { return true }, Fired: func(actor.Timer) {}, Log: slog.New(slog.DiscardHandler)})
}
