package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// amongStandIns returns a member with no log, whose calls to the other two go to handlers.
func amongStandIns(t *testing.T, leader, follower http.Handler) *Member {
	cfg := Config{Name: "self", Peers: map[string]string{"self": "127.0.0.1:1"}, Log: slog.New(slog.DiscardHandler)}
	g := &group{cfg: cfg, state: must(openState(t.TempDir()))}
	t.Cleanup(g.state.close)
	for name, h := range map[string]http.Handler{"leader": leader, "follower": follower} {
		s := httptest.NewTLSServer(h)
		t.Cleanup(s.Close)
		cfg.Peers[name] = s.Listener.Addr().String()
		g.client = s.Client()
	}
	return &Member{cfg: cfg, group: g, heldDir: t.TempDir()}
}

// answering returns a handler that fails so many calls, and answers the rest.
func answering[Out any](misses int64, out Out) http.Handler {
	var calls atomic.Int64
	return handle(func(context.Context, any) (Out, error) {
		if calls.Add(1) <= misses {
			return out, errors.New("the call is lost")
		}
		return out, nil
	})
}

// Raft would end the process if the member started.
func TestAMemberDoesNotStartUntilTheLeaderHasSaidWhatItHad(t *testing.T) {
	serving := func(name string, acknowledged http.Handler) http.Handler {
		mux := http.NewServeMux()
		mux.Handle(logPath, answering(0, logState{Name: name, Running: true, Serving: true}))
		mux.Handle(acknowledgedPath, acknowledged)
		return mux
	}
	m := amongStandIns(t,
		serving("leader", answering(1, acknowledgement{Leads: true, Index: 14})),
		serving("follower", answering(0, acknowledgement{})))
	checkLogs := func(heard ...string) error {
		return m.checkLogs(t.Context(), &evidence{opened: time.Now().Add(-time.Hour)}, replies{heard: heard})
	}
	if checkLogs("follower") == nil {
		t.Error("it may start, though the leader did not answer as a witness")
	}
	if checkLogs("leader", "follower") == nil {
		t.Error("it may start, though the leader has missed the question")
	}
	if err := checkLogs("leader", "follower"); err != nil || must(m.group.state.get(staleKey)) == 0 {
		t.Errorf("the leader has answered, and it does not join afresh: %v", err)
	}
}

// The member that answers at once is the one with the old disk.
func TestAMemberThatJoinsAfreshWaitsToHearOfTheSettledAbsences(t *testing.T) {
	g := amongStandIns(t, answering(1, []string{"settled"}), answering(0, []string{})).group
	check(g.learnSettled(t.Context()))
	if !g.state.has(comparedBucket, "settled") {
		t.Error("one call was lost, so an old disk could bring that absence back")
	}
}
