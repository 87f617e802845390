package router

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// failingNode ends every attempt with err, and sends no event.
type failingNode struct {
	peer.Node
	err error
}

func (n failingNode) Serve(context.Context, *peer.Attempt, func(peer.Event) error) error {
	return n.err
}

// A node may carry out a pause, a resume or a move though the router hears nothing of that. Only one that was never sent is not delivered.
func TestAPauseOrResumeThatMayHaveReachedItsNodeIsUnconfirmed(t *testing.T) {
	holder := actor.Node{Holder: actor.Holder{Node: "holder", Boot: 1}}
	other := actor.Node{Holder: actor.Holder{Node: "other", Boot: 2}}
	held := ownership.Activate(actor.Record{ID: "a"}, holder.Holder).Record
	requests := map[string]Request{"pause": *pause("a"), "resume": *resume("a", ""), "move": *resume("a", "other")}

	for _, c := range []struct {
		fault  string
		events []peer.Event // The node falls silent after these, unless err is set.
		err    error
		want   actor.Code
	}{
		{fault: "silence", want: actor.Unconfirmed},
		{fault: "silence in the mailbox", events: []peer.Event{{Stage: peer.Queued}}, want: actor.Unconfirmed},
		{fault: "a broken connection", err: errors.New("connection reset"), want: actor.Unconfirmed},
		{fault: "no connection", err: peer.ErrUnsent, want: actor.NotDelivered},
	} {
		for kind, req := range requests {
			t.Run(fmt.Sprint(kind, " and ", c.fault), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var n peer.Node = silentNode{events: c.events, until: t.Context().Done()}
					if c.err != nil {
						n = failingNode{err: c.err}
					}
					r := New(Config{Self: other.Holder, Registry: oneRecord{rec: &held}, Lease: 5 * time.Second,
						Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler),
						Reach:    func(actor.Node) peer.Node { return n },
						Machines: func(actor.UID) []string { return nil }})
					r.SetNodes([]actor.Node{holder, other})

					req.Arrived = time.Now()
					req.Wait = 2 * time.Second
					err := r.Do(t.Context(), &req, func(peer.Event) error { return nil })
					if actor.CodeOf(err) != c.want {
						t.Errorf("got %v; want %s", err, c.want)
					}
				})
			})
		}
	}
}
