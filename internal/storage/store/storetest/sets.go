package storetest

import (
	"fmt"
	"slices"
)

// DealZones deals the servers out among so many zones. Clients that already exist do not hear of it.
func (c *Cluster) DealZones(zones int) {
	for i, s := range c.Servers {
		s.Zone = fmt.Sprint("zone-", i%zones)
	}
}

// Split returns the servers that have one of the names, and the others.
func (c *Cluster) Split(names []string) (named, others []*Server) {
	for _, s := range c.Servers {
		if slices.Contains(names, s.Name) {
			named = append(named, s)
		} else {
			others = append(others, s)
		}
	}
	return named, others
}

// Names returns the names of the servers.
func Names(servers []*Server) (names []string) {
	for _, s := range servers {
		names = append(names, s.Name)
	}
	return names
}

// KillAll kills the servers.
func KillAll(servers []*Server) {
	for _, s := range servers {
		s.Kill()
	}
}
