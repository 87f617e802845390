package router

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// The answer is kept before its save fails, and the repeat reads it while both wait for the next save.
func TestARepeatNamesNoCheckpointThatHasFailed(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 1)
	id := g.create("a")
	g.want(g.do(0, durableCall(id, "1", "/")), "1")
	g.runtime.Full.Store(true)
	patient := func() *Request {
		req := durableCall(id, "2", "/")
		req.Wait = time.Minute
		return req
	}
	answering := g.start(0, patient())
	g.await(func() bool { return g.runtime.FailedSaves.Load() > 0 })
	repeating := g.start(1, patient())
	time.Sleep(200 * time.Millisecond) // If the repeat is later than this, it only reads the mended answer.
	g.runtime.Full.Store(false)
	first := <-answering
	g.want(first, "1 2")
	if first.Get(peer.HeaderCheckpoint) == first.Get(peer.HeaderEpoch) {
		t.Fatalf("checkpoint %s has not failed", first.Get(peer.HeaderEpoch))
	}
	g.want(<-repeating, "1 2", peer.HeaderReplayed, "true", peer.HeaderCheckpoint, first.Get(peer.HeaderCheckpoint))
}

func TestARepeatAfterACrashNamesNoCheckpointThatHasFailed(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 1)
	id := g.create("a")
	g.runtime.Full.Store(true)
	answering := g.start(0, durableCall(id, "1", "/"))
	g.await(func() bool { return g.runtime.FailedSaves.Load() > 1 })
	g.runtime.Full.Store(false)
	first := <-answering
	g.want(first, "1")
	if first.Get(peer.HeaderCheckpoint) == first.Get(peer.HeaderEpoch) {
		t.Fatalf("checkpoint %s has not failed", first.Get(peer.HeaderEpoch))
	}
	g.wantError(g.do(0, call(id, "fatal", "/crash")), actor.Interrupted)
	g.want(g.do(1, durableCall(id, "1", "/")), "1", peer.HeaderReplayed, "true", peer.HeaderCheckpoint, first.Get(peer.HeaderCheckpoint))
}
