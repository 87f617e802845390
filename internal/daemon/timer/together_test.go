package timer

import (
	"context"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/router"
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
