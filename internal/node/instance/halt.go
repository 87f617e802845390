package instance

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// Halt implements node.Instance. The sentry passes each write straight to the volume, so to kill it loses none.
func (g *guest) Halt() {
	g.halted.Store(true)
	g.sandbox.Kill()
}

// unlessHalted hides the error of a call that Halt has broken off. A halted guest counts as frozen.
func (g *guest) unlessHalted(err error) error {
	if g.halted.Load() {
		return nil
	}
	return err
}

// cutFiles is Cut for a halted guest. It asks nothing of the sandbox, so it works if that can no longer be saved.
func (g *guest) cutFiles() (node.Cut, error) {
	if err := g.sandbox.Close(); err != nil {
		return nil, err
	}
	if err := g.volume.SyncAndTrim(); err != nil {
		return nil, err
	}
	release := g.volume.HoldWrites()
	defer release()
	g.image.AddOutput(g.printed.Take())
	return cutWithoutMemory(g.image)
}

func cutWithoutMemory(image *checkpoint.Image) (node.Cut, error) {
	if err := image.ForgetMemory(); err != nil {
		return nil, err
	}
	return cut{Cut: image.Cut()}, nil
}

// StartHalted implements node.Runtime.
func (rt *Runtime) StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	from, what := startOf(rec, t)
	image, err := rt.Engine.Open(ctx, rec.UID, from)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", what, err)
	}
	return haltedGuest{image}, nil
}

// haltedGuest is a guest that was never started. It has no sandbox, and its files are not mounted.
type haltedGuest struct{ image *checkpoint.Image }

func (haltedGuest) Dial(context.Context, int) (net.Conn, error) {
	return nil, errors.New("the guest is halted")
}

func (haltedGuest) SetLimits(actor.Limits) error { return nil }

func (haltedGuest) Rung() schedule.Rung { return schedule.Frozen }
func (haltedGuest) Lower(context.Context, schedule.Rung) error {
	return errors.New("the guest is halted")
}
func (haltedGuest) Fill(context.Context) error      { return nil }
func (g haltedGuest) Footprint(schedule.Rung) int64 { return g.Resident() }
func (haltedGuest) DiskBytes() int64                { return 0 }

func (g haltedGuest) Cut() (node.Cut, error) { return cutWithoutMemory(g.image) }
func (g haltedGuest) Ledger() node.Ledger    { return g.image.Ledger }
func (g haltedGuest) Resident() int64        { return g.image.Resident() }
func (g haltedGuest) Close()                 { g.image.Close() }
func (haltedGuest) SetGate(node.Gate)        {}
func (haltedGuest) Freeze() error            { return nil }
func (haltedGuest) Thaw() error              { return nil }
func (haltedGuest) Halt()                    {}
func (haltedGuest) Trim()                    {}
func (haltedGuest) Done() <-chan struct{}    { return nil }
func (haltedGuest) Err() error               { return nil }
