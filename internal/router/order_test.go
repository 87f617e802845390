package router

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// The network keeps an attempt until its router has given it up, and a later request has been delivered.
func TestALateAttemptOvertakesNothing(t *testing.T) {
	for name, sleeps := range map[string]bool{"under the same fence": false, "under a later fence": true} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 2, 1)
			a := g.create("a")
			g.want(g.do(1, resume(a, "node-0")), "")
			g.want(g.do(0, call(a, "1", "/hold")), "1")

			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			arrive := make(chan func() error, 1)
			g.meddle.Store(new(func(_ context.Context, n peer.Node, late *peer.Attempt, _ func(peer.Event) error) error {
				g.meddle.Store(nil)
				arrive <- func() error { return n.Serve(t.Context(), late, func(peer.Event) error { return nil }) }
				leave()
				return errors.New("connection reset")
			}))
			req := call(a, "2", "/")
			req.Arrived = time.Now()
			if err := g.routers[0].Do(ctx, req, func(peer.Event) error { return nil }); err == nil {
				t.Fatal("a lost attempt was answered")
			}

			g.want(g.do(0, call(a, "3", "/")), "1 3")
			if sleeps { // the mailbox then forgets what it has had from router 0
				g.want(g.do(1, pause(a)), "")
				g.want(g.do(1, resume(a, "node-0")), "")
			}
			if err := (<-arrive)(); err == nil {
				t.Error("the late attempt was answered")
			}
			g.want(g.do(0, call(a, "4", "/")), "1 3 4")
		})
	}
}

func TestRequestsAreDeliveredOneAtATime(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	first := g.start(0, call(a, "1", "/block"))
	second := g.start(0, call(a, "2", "/"))
	g.await(func() bool { return g.record(a).Seq >= 1 })
	g.wantHeld("the second request", second)
	close(g.proceed)
	g.want(<-first, "1")
	g.want(<-second, "1 2")
}
