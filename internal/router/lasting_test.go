package router

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// hoarding is a guest with 300 MiB in /dev/shm.
type hoarding struct{ node.Instance }

func (g hoarding) Cut() (node.Cut, error) {
	c, err := g.Instance.Cut()
	return hoardingCut{c}, err
}

type hoardingCut struct{ node.Cut }

func (hoardingCut) Lasting() int64 { return 300 << 20 }

func TestALimitBelowDevShmIsRefusedOfASnapshotsActor(t *testing.T) {
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) { return hoarding{g}, nil }}
	})
	source := g.create("source")
	g.want(g.do(0, call(source, "1", "/")), "1")
	_, err := g.fork(0, source, "fork", func(r *Request) { r.ForkTargets.Snapshot = "snapshot" })
	g.check(err)
	_, _, err = g.registry.Actors().Create(t.Context(), "of-snapshot", "snapshot")
	g.check(err)

	// Both start from the same checkpoint.
	lower := actor.LimitChange{To: actor.Limits{Memory: 200 << 20}, Template: actor.Limits{Memory: 1 << 30}}
	for _, id := range []actor.ID{"fork", "of-snapshot"} {
		res := g.do(0, &Request{ID: id, Kind: peer.Limit, Wait: time.Minute, Request: peer.Request{Limits: lower}})
		if actor.CodeOf(res.err) != actor.Conflict {
			t.Errorf("a limit of 200 MiB for %q gave %v, want a conflict", id, res.err)
		}
	}
}
