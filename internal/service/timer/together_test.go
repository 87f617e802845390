package timer

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// savesAtTheEnd is a router whose guest is saved only when a call is refused, which is the one for the timer of seq 4.
type savesAtTheEnd struct {
	Router
	delivered *[]string
	saved     context.Context
	save      func()
}

func (r savesAtTheEnd) Do(_ context.Context, req *router.Request, emit func(peer.Event) error) error {
	seq := req.Header.Get(peer.HeaderTimerSeq)
	if seq == "4" {
		r.save()
		return actor.Errorf(actor.NotDelivered, "the actor was busy")
	}
	*r.delivered = append(*r.delivered, seq)
	req.OnDelivery()
	<-r.saved.Done()
	return emit(peer.Event{Stage: peer.Begun})
}

func TestTimersThatAreDueTogetherAwaitNoSaveButTheLast(t *testing.T) {
	t.Parallel()
	c, dueTimer := oneActor(t, nil)
	for range 4 {
		dueTimer()
	}
	due := dueTimer()
	saved, save := context.WithTimeout(t.Context(), 2*claimFor)
	defer save()
	var delivered []string
	c.Router = savesAtTheEnd{delivered: &delivered, saved: saved, save: save}
	fired := make(chan actor.Timer, 5)
	c.Fired = func(t actor.Timer) { fired <- t }
	_ = c.fire(t.Context(), due) // A slow registry may fail to record it.

	if !slices.Equal(delivered, []string{"1", "2", "3"}) || len(fired) != 3 {
		t.Errorf("the calls %v were delivered before the save, and %d were answered", delivered, len(fired))
	}
	left, err := c.Registry.Timers().List(t.Context(), actor.Record{UID: due.UID})
	left = slices.DeleteFunc(left, func(t actor.Timer) bool { return t.Seq < 4 || t.Failed > 0 })
	if len(left) != 2 || err != nil {
		t.Errorf("of the two timers that had no call, these are still due: %v (%v)", left, err)
	}
}

// answersLate is a router whose guest takes each call at once, and answers none until answer is closed.
type answersLate struct {
	Router
	delivered chan string
	answer    <-chan struct{}
}

func (r answersLate) Do(_ context.Context, req *router.Request, emit func(peer.Event) error) error {
	req.OnDelivery()
	r.delivered <- req.Header.Get(peer.HeaderTimer)
	<-r.answer
	return emit(peer.Event{Stage: peer.Begun})
}

func TestASlowCallHoldsUpNoLaterTimer(t *testing.T) {
	t.Parallel()
	c, dueTimer := oneActor(t, nil)
	var firing sync.WaitGroup
	defer firing.Wait()
	slow, answer := context.WithTimeout(t.Context(), time.Minute)
	defer answer()
	guest := answersLate{delivered: make(chan string, 2), answer: slow.Done()}
	c.Router = guest
	due := dueTimer()
	timers := c.Registry.Timers()
	later := actor.Timer{Name: "later", At: time.Now().Add(claimFor / 2), Do: actor.DoPause}
	storetest.Must(t, timers.Set(t.Context(), actor.Record{ID: due.ID, UID: due.UID}, later))
	firing.Go(func() { _ = c.fire(t.Context(), due) })
	<-guest.delivered

	then := later.At.Add(time.Second)
	var next []registry.Due
	for len(next) == 0 {
		storetest.Must(t, wait.Sleep(slow, 10*time.Millisecond))
		next, _ = timers.Due(t.Context(), sharesOf("a", []string{"a"}), then, 1)
	}
	if claimed, err := timers.Claim(t.Context(), next[0], then, then.Add(claimFor)); err != nil || claimed.Name != later.Name {
		t.Errorf("the next timer to fire is %q (%v)", claimed.Name, err)
	}
}
