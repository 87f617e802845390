package router

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

// diesLate is a guest whose server dies in its freeze, or else in the upload of its cut.
type diesLate struct{ dying }

func (g diesLate) Freeze() error {
	g.deaf.Store(true)
	return g.dying.Freeze()
}

func (g diesLate) Cut() (node.Cut, error) {
	cut, err := g.dying.Cut()
	return fatalCut{cut, g.deaf}, err
}

type fatalCut struct {
	node.Cut
	deaf *atomic.Bool
}

func (c fatalCut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	c.deaf.Store(true)
	return c.Cut.Save(ctx, fence, lent)
}

func TestAServerThatDiesDuringAFreezeOrAnUploadIsNotSaved(t *testing.T) {
	t.Parallel()
	for _, during := range []string{"freeze", "upload"} {
		t.Run(during, func(t *testing.T) {
			t.Parallel()
			var deaf atomic.Bool
			g := newRig(t, 1, 1, func(cfg *node.Config) {
				cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
					return diesLate{dying{checked{deafened{g, &deaf}}, true}}, nil
				}}
			})
			a := g.create("a")
			g.want(g.do(0, call(a, "1", "/hold")), "1")
			if during == "freeze" {
				g.do(0, pause(a))
			} else {
				g.fork(0, a, "fork") // A fork cuts the guest while it runs.
			}
			if head := g.record(a).Head; head.Epoch > 0 {
				t.Errorf("the dying guest was saved as checkpoint %d", head.Epoch)
			}
		})
	}
}
