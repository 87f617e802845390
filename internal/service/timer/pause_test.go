package timer

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

func TestAPauseByTimeoutStopsAWakeThatWaitsForAWorker(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	self := actor.Node{Holder: actor.Holder{Node: "a", Boot: 1}}
	session, err := reg.Nodes().Join(ctx, self, time.Hour)
	check(err)
	uid, err := reg.Templates().Begin(ctx, "t", self.Holder)
	check(err)
	check(reg.Templates().Commit(ctx, actor.Template{Name: "t", UID: uid}, nil))
	// This is the record that the wake's router read before the timeout.
	rec, _, err := reg.Actors().Create(ctx, "box", "t")
	check(err)

	c := Config{Router: router.New(router.Config{Self: self.Holder, Registry: reg.Serving(), Recovering: session.Recovering, Lease: time.Hour,
		Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler)})}
	check(c.send(ctx, registry.Due{ID: rec.ID, UID: rec.UID}, actor.Timer{Do: actor.DoPause}, func() {}))
	if _, _, err := reg.Steps().Apply(ctx, ownership.Activate(rec, self.Holder)); !errors.Is(err, actor.ErrFenced) {
		t.Errorf("after the pause, the wake ended with %v, and was not fenced", err)
	}
}
