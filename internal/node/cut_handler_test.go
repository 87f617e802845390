package node

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// guestAtWork has a cut handler that never ends.
type guestAtWork struct {
	Instance
	AnswerKeeper
}

func (guestAtWork) HandlerAtWork(_, _ time.Duration) (bool, error) { return true, nil }

func TestAGuestWithACutHandlerSharesItsWorker(t *testing.T) {
	a := &localActor{instance: guestAtWork{}, inc: &incarnation{ctx: t.Context()}}
	wokeAt := time.Now().Add(-2 * time.Second)
	if !a.awaitsCutHandler() {
		t.Fatal("the request does not wait for the handler")
	}
	f := lifecycle.Facts{
		Now: wokeAt.Add(2 * time.Second), WokeAt: wokeAt, RefusedAt: a.refusedAt,
		HasInstance: true, Unused: true, MustShareWorker: true,
		Head: &lifecycle.Request{}, Inc: &lifecycle.Incarnation{},
	}
	if !f.ShouldFreeze() {
		t.Error("2 s after its wake, the guest keeps a worker that others wait for")
	}
}
