package router

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// stallingRegistry keeps some steps waiting until resume is called. It has a log that takes whatever comes during a commit.
type stallingRegistry struct {
	node.Registry
	stalls  func(ownership.Step) bool
	stalled atomic.Bool
	resumed chan struct{}
	resume  func()
}

func newStallingRig(t *testing.T, stalls func(ownership.Step) bool) (*rig, *stallingRegistry) {
	r := &stallingRegistry{stalls: stalls, resumed: make(chan struct{})}
	r.resume = sync.OnceFunc(func() { close(r.resumed) })
	g := newRig(t, 1, 1, func(c *node.Config) {
		r.Registry = c.Registry
		c.Registry = r
	})
	t.Cleanup(r.resume)
	return g, r
}

func (r *stallingRegistry) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	if r.stalls(s) {
		r.stalled.Store(true)
		<-r.resumed
	}
	return r.Registry.Apply(ctx, s)
}

func (r *stallingRegistry) LogDuringCommit(context.Context, ownership.Step, actor.Epoch) (bool, error) {
	return true, nil
}

func TestASlowCommitHoldsUpNoRequest(t *testing.T) {
	g, registry := newStallingRig(t, func(s ownership.Step) bool { return s.Clear > 0 })
	a := g.create("a")
	first := call(a, "1", "/hold")
	first.Durable = true
	saved := g.start(0, first)
	g.await(registry.stalled.Load)
	g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderCheckpoint, "0")
	registry.resume()
	g.want(<-saved, "1")

	g.wantError(g.do(0, call(a, "3", "/crash")), actor.Interrupted)
	g.want(g.do(0, call(a, "4", "/")), "1 4", peer.HeaderRollbacks, "1")
	if lost := g.record(a).Lost; len(lost) != 1 || lost[0] != (actor.SeqRange{First: 2, Last: 3}) {
		t.Errorf("the crash has lost %v", lost)
	}
}

func TestNoRequestBeginsLongAfterItsWait(t *testing.T) {
	var stall atomic.Bool
	g, registry := newStallingRig(t, func(s ownership.Step) bool { return len(s.Add) > 0 && stall.Load() })
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	stall.Store(true)
	for !registry.stalled.Load() { // On a busy machine, an attempt may expire in the mailbox.
		late := call(a, "2", "/")
		late.Wait = 100 * time.Millisecond
		if g.do(0, late).err == nil {
			t.Fatal("a request ran before its id was recorded")
		}
	}
	time.Sleep(time.Second)
	registry.resume()
	g.want(g.do(0, call(a, "3", "/")), "1 3")
	g.want(g.do(0, call(a, "2", "/")), "1 3 2")
}
