package repair

import (
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Once the store has a named set of servers for its objects, each of those should have every object. Repair gives no
// other server a copy in place of one that is down, because the catalog's writer replaces that one in the set.

// among returns the servers that have one of the names.
func among(servers replica.Servers, names []string) replica.Servers {
	return slices.DeleteFunc(slices.Clone(servers), func(s *replica.Server) bool { return !slices.Contains(names, s.Name) })
}

// isStray reports whether a server's copy of an object should go. A server that has left the set keeps the objects that say
// where the catalog went, for a process that was frozen meanwhile.
func isStray(o store.Object, server *replica.Server, named []string) bool {
	return !slices.Contains(named, server.Name) && (o.Kind != store.KindServerSet || server.Retiring)
}

// objectIsInPlace returns a function that reports whether there is nothing to do for an object. named may be nil.
func (v *view) objectIsInPlace(named []string) func(seaweed.Key, replica.Servers) bool {
	set := among(v.candidates(seaweed.CatalogGroup), named)
	return func(key seaweed.Key, holders replica.Servers) bool {
		if named != nil {
			return v.settledIn(set, named, key.Object(), holders)
		}
		return v.settled(seaweed.CatalogVolume, key, holders) || v.spread(seaweed.CatalogVolume, key, holders)
	}
}

// settledIn is settled for an object of a named set. set has those of its servers that may keep packs.
func (v *view) settledIn(set replica.Servers, named []string, o store.Object, holders replica.Servers) bool {
	lacks := func(s *replica.Server) bool {
		return v.states[s.Name].accepts(seaweed.CatalogVolume) && !holds(holders, s)
	}
	hasStray := func(s *replica.Server) bool { return isStray(o, s, named) }
	return !slices.ContainsFunc(set, lacks) && !slices.ContainsFunc(holders, hasStray)
}
