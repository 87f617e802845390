package e2b

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
)

// passedNode has just run a request of another router's.
type passedNode struct{ peer.Node }

func (passedNode) Serve(_ context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	if a.Ordered && a.Age > a.Slack && !a.MayBePassed {
		return actor.ErrPassed
	}
	return emit(peer.Event{Stage: peer.Begun, Status: http.StatusOK})
}

// lateConn is the connection of a call that came a second before its router read it.
type lateConn struct{}

func (lateConn) SetActor(actor.ID)           {}
func (lateConn) Await(context.Context) error { return nil }
func (lateConn) Arrival() mailbox.Arrival {
	return mailbox.Arrival{Latest: time.Now().Add(-time.Second)}
}
func (lateConn) Pass() {}

func TestACallThatWasPassedIsRefusedUnlessItOnlyReads(t *testing.T) {
	call := callTo(t, passedNode{})
	ctx := context.WithValue(t.Context(), waitKey{}, time.Hour)
	for _, c := range []struct {
		method, target string
		refused        bool
	}{
		{http.MethodPost, filesPath + "?path=/tmp/Stat", true},
		{http.MethodPost, "/filesystem.Filesystem/Remove", true},
		{http.MethodPost, "/process.Process/SendSignal", true},
		{http.MethodPost, "/filesystem.Filesystem/Stat", false},
		{http.MethodGet, filesPath + "?path=/tmp/plan", false},
	} {
		call.conn = lateConn{}
		_, err := call.ask(ctx, peer.Request{Method: c.method, Target: c.target, Header: http.Header{}}, nil)
		if actor.WasPassed(err) != c.refused || err != nil && !c.refused {
			t.Errorf("%s %s got the error %v", c.method, c.target, err)
		}
	}
}

func TestAPreviewsRequestMayBePassedOnlyIfItsMethodIsSafe(t *testing.T) {
	for _, entry := range []Entry{SharedHost, OwnHost, OtherAPI} {
		for method, safe := range map[string]bool{http.MethodGet: true, http.MethodPost: false, http.MethodDelete: false} {
			if got := entry.MayBePassed(peer.Request{Method: method, Target: "/List"}); got != (safe && entry != OtherAPI) {
				t.Errorf("at the entry %d, whether a %s may be passed is %t", entry, method, got)
			}
		}
	}
}
