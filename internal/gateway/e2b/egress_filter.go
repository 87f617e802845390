package e2b

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// internet is the entry of a template's AllowEgress that allows the whole public internet.
	internet = "*"
	// allTraffic is how the SDK names every address.
	allTraffic = "0.0.0.0/0"
)

// withFilter returns current, an AllowEgress, with the filter that a call asks for in place of any other. wantsInternet may be nil.
func (s *Server) withFilter(current []string, e egressJSON, wantsInternet *bool) ([]string, error) {
	reach, _ := actor.SplitEgress(current)
	f := actor.EgressFilter{Deny: asEntries(e.DenyOut), Allow: asEntries(e.AllowOut)}
	if isFalse(wantsInternet) && !slices.Contains(f.Deny, allTraffic) {
		f.Deny = append(f.Deny, allTraffic)
	}
	entries := f.Over(reach)
	if err := s.CheckLimits(actor.Limits{AllowEgress: entries}); err != nil {
		return nil, err
	}
	if wantsInternet != nil && len(f.Deny) == 0 && !slices.Contains(reach, internet) {
		return nil, beyondTemplate("the internet", reach)
	}
	for _, wanted := range f.Allow {
		if !slices.ContainsFunc(reach, func(given string) bool { return mayOverlap(hostOf(given), hostOf(wanted)) }) {
			return nil, beyondTemplate(wanted, reach)
		}
	}
	return entries, nil
}

func beyondTemplate(wanted string, reach []string) error {
	return actor.Errorf(unsupported, "a sandbox cannot reach %s, since its template allows only %q: make one with another --allow-egress",
		wanted, reach)
}

// asEntries puts the SDK's entries in the form of AllowEgress. It leaves out those of IPv6, which a guest does not have.
// An address such as ::ffff:192.0.2.1, which is how Node.js names a peer, is one of IPv4.
func asEntries(given []string) (entries []string) {
	for _, entry := range given {
		addr, _ := netip.ParseAddr(entry)
		if addr.Is4In6() {
			addr = addr.Unmap()
			entry = addr.String()
		}
		if prefix, err := netip.ParsePrefix(entry); err == nil {
			if prefix.Masked().Addr().Is4In6() {
				prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96)
			}
			addr = prefix.Addr()
			entry = prefix.Masked().String()
		}
		if !addr.Is6() {
			entries = append(entries, entry)
		}
	}
	return entries
}

func hostOf(entry string) string {
	host, _, _ := strings.Cut(entry, ":")
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// mayOverlap reports whether the hosts of two entries can stand for one server. A name may have any address.
func mayOverlap(a, b string) bool {
	rangeA, rangeB := rangeOf(a), rangeOf(b)
	if rangeA.IsValid() || rangeB.IsValid() {
		return !rangeA.IsValid() || !rangeB.IsValid() || rangeA.Overlaps(rangeB)
	}
	covers := func(wide, narrow string) bool { return wide[0] == '*' && strings.HasSuffix(narrow, wide[1:]) }
	return a == b || covers(a, b) || covers(b, a)
}

// rangeOf returns a host as a range of addresses, which is not valid for a name.
func rangeOf(host string) netip.Prefix {
	if !strings.Contains(host, "/") {
		host += "/32"
	}
	prefix, _ := netip.ParsePrefix(host)
	return prefix
}

// describeEgress returns the SDK's options for an AllowEgress. Without a filter, they say what the template allows.
func describeEgress(entries []string) (network map[string]any, hasInternet bool) {
	reach, f := actor.SplitEgress(entries)
	hasInternet = slices.Contains(reach, internet) && !slices.Contains(f.Deny, allTraffic)
	if len(reach) == len(entries) {
		f = actor.EgressFilter{Deny: []string{allTraffic}, Allow: reach}
	}
	return map[string]any{"allowOut": append([]string{}, f.Allow...), "denyOut": append([]string{}, f.Deny...)}, hasInternet
}
