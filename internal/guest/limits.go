package guest

import (
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/wire"
)

// CheckLimits refuses limits that cannot work. It passes over those that are not set.
func CheckLimits(l actor.Limits) error {
	switch {
	case l.Memory != 0 && (l.Memory < minSize || l.Memory > maxSize):
		return actor.Errorf(actor.BadRequest, "memory must be from 16 MiB to 1 TiB, in bytes")
	case l.Disk != 0 && (l.Disk < minSize || l.Disk > maxSize):
		return actor.Errorf(actor.BadRequest, "disk must be from 16 MiB to 1 TiB, in bytes")
	case l.CPUs != 0 && (l.CPUs < minCPUs || l.CPUs > maxCPUs):
		return actor.Errorf(actor.BadRequest, "cpus must be from %v to %v", minCPUs, maxCPUs)
	}
	return wire.CheckAllow(l.AllowEgress)
}

// SetLimits implements node.Guest.
func (g *guest) SetLimits(to actor.Limits) error {
	from := g.limits
	if !slices.Equal(to.AllowEgress, from.AllowEgress) {
		policy, err := g.policy.With(to.AllowEgress)
		if err != nil {
			return err
		}
		g.policy = policy
		g.wire.SetPolicy(policy)
	}
	if to.CPUs != from.CPUs {
		if err := g.unlessHalted(g.sandbox.SetCPUs(to.CPUs)); err != nil {
			return fmt.Errorf("change the guest's limit on processors: %w", err)
		}
	}
	if to.Memory != from.Memory {
		if err := g.unlessHalted(g.sandbox.SetMemory(to.Memory)); err != nil {
			return fmt.Errorf("change the guest's limit on memory: %w", err)
		}
	}
	g.limits = to
	return nil
}
