package instance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
)

// growTimeout bounds the growing of a disk. The node gives a start 30 s, so this leaves a third for the rest.
const growTimeout = 20 * time.Second

// CheckLimits refuses limits that cannot work. It ignores those that are not set.
func CheckLimits(l actor.Limits) error {
	switch {
	case l.Memory != 0 && (l.Memory < minSize || l.Memory > maxSize):
		return actor.Errorf(actor.BadRequest, "memory must be from 16 MiB to 1 TiB, in bytes")
	case l.Disk != 0 && (l.Disk < minSize || l.Disk > maxSize):
		return actor.Errorf(actor.BadRequest, "disk must be from 16 MiB to 1 TiB, in bytes")
	case l.CPUs != 0 && (l.CPUs < minCPUs || l.CPUs > maxCPUs):
		return actor.Errorf(actor.BadRequest, "cpus must be from %v to %v", minCPUs, maxCPUs)
	}
	return network.CheckAllow(l.AllowEgress)
}

// CheckMemory implements node.Instance.
func (inst *instance) CheckMemory(limit int64) error {
	lowered := limit != 0 && (inst.limits.Memory == 0 || limit < inst.limits.Memory)
	if !lowered {
		return nil
	}
	lasting, err := inst.sandbox.LastingMemory()
	if err != nil {
		return inst.unlessHalted(err)
	}
	return actor.CheckLasting(lasting, limit)
}

// SetLimits implements node.Instance.
func (inst *instance) SetLimits(to actor.Limits) error {
	from := inst.limits
	if !to.SameNetwork(from) {
		policy, err := inst.policy.With(to.AllowEgress)
		if err != nil {
			return err
		}
		policy.Intercept(inst.proxy.For(to.EgressHeaders))
		inst.policy = policy
		inst.network.SetPolicy(policy)
	}
	if to.CPUs != from.CPUs {
		if err := inst.unlessHalted(inst.sandbox.SetCPUs(to.CPUs)); err != nil {
			return fmt.Errorf("change the guest's limit on processors: %w", err)
		}
	}
	if to.Memory != from.Memory {
		if err := inst.unlessHalted(inst.sandbox.SetMemory(to.Memory)); err != nil {
			return fmt.Errorf("change the guest's limit on memory: %w", err)
		}
	}
	if err := inst.unlessHalted(inst.privilege.ask(inst.sandbox, to.Privileged)); err != nil {
		return fmt.Errorf("change the guest's privileges: %w", err)
	}
	inst.limits = to
	return nil
}

// growDisk makes the file system as large as the actor's limit. If it cannot, the actor wakes
// with the size that it had, since a limit must not lock anyone out of their files. The next start tries again.
func (rt *Runtime) growDisk(ctx context.Context, disk volume.Device, size int64, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, growTimeout)
	defer cancel()
	err := rt.Volumes.Grow(ctx, disk, size)
	if !errors.Is(err, volume.ErrNotGrown) {
		return err
	}
	rt.Log.Error("an actor keeps a smaller disk than its limit", "error", err)
	fmt.Fprintf(output, "torpor: the disk could not be grown to %d MiB, and keeps its size for now. The node's log says why\n", size>>20)
	return nil
}
