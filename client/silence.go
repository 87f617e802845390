package client

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// probeEvery is how often a router gets a health check while an answer is awaited. It is also the timeout of that check.
const probeEvery = 2 * time.Second

// firstProbeAfter spares quick calls a check. A client then leaves a silent router as soon as the cluster gives up on its node.
const firstProbeAfter = 500 * time.Millisecond

var errSilentRouter = errors.New("the router has stopped answering")

// AwaitSilence returns true once the client's router is frozen or out of reach, and false if ctx ends first.
// A Retrying client does this by itself. A program that makes its own retries runs it beside a call, to know when to give that up.
//
// A late answer does not show silence, since a guest may take an hour. So it sends health checks, and returns true only if
// this router is silent while another is not. other returns the client to compare with, for each check in turn, from 0.
func (c *Client) AwaitSilence(ctx context.Context, other func(turn int) *Client) bool {
	pause := firstProbeAfter
	for turn := 0; wait.Sleep(ctx, pause) == nil; turn++ {
		pause = probeEvery
		if c.isSilent(ctx) && !other(turn).isSilent(ctx) && ctx.Err() == nil {
			return true
		}
	}
	return false
}

// isSilent reports whether a health check times out, or finds no way to the router. A router that refuses connections
// is not silent: it may be stopping, and still answer the requests that it has.
func (c *Client) isSilent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeEvery)
	defer cancel()
	err := c.Healthy(ctx)
	return err != nil && ctx.Err() != nil || wait.IsUnreachable(err)
}

// watchRouter moves a retrying client on from a router that falls silent, and calls giveUp.
func (c *Client) watchRouter(ctx context.Context, router int64, giveUp context.CancelCauseFunc) {
	others := len(c.routers.urls) - 1
	other := func(turn int) *Client { return c.plainClient(router + 1 + int64(turn%others)) }
	if others > 0 && c.plainClient(router).AwaitSilence(ctx, other) {
		c.routers.current.CompareAndSwap(router, router+1)
		giveUp(errSilentRouter)
	}
}
