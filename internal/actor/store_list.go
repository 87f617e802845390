package actor

import (
	"cmp"
	"slices"
)

// StoreList is the list of store servers that a registry had at some time.
//
// It is dated by the catalog's mark, and not by a revision. A registry that has been put back goes on to new revisions,
// but nothing raises its mark. So its list is never taken for a later one than the real registry's.
type StoreList struct {
	Cluster    string
	Generation uint64
	// Reached is the catalog's mark. It is zero, and the list has no date, if the registry is empty or half rebuilt.
	Reached int64
	Servers []StoreServer
	// Keeper is set in a server's own file, and is that server's name. Lists may disagree about who has an address.
	Keeper string `json:",omitempty"`
}

// Supersedes reports whether l is known to be later than other. A server that only other has was then retired, or was never used.
func (l StoreList) Supersedes(other StoreList) bool {
	if l.Cluster != other.Cluster || l.Reached == 0 || other.Reached == 0 {
		return false
	}
	return cmp.Or(cmp.Compare(l.Generation, other.Generation), cmp.Compare(l.Reached, other.Reached)) > 0
}

// Has reports whether a server is listed at addr.
func (l StoreList) Has(addr string) bool {
	return slices.ContainsFunc(l.Servers, func(s StoreServer) bool { return s.Addr == addr })
}

// After returns the list that the server at addr keeps, if it had l and has then seen a registry with the list seen.
func (l StoreList) After(seen StoreList, addr string) StoreList {
	switch {
	case seen.Reached == 0, l.Supersedes(seen):
		return l
	case l.Reached == 0, seen.Supersedes(l):
		return seen
	case l.Cluster != seen.Cluster && seen.Has(addr):
		return seen
	case l.Cluster != seen.Cluster:
		return l
	}
	// The dates are the same, so the registry may have been put back to just before a server enrolled.
	seen.Servers = slices.Clone(seen.Servers)
	for _, s := range l.Servers {
		if !s.Retiring && !slices.ContainsFunc(seen.Servers, func(other StoreServer) bool { return other.Name == s.Name }) {
			seen.Servers = append(seen.Servers, s)
		}
	}
	return seen
}
