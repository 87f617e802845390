package router

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// lapsedHolder is a registry with one actor, whose holder has no lease. The router's own node finds its lease gone at the first read.
type lapsedHolder struct {
	Registry
	holder             actor.Holder
	noticed, recovered atomic.Bool
	abandoned          atomic.Bool
}

func (l *lapsedHolder) Get(context.Context, actor.ID) (actor.Record, bool, error) {
	l.noticed.Store(true)
	return actor.Record{ID: "a", Holder: l.holder, Unsaved: true}, false, nil
}

func (l *lapsedHolder) Reap(_ context.Context, rec actor.Record) (actor.Record, error) {
	l.abandoned.Store(true)
	return ownership.Reap(rec).Record, nil
}

func (l *lapsedHolder) recovering() bool { return l.noticed.Load() && !l.recovered.Load() }

// Every lease has ended, and the registry is so slow that the router learns of the other node's long before its own.
func TestARouterThatLearnsLateOfItsOwnLapseAbandonsNoActor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self := actor.Node{Holder: actor.Holder{Node: "self", Boot: 1}}
		other := actor.Node{Holder: actor.Holder{Node: "other", Boot: 1}}
		reg := &lapsedHolder{holder: other.Holder}
		r := New(Config{Self: self.Holder, Registry: reg, Recovering: reg.recovering, Lease: 5 * time.Second,
			Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler)})
		r.SetNodes([]actor.Node{other, self})
		r.SetNodes([]actor.Node{self})
		time.Sleep(time.Second)

		go r.Lookup(t.Context(), "a")
		time.Sleep(time.Minute)
		if reg.abandoned.Load() {
			t.Fatal("the actor was abandoned while the router's own node was recovering")
		}
		reg.recovered.Store(true)
		time.Sleep(time.Second)
		if !reg.abandoned.Load() {
			t.Fatal("the actor of a node that never returned was not abandoned")
		}
	})
}
