package router

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// refusesCommit keeps waiting the commit that would leave a held actor with no unsaved work, and then refuses it.
type refusesCommit struct {
	node.Registry
	waits  *atomic.Bool
	refuse <-chan struct{}
}

func (r refusesCommit) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	if s.Clear == 0 || !s.Record.Held() || s.Record.Unsaved {
		return r.Registry.Apply(ctx, s)
	}
	r.waits.Store(true)
	<-r.refuse
	return actor.Record{}, nil, errors.New("the transaction is too large")
}

func TestWorkIsUnsavedUntilItsCommitHasSucceeded(t *testing.T) {
	t.Parallel()
	var waits atomic.Bool
	refused, refuse := context.WithCancel(t.Context())
	defer refuse()
	g := newRig(t, 2, 1, func(cfg *node.Config) {
		cfg.Memory = 8 << 30
		cfg.Registry = refusesCommit{cfg.Registry, &waits, refused.Done()}
	})
	a := g.create("a")
	g.want(g.do(0, resume(a, "node-0")), "")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, resume(g.create("b"), "node-0")), "") // This takes the only worker.
	g.await(waits.Load)
	time.Sleep(aWhile)
	if held, _ := g.nodes[0].Held(); held != 1 {
		t.Errorf("a stop would wait for %d actors", held)
	}

	refuse()
	g.await(func() bool { return !g.record(a).Held() })
	if rec := g.record(a); rec.Rollbacks != 1 {
		t.Errorf("the actor has lost %v, and counts %d rollbacks", rec.Lost, rec.Rollbacks)
	}
}
