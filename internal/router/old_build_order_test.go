package router

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
)

// untelling is a guest whose sandbox says only once that a port listens. The dial that follows that waits for proceed.
type untelling struct {
	*nodetest.Instance
	tells, stalls, stalled atomic.Bool
	proceed                chan struct{}
}

func (g *untelling) Listening(int) (bool, error) {
	if g.tells.Swap(false) {
		g.stalls.Store(true)
		return true, nil
	}
	return false, errors.ErrUnsupported
}

func (g *untelling) Dial(ctx context.Context, port int) (net.Conn, error) {
	if g.stalls.Swap(false) {
		g.stalled.Store(true)
		select {
		case <-g.proceed:
		case <-ctx.Done():
		}
	}
	return g.Instance.Dial(ctx, port)
}

func TestNoRequestPassesOneThatWaitsToConnectOnAnOldBuild(t *testing.T) {
	guest := &untelling{proceed: make(chan struct{})}
	g, id, _ := newPollRig(t, 1, func(c *node.Config) {
		c.Runtime = altered{c.Runtime, func(in node.Instance) (node.Instance, error) {
			guest.Instance = in.(*nodetest.Instance)
			return guest, nil
		}}
	})
	guest.tells.Store(true)
	first := g.start(0, concurrent(id, "1", "/"))
	g.await(guest.stalled.Load)
	second := g.start(0, concurrent(id, "2", "/"))
	g.wantHeld("the second request", second)
	close(guest.proceed)
	g.want(<-first, "")
	g.want(<-second, "")
}
