package bench

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/client"
)

// avoidSilentFor is how long a router that has fallen silent gets no request. If it is then still silent,
// the requests of about four seconds find that out anew, and that time counts in their latency. The value is a judgement.
const avoidSilentFor = 2 * time.Minute

// routerOf returns the router for one attempt at an actor's request. Each retry goes to the next router.
// Silent routers are passed over, unless all are silent.
func (t *target) routerOf(s *benchActor, attempt int) *client.Client {
	for skipped := 0; ; skipped++ {
		router := t.routers[(s.router+attempt+skipped)%t.usableRouters]
		at, wasSilent := t.silentAt.Load(router)
		if !wasSilent || time.Since(at.(time.Time)) > avoidSilentFor || skipped == t.usableRouters {
			return router
		}
	}
}

// untilSilent returns a context for calls through a router, which ends if that router falls silent.
// A machine that has gone closes no connection, so its calls would otherwise wait until they were given up.
func (t *target) untilSilent(ctx context.Context, router *client.Client) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	usable := t.routers[:t.usableRouters]
	other := func(turn int) *client.Client {
		return usable[(slices.Index(usable, router)+1+turn%(len(usable)-1))%len(usable)]
	}
	go func() {
		if len(usable) > 1 && router.AwaitSilence(ctx, other) {
			t.silentAt.Store(router, time.Now())
			cancel()
		}
	}()
	return ctx, cancel
}
