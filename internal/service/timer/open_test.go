package timer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// scripted is a router whose guest is a function. That calls begin to begin its answer, and returns to end it.
type scripted struct {
	Router
	guest func(call context.Context, begin func())
}

func (s scripted) Do(ctx context.Context, _ *router.Request, emit func(peer.Event) error) (err error) {
	s.guest(ctx, func() { err = emit(peer.Event{Stage: peer.Begun}) })
	return err
}

// oneActor returns the Config of a node with one actor. dueTimer gives that actor a timer, and returns it as due.
func oneActor(t *testing.T, guest func(call context.Context, begin func())) (c Config, dueTimer func() registry.Due) {
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	self := actor.Node{Holder: actor.Holder{Node: "a", Boot: 1}}
	_, err := reg.Nodes().Join(ctx, self, time.Hour)
	storetest.Must(t, err)
	uid, err := reg.Templates().Begin(ctx, "t", self.Holder)
	storetest.Must(t, err)
	storetest.Must(t, reg.Templates().Commit(ctx, actor.Template{Name: "t", UID: uid}, nil))
	rec, _, err := reg.Actors().Create(ctx, "job", "t")
	storetest.Must(t, err)
	rec, _, err = reg.Steps().Apply(ctx, ownership.Activate(rec, self.Holder))
	storetest.Must(t, err)

	var seq actor.Seq
	c = Config{Registry: reg, Router: scripted{guest: guest}, Fired: func(actor.Timer) {}, open: new(openCalls)}
	c.answered = func(registry.Due) {}
	return c, func() registry.Due {
		t.Helper()
		seq++
		timers := []actor.Timer{{Name: "n", At: time.Now().Add(-time.Hour), Do: actor.DoCall, Seq: seq}}
		storetest.Must(t, reg.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: timers}))
		due, err := reg.Timers().Due(ctx, sharesOf("a", []string{"a"}), time.Now().Add(time.Hour), 1)
		if err != nil || len(due) != 1 {
			t.Fatalf("the timers that are due are %v (%v)", due, err)
		}
		return due[0]
	}
}

func TestATimersAnswerMayBeginAfterItsClaim(t *testing.T) {
	t.Parallel()
	c, dueTimer := oneActor(t, func(call context.Context, begin func()) {
		select {
		case <-call.Done():
			t.Error("the call was hung up on, so a long answer would be cut")
		case <-time.After(claimFor + time.Second):
			begin()
		}
	})
	_ = c.fire(t.Context(), dueTimer()) // A slow registry may fail to record it.
}

// The guest sets its timer again and again, and ends no answer until it is told to.
func TestAGuestCannotPileUpOpenCallsOfItsTimers(t *testing.T) {
	t.Parallel()
	var firing sync.WaitGroup
	defer firing.Wait()
	answering, endAnswers := context.WithCancel(t.Context())
	defer endAnswers()
	begun := make(chan struct{}, 1)
	c, dueTimer := oneActor(t, func(_ context.Context, begin func()) {
		begin()
		begun <- struct{}{}
		<-answering.Done()
	})
	isCalled := func() bool {
		for {
			due := dueTimer()
			ended := make(chan error, 1)
			firing.Go(func() { ended <- c.fire(t.Context(), due) })
			select {
			case <-begun:
				return true
			case err := <-ended:
				if len(begun) > 0 {
					return true
				}
				if !errors.Is(err, registry.ErrNotDue) { // That comes if the record of the call before was late.
					storetest.Must(t, err)
					return false
				}
			}
		}
	}
	for open := range maxOpenCalls {
		if !isCalled() {
			t.Fatalf("a timer was put off with only %d calls open", open)
		}
	}
	if isCalled() {
		t.Fatalf("a guest got more than %d calls at once", maxOpenCalls)
	}
	endAnswers()
	firing.Wait()
	if !isCalled() {
		t.Error("a guest that has ended its answers gets no more calls")
	}
}

// The node has a share of the timers for only two looks in ten seconds, so a look for each timer would take over five minutes.
func TestTimersThatAreDueTogetherNeedOnlyOneLook(t *testing.T) {
	t.Parallel()
	const timers = 64
	c, dueTimer := oneActor(t, func(_ context.Context, begin func()) { begin() })
	for range timers {
		dueTimer()
	}
	running, stop := context.WithTimeout(t.Context(), 3*time.Minute)
	defer stop()
	began := time.Now()
	c.Nodes = func() []string {
		if time.Since(began)%(10*time.Second) > 2*pollEvery {
			return []string{"another"}
		}
		return []string{"a"}
	}
	var fired atomic.Int64
	c.Fired = func(actor.Timer) {
		if fired.Add(1) == timers {
			stop()
		}
	}
	c.Self = "a"
	c.Serving = func() bool { return true }
	c.Log = slog.New(slog.DiscardHandler)
	Run(running, c)
	if fired.Load() < timers {
		t.Errorf("%d of %d timers have fired", fired.Load(), timers)
	}
}
