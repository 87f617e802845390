package router

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// aWhile is how long a test gives the system to do what it must not. On a slow machine such a test can only miss a bug.
const aWhile = 500 * time.Millisecond

// stallSaves holds up every upload until resume is called, or the test ends.
func (g *rig) stallSaves() (resume func()) {
	g.runtime.Stall.Lock()
	resume = sync.OnceFunc(g.runtime.Stall.Unlock)
	g.Cleanup(resume)
	return resume
}

// wantHeld fails if a request ends within aWhile.
func (g *rig) wantHeld(what string, done <-chan result) {
	g.Helper()
	select {
	case res := <-done:
		g.Fatalf("%s did not wait: got %q, %v", what, res.body, res.err)
	case <-time.After(aWhile):
	}
}

// countCuts is a tweak for newRig.
func countCuts(cuts *atomic.Int64) func(*node.Config) {
	return func(cfg *node.Config) {
		cfg.Passed = func(step string) {
			if step == "cut" {
				cuts.Add(1)
			}
		}
	}
}

func TestAFrozenSandboxIsNotUsedOnceTheActorHasRunElsewhere(t *testing.T) {
	g := newRig(t, 2, 1)
	for _, r := range g.routers {
		reach := r.cfg.Reach
		r.cfg.Reach = func(to actor.Node) peer.Node { return deafToDrops{reach(to)} }
	}
	a := g.create("a")
	g.want(g.do(0, resume(a, "node-0")), "")
	g.want(g.do(0, call(a, "1", "/")), "1", peer.HeaderNode, "node-0")
	g.want(g.do(0, resume(a, "node-1")), "")
	g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderNode, "node-1")
	g.want(g.do(0, resume(a, "node-0")), "")
	g.want(g.do(0, call(a, "3", "/")), "1 2 3", peer.HeaderNode, "node-0")
}

// deafToDrops is a node that never hears that its frozen sandbox is out of date.
type deafToDrops struct{ peer.Node }

func (deafToDrops) Drop(context.Context, peer.Drop) error { return nil }

// The first request lasts a whole interval, so its checkpoint is due as soon as its response begins.
func TestACheckpointThatIsDueComesBeforeTheNextRequest(t *testing.T) {
	const every = time.Second
	g := newRig(t, 1, 1, func(cfg *node.Config) { cfg.CheckpointEvery = every })
	a := g.create("a")
	first := g.start(0, call(a, "1", "/block"))
	second := g.start(0, call(a, "2", "/"))
	g.await(func() bool { return g.record(a).Seq == 1 })
	time.Sleep(every)
	close(g.proceed)
	g.want(<-first, "1", peer.HeaderEpoch, "1")
	res := <-second
	g.want(res, "1 2")
	if res.Get(peer.HeaderEpoch) == "1" {
		t.Error("the second request ran in the epoch that was due to end")
	}
}

// A checkpoint of an epoch stands for all the requests of that epoch, up to the start of their responses.
func TestACutWaitsForTheRequestInProgress(t *testing.T) {
	var cuts atomic.Int64
	g := newRig(t, 1, 1, countCuts(&cuts), func(cfg *node.Config) { cfg.CheckpointEvery = time.Nanosecond })
	a := g.create("a")
	done := g.start(0, call(a, "1", "/block"))
	g.await(func() bool { return g.record(a).Seq == 1 })
	g.wantHeld("the request", done)
	if cuts.Load() > 0 {
		t.Error("a cut was made in the middle of a request")
	}
	close(g.proceed)
	g.want(<-done, "1")
	g.await(func() bool { return g.record(a).Settled == 1 })
}

func TestADurableAnswerWaitsForItsCheckpoint(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	durable := func() *Request {
		req := call(a, "1", "/")
		req.Durable = true
		return req
	}
	resumeSaves := g.stallSaves()
	first := g.start(0, durable())
	g.await(func() bool { return g.record(a).Seq == 1 })
	g.wantHeld("the answer", first)
	replay := g.start(0, durable())
	plainReplay := g.start(0, call(a, "1", "/"))
	time.Sleep(time.Second) // so long a request waits for an upload, before it gets its turn
	g.wantHeld("its replay", replay)
	g.wantHeld("a replay that names the checkpoint, though it did not ask for one", plainReplay)
	resumeSaves()
	for _, done := range []<-chan result{first, replay, plainReplay} {
		g.want(<-done, "1", peer.HeaderCheckpoint, "1")
	}
}

func TestAPauseHoldsWhatCameDuringAnUpload(t *testing.T) {
	var cuts atomic.Int64
	g := newRig(t, 1, 1, countCuts(&cuts))
	a := g.create("a")
	resumeSaves := g.stallSaves()
	durable := call(a, "1", "/")
	durable.Durable = true
	first := g.start(0, durable)
	g.await(func() bool { return cuts.Load() == 1 })
	g.want(g.do(0, call(a, "2", "/")), "1 2")
	drop := pause(a)
	drop.Drop = &peer.Drop{Disk: true}
	paused := g.start(0, drop)
	resumeSaves()
	g.want(<-first, "1")
	g.want(<-paused, "", peer.HeaderRollbacks, "0")
	g.want(g.do(0, call(a, "3", "/")), "1 2 3", peer.HeaderWokeFrom, "remote")
}

func TestAPauseWaitsForAStream(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/stream" {
			g.guest(self, w, r)
			return
		}
		w.Header().Set("Content-Type", "text/event-stream")
		http.NewResponseController(w).Flush()
		<-g.proceed
		self.Append("end")
		io.WriteString(w, "end")
	}
	stream := g.start(0, call(a, "1", "/stream"))
	drop := pause(a)
	drop.Drop = &peer.Drop{Disk: true}
	paused := g.start(0, drop)
	g.wantHeld("the pause", paused)
	close(g.proceed)
	g.want(<-stream, "end")
	g.want(<-paused, "")
	g.want(g.do(0, call(a, "2", "/")), "end 2", peer.HeaderWokeFrom, "remote")
}

// The checkpoint's ledger lacks that id, so the commit must leave it in the registry.
func TestAnIDThatWasSpentDuringAnUploadStaysSpent(t *testing.T) {
	var cuts atomic.Int64
	g := newRig(t, 1, 1, countCuts(&cuts))
	a := g.create("a")
	resumeSaves := g.stallSaves()
	durable := call(a, "1", "/hold")
	durable.Durable = true
	first := g.start(0, durable)
	g.await(func() bool { return cuts.Load() == 1 })
	g.want(g.do(0, call(a, "2", "/")), "1 2")
	resumeSaves()
	g.want(<-first, "1")
	g.wantError(g.do(0, call(a, "3", "/crash")), actor.Interrupted)
	g.wantError(g.do(0, call(a, "2", "/")), actor.RolledBack)
}

// A deletion does not wait for ever for a store that refuses, but it must give the catalog its time.
func TestADeletionWaitsForTheCatalog(t *testing.T) {
	g := newRig(t, 1, 1)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	began := time.Now()
	defer catalog.Stall()()
	if err := g.routers[0].Delete(t.Context(), a); actor.CodeOf(err) != actor.Unconfirmed {
		t.Errorf("a deletion that the catalog cannot have had gave %v", err)
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("it was answered after %v, though the catalog cannot have had it", took)
	}
}
