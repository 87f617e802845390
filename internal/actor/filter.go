package actor

import (
	"slices"
	"strings"
)

// These begin the entries of an AllowEgress that make up its EgressFilter.
const (
	denyMark  = "e2b-deny="
	allowMark = "e2b-allow="
)

// EgressFilter is what the owner of an E2B sandbox takes away from its network. It never adds to that, so it is no limit:
// whoever may change the actor's limits may set it or take it off.
//
// It is kept among the entries of AllowEgress, so that it follows them into forks and snapshots. See journal/e2b-network.md.
type EgressFilter struct {
	// Deny has addresses and ranges.
	Deny []string
	// Allow has the exceptions to Deny, in any form that AllowEgress takes.
	Allow []string
}

func isFilters(entry string) bool {
	return strings.HasPrefix(entry, denyMark) || strings.HasPrefix(entry, allowMark)
}

// SplitEgress parts the entries of an AllowEgress that give a way out from those of its filter.
func SplitEgress(entries []string) (reach []string, f EgressFilter) {
	for _, entry := range entries {
		if denied, ok := strings.CutPrefix(entry, denyMark); ok {
			f.Deny = append(f.Deny, denied)
		} else if allowed, ok := strings.CutPrefix(entry, allowMark); ok {
			f.Allow = append(f.Allow, allowed)
		} else {
			reach = append(reach, entry)
		}
	}
	return reach, f
}

// Over is the reverse of SplitEgress.
func (f EgressFilter) Over(reach []string) []string {
	entries := slices.Clone(reach)
	for _, denied := range f.Deny {
		entries = append(entries, denyMark+denied)
	}
	for _, allowed := range f.Allow {
		entries = append(entries, allowMark+allowed)
	}
	return entries
}
