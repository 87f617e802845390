package router

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// slowLink carries nothing until it is opened.
type slowLink struct {
	open    chan struct{}
	fetches atomic.Int64
}

func (*slowLink) Near(actor.UID) bool  { return false }
func (*slowLink) Delay() time.Duration { return time.Second }

func (l *slowLink) Fetch(ctx context.Context, _ actor.Record) error {
	l.fetches.Add(1)
	select {
	case <-l.open:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func TestAWakeThatWaitsForTheStoreHoldsNoWorkerAndNoLease(t *testing.T) {
	link := &slowLink{open: make(chan struct{})}
	g := newRig(t, 1, 1, func(c *node.Config) { c.Link = link })
	cold := g.create("cold")
	other := g.create("other")
	g.want(g.do(0, call(cold, "a", "/")), "a")
	drop := pause(cold)
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")

	waiting := g.start(0, call(cold, "b", "/"))
	g.await(func() bool { return link.fetches.Load() == 1 })
	g.want(g.do(0, call(other, "x", "/")), "x")
	if g.record(cold).Held() {
		t.Error("it took a lease before it had its bytes")
	}
	close(link.open)
	g.want(<-waiting, "a b", "Torpor-Woke-From", "remote")
	if n := link.fetches.Load(); n != 1 {
		t.Errorf("it was fetched %d times", n)
	}
}
