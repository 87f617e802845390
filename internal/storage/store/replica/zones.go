package replica

import "slices"

// A zone is a group of machines that may all fail together. A pack prefers three zones. Wherever its copies end up,
// they are never all in one zone while the cluster has another. A server that names no zone shares one with nobody.
// Nor are they all on one machine while the cluster has another, whatever the zones are.

// inZone counts the servers in a zone.
func (all Servers) inZone(zone string) (n int) {
	if zone == "" {
		return 0
	}
	for _, s := range all {
		if s.Zone == zone {
			n++
		}
	}
	return n
}

// InOneZone reports whether the loss of one zone would take all the servers.
func (all Servers) InOneZone() bool { return len(all) > 0 && all.inZone(all[0].Zone) == len(all) }

// hasEnoughIn reports whether a pack's holders need their last copy to be outside a zone.
func (all Servers) hasEnoughIn(zone string, holders Servers) bool {
	return holders.inZone(zone) >= Copies-1 && slices.ContainsFunc(all, func(s *Server) bool { return s.Zone != zone && !s.Retiring })
}

// hasEnoughOn is hasEnoughIn for a machine.
func (all Servers) hasEnoughOn(machine string, holders Servers) bool {
	there := 0
	for _, s := range holders {
		there += count(s.machine() == machine)
	}
	return there >= Copies-1 && slices.ContainsFunc(all, func(s *Server) bool { return s.machine() != machine && !s.Retiring })
}

// isTooNear reports whether a pack's holders need their last copy to be outside a server's zone, or off its machine.
func (all Servers) isTooNear(s *Server, holders Servers) bool {
	return all.hasEnoughIn(s.Zone, holders) || all.hasEnoughOn(s.machine(), holders)
}

// IsNarrowerThan reports whether the loss of one zone, or of one machine, would take all these servers and not all of the others.
func (all Servers) IsNarrowerThan(others Servers) bool {
	return all.InOneZone() && !others.InOneZone() || all.machines() == 1 && others.machines() > 1
}

// AcrossZones returns an order from which servers have been left out, with no zone's third server before another zone's first two.
func (all Servers) AcrossZones() Servers {
	seen := map[string]int{}
	return all.by(func(s *Server) int {
		seen[s.Zone]++
		if s.Zone != "" && seen[s.Zone] >= Copies {
			return 1
		}
		return 0
	})
}

// CanDoWith reports whether some of the servers are enough to keep new packs, so that no one machine or zone has every copy.
func (all Servers) CanDoWith(some Servers) bool {
	return len(some) >= Copies && some.machines() > 1 && (!some.InOneZone() || all.InOneZone())
}
