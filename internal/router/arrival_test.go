package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
)

// receiver is a guest whose kernel takes in an answer for which no task waits.
type receiver struct {
	*nodetest.Instance
	arrived atomic.Bool
	// idleCuts counts the cuts after which the guest has not run.
	idleCuts atomic.Int64
}

func (g *receiver) LastAnswered() time.Time { return time.Time{} }
func (g *receiver) HoldCalls(bool)          {}
func (g *receiver) HeldCalls() int          { return 0 }
func (g *receiver) ArrivedSinceCut() bool   { return g.arrived.Load() }

func (g *receiver) Cut() (node.Cut, error) {
	g.arrived.Store(false)
	if g.Stopped() {
		g.idleCuts.Add(1)
	}
	return g.Instance.Cut()
}

func TestAWaitingGuestIsSavedAgainForBytesThatHaveArrived(t *testing.T) {
	t.Parallel()
	guest := new(receiver)
	g := newRig(t, 1, 1, func(c *node.Config) {
		c.CheckpointEvery = 100 * time.Millisecond
		c.Runtime = altered{c.Runtime, func(in node.Instance) (node.Instance, error) {
			guest.Instance = in.(*nodetest.Instance)
			return guest, nil
		}}
	})
	g.want(g.do(0, call(g.create("a"), "1", "/hold")), "1")
	go guest.Block(t.Context().Done())
	g.await(func() bool { return guest.idleCuts.Load() > 0 })

	guest.arrived.Store(true)
	guest.SetOutbound(0) // This gives the sign of a change.
	g.await(func() bool { return !guest.arrived.Load() })
}
