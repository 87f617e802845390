package roster

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A server that is not where the lists have it may have moved. But it may as well be a copy, whose original still serves another
// registry, along with the other servers of those lists. So once any server has moved, a rebuild uses only the addresses that
// the operator has given, and those of servers that have joined its own registry. Every other server is Nowhere.

// Nowhere returns s with an address at which nothing answers, so that it counts as down until it enrols again or is retired.
// Each name has its own, since a store takes two servers with one address for one.
func Nowhere(s actor.StoreServer) actor.StoreServer {
	sum := sha256.Sum256([]byte(s.Name))
	s.Addr, s.Dir = fmt.Sprintf("127.%d.%d.%d:1", sum[0], sum[1], sum[2]), ""
	return s
}

// IsNowhere reports whether s has its address from Nowhere.
func IsNowhere(s actor.StoreServer) bool { return s.Addr == Nowhere(s).Addr }

// whereabouts is what a Search knows of the servers' addresses.
type whereabouts struct {
	ours    []actor.StoreServer // ours has the servers that were given, and then those that have joined the registry.
	found   []actor.StoreServer // found has ours, and the others that have answered.
	entries []actor.StoreServer // entries has whole entries. One of ours may be only a name and an address.
	moved   bool
	// listsAnyThatAnswers is set if some server answers at the address that the registry has for it.
	listsAnyThatAnswers bool
}

// Locate is a registry.Source's Locate. It goes by the last call of Servers.
func (s *Search) Locate(recorded []actor.StoreServer) func(actor.StoreServer) actor.StoreServer {
	where := s.where
	where.moved = where.moved || where.differsFrom(recorded)
	return func(server actor.StoreServer) actor.StoreServer {
		server.Relieved = false // It may have been readmitted since this entry was written.
		return where.locate(where.catchUp(server, recorded))
	}
}

// catchUp returns an old registry's entry at the place that the catalog has recorded, if the server was found there.
// It does so only if that registry leads to this store anyway. Otherwise the entry may be of a copy that is down.
func (w whereabouts) catchUp(s actor.StoreServer, recorded []actor.StoreServer) actor.StoreServer {
	isIt := func(other actor.StoreServer) bool { return other.Name == s.Name }
	at := slices.IndexFunc(recorded, isIt)
	if w.moved || !w.listsAnyThatAnswers || at < 0 || recorded[at].Addr == s.Addr || !slices.ContainsFunc(w.found, isIt) {
		return s
	}
	later := recorded[at].WithRetirementOf(s)
	later.Filling = s.Filling
	return later
}

// differsFrom reports whether a list has any server at another address than the one at which it was found.
func (w whereabouts) differsFrom(list []actor.StoreServer) bool {
	addrs := map[string]string{}
	for _, s := range w.found {
		addrs[s.Name] = s.Addr
	}
	return slices.ContainsFunc(list, func(s actor.StoreServer) bool { return addrs[s.Name] != "" && addrs[s.Name] != s.Addr })
}

// locate returns a server's entry, with the address that a rebuild may use.
func (w whereabouts) locate(s actor.StoreServer) actor.StoreServer {
	if !w.moved {
		return s
	}
	at := slices.IndexFunc(w.ours, func(o actor.StoreServer) bool { return o.Name == s.Name })
	switch {
	case at < 0 && indexOfAddr(w.ours, s.Addr) < 0:
		return Nowhere(s)
	case at < 0, w.ours[at].Addr == s.Addr:
		return s
	}
	s.Addr, s.Dir = w.ours[at].Addr, "" // A node must not read the original's folder.
	if i := slices.IndexFunc(w.entries, func(e actor.StoreServer) bool { return e.Name == s.Name && e.Addr == s.Addr }); i >= 0 {
		s.Machine = w.entries[i].Machine
		s.Zone = w.entries[i].Zone
		s.Dir = w.entries[i].Dir
		s.Addresses = w.entries[i].Addresses
	}
	return s
}

func indexOfAddr(servers []actor.StoreServer, addr string) int {
	return slices.IndexFunc(servers, func(s actor.StoreServer) bool { return s.Addr == addr })
}
