package router

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// The guest decides on its timer after the first cut, so only a checkpoint of the answer's epoch remembers it.
func TestASnapshotHasNoTimerFromAfterItsCut(t *testing.T) {
	t.Parallel()
	begun, cut := make(chan struct{}), make(chan struct{})
	noteCut := sync.OnceFunc(func() { close(cut) })
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.CheckpointEvery = time.Hour
		cfg.Passed = func(step string) {
			if step == "cut" {
				noteCut()
			}
		}
	})
	g.servePath("/open", func(_ *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
		close(begun)
		<-cut
		w.Header().Set(peer.HeaderTimer, "report=1h")
	})
	a := g.create("a")
	open := g.start(0, concurrent(a, "1", "/open"))
	g.awaitClosing(begun)
	resume := g.stallSaves()
	made := make(chan error, 1)
	var forked Forked
	go func() {
		var err error
		forked, err = g.fork(0, a, "", func(r *Request) { r.ForkTargets = actor.ForkTargets{Snapshot: "before"} })
		made <- err
	}()
	g.await(func() bool {
		return slices.ContainsFunc(g.timers(a), func(t actor.Timer) bool { return t.Name == "report" })
	})
	resume()
	g.check(<-made)
	g.want(<-open, "", peer.HeaderEpoch, "2")
	snapshot, err := g.registry.Templates().Get(t.Context(), "before")
	g.check(err)
	remembers := forked.Checkpoint >= 2
	if has := len(snapshot.Timers) > 0; has != remembers {
		t.Errorf("the snapshot has the timers %v, and whether its guest remembers one is %v", snapshot.Timers, remembers)
	}
}
