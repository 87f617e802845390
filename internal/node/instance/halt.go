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
func (inst *instance) Halt() {
	inst.halted.Store(true)
	inst.sandbox.Kill()
}

// unlessHalted hides the error of a call that Halt has broken off. A halted guest counts as frozen.
func (inst *instance) unlessHalted(err error) error {
	if inst.halted.Load() {
		return nil
	}
	return err
}

// cutFiles is Cut for a halted guest. It asks nothing of the sandbox, so it works if that can no longer be saved.
func (inst *instance) cutFiles() (node.Cut, error) {
	inst.cpuAtClose.CompareAndSwap(0, inst.sandbox.TotalCPUTime().Milliseconds())
	if err := inst.sandbox.Close(); err != nil {
		return nil, err
	}
	if err := inst.volume.SyncAndTrim(); err != nil {
		return nil, err
	}
	release := inst.volume.HoldWrites()
	defer release()
	inst.image.AddOutput(inst.output.Take())
	return cutWithoutMemory(inst.image)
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
	return haltedInstance{image: image}, nil
}

// haltedInstance is an instance whose guest was never started. It has no sandbox, and its files are not mounted.
type haltedInstance struct {
	node.Inert
	image *checkpoint.Image
}

func (haltedInstance) Dial(context.Context, int) (net.Conn, error) {
	return nil, errors.New("the guest is halted")
}

func (haltedInstance) SetLimits(actor.Limits) error { return nil }

func (haltedInstance) Rung() schedule.Rung { return schedule.Frozen }
func (haltedInstance) Lower(context.Context, schedule.Rung) error {
	return errors.New("the guest is halted")
}
func (haltedInstance) Unload(context.Context) error       { return errors.New("the guest is halted") }
func (haltedInstance) Fill(context.Context) error         { return nil }
func (inst haltedInstance) Footprint(schedule.Rung) int64 { return inst.Resident() }
func (haltedInstance) DiskBytes() int64                   { return 0 }

func (inst haltedInstance) Cut() (node.Cut, error) { return cutWithoutMemory(inst.image) }
func (inst haltedInstance) Ledger() node.Ledger    { return inst.image.Ledger }
func (inst haltedInstance) Resident() int64        { return inst.image.Resident() }
func (inst haltedInstance) Close()                 { inst.image.Close() }
func (haltedInstance) Tally() node.Tally           { return node.Tally{} }
func (haltedInstance) SetGate(node.Gate)           {}
func (haltedInstance) Freeze() error               { return nil }
func (haltedInstance) Thaw() error                 { return nil }
func (haltedInstance) Halt()                       {}
func (haltedInstance) Trim()                       {}
func (haltedInstance) Done() <-chan struct{}       { return nil }
func (haltedInstance) Err() error                  { return nil }
