package router

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// starved is a guest that gets so little processor time that it exits only 8 s after its port has closed.
type starved struct {
	checked
	closedAt *atomic.Pointer[time.Time]
}

func (g starved) Dial(ctx context.Context, port int) (net.Conn, error) {
	if at := g.closedAt.Load(); at != nil && time.Since(*at) > 8*time.Second {
		g.Close()
	}
	return g.checked.Dial(ctx, port)
}

func TestAStarvedGuestWhoseServerDiedIsNotSaved(t *testing.T) {
	if knownbug.Open(t, "NEW-182") {
		return
	}
	var deaf atomic.Bool
	var closedAt atomic.Pointer[time.Time]
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
			return starved{checked{deafened{g, &deaf}}, &closedAt}, nil
		}}
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	now := time.Now()
	closedAt.Store(&now)
	deaf.Store(true)
	g.do(0, pause(a))
	if g.record(a).Head.Epoch > 0 {
		t.Errorf("the guest was saved %v after its server had died, and before it could exit", time.Since(now))
	}
}
