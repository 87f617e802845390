package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// Both of these take 7 s. The request takes it before its response begins, and the stream takes it afterwards.
var (
	SlowRequest = checker.Work{Sleep: 7 * time.Second}
	SlowStream  = checker.Work{Stream: 7, Pace: 900 * time.Millisecond} // few ticks, so that a slow machine adds little
)

// AddSlow registers n actors that Run keeps at slow requests and streams, one after another.
//
// Preconditions: Run has not been called.
func (l *Load) AddSlow(ctx context.Context, n int) error {
	for i := range n {
		s, err := l.add(ctx, fmt.Sprint("slow-", i))
		if err != nil {
			return err
		}
		l.slow = append(l.slow, s.Actor)
		l.reserved++
	}
	return nil
}

func (l *Load) sendSlowRequests(ctx context.Context, a checker.Actor, rng *rand.Rand) {
	for continueAfter(ctx, 100*time.Millisecond) {
		l.Do(context.WithoutCancel(ctx), checker.Op{Kind: checker.Call, Actor: a, Key: l.newKey(), Router: pick(rng, l.Routers),
			Work: pick(rng, []checker.Work{SlowRequest, SlowStream})})
	}
}

// StartSlowRequest is StartRequest with a request or a stream of 7 s, through the router given.
func (c *Canary) StartSlowRequest(ctx context.Context, router string, stream bool) (wait func(), err error) {
	work := SlowRequest
	if stream {
		work = SlowStream
	}
	work.Hold = time.Minute
	return c.startRequest(ctx, router, work)
}

// Where returns the node that has the canary awake, if any does. It does not wake it.
func (c *Canary) Where(ctx context.Context) (string, error) {
	op, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Get, Actor: c.actor}, c.Routers)
	if op.State != "running" && op.State != "waiting" {
		return "", err
	}
	return op.Holder, err
}
