package router

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

func TestANodeOfAnotherVersionIsPassedOver(t *testing.T) {
	g := newRig(t, 2, 1)
	id := g.create("a")
	var first atomic.Pointer[peer.Node]
	refuseAtFirstNode := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		first.CompareAndSwap(nil, &n)
		if *first.Load() == n {
			return &peer.VersionError{Other: "v0"}
		}
		return n.Serve(ctx, a, emit)
	}
	g.meddle.Store(&refuseAtFirstNode)
	g.want(g.do(0, call(id, "x", "/")), "x")
}

func TestAHolderOfAnotherVersionMeansNotDelivered(t *testing.T) {
	g := newRig(t, 2, 1)
	var log strings.Builder
	g.routers[0].cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
	id := g.create("a")
	g.want(g.do(0, call(id, "x", "/hold")), "x")

	refuse := func(context.Context, peer.Node, *peer.Attempt, func(peer.Event) error) error {
		return &peer.VersionError{Other: "v0"}
	}
	g.meddle.Store(&refuse)
	req := call(id, "y", "/")
	req.Wait = time.Second
	res := g.do(0, req)
	g.wantError(res, actor.NotDelivered)
	for _, want := range []string{g.record(id).Holder.Node, "version v0", "same release"} {
		if !strings.Contains(res.err.Error(), want) {
			t.Errorf("the error lacks %q: %v", want, res.err)
		}
		if strings.Count(log.String(), want) != 1 {
			t.Errorf("the log should have %q once: %s", want, log.String())
		}
	}

	g.meddle.Store(nil)
	g.want(g.do(0, call(id, "z", "/")), "x z")
}
