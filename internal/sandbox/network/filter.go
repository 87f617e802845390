package network

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// filter is an actor.EgressFilter. It is asked only about what the policy's rules allow already.
type filter struct {
	deny, allow []rule
}

// e2bResolver is the DNS server of a sandbox at E2B. Programs that were written for E2B allow or deny it to allow or deny lookups.
// Nothing is ever sent to it from here.
var e2bResolver = netip.MustParseAddrPort("8.8.8.8:53")

func parseFilter(given actor.EgressFilter) (f filter, _ error) {
	if len(given.Deny)+len(given.Allow) > maxRules {
		return f, actor.Errorf(actor.BadRequest, "allowOut and denyOut may have %d entries together", maxRules)
	}
	for _, entry := range given.Deny {
		r, ok := parseRule(entry)
		if !ok || r.kind != oneAddress && r.kind != addressRange {
			return f, actor.Errorf(actor.BadRequest, "denyOut takes addresses and ranges, such as 192.0.2.0/24, and not %.80q", entry)
		}
		f.deny = append(f.deny, r)
	}
	for _, entry := range given.Allow {
		r, ok := parseRule(entry)
		if !ok {
			return f, actor.Errorf(actor.BadRequest, "allowOut takes addresses, ranges, host names and *.DOMAIN, and not %.80q", entry)
		}
		f.allow = append(f.allow, r)
	}
	return f, nil
}

// passesAddress reports whether a real address may be reached, by whatever name.
func (f filter) passesAddress(to netip.AddrPort) bool {
	addr := unwrap(to.Addr())
	covers := func(r rule) bool {
		return r.hasPort(to.Port()) && (r.kind == internet || r.addr == addr || r.prefix.Contains(addr))
	}
	// The node may reach a name by IPv6, which would get around what is denied of that name's IPv4 addresses.
	denied := slices.ContainsFunc(f.deny, covers) || len(f.deny) > 0 && !addr.Is4()
	return !denied || slices.ContainsFunc(f.allow, covers)
}

// passesName reports whether a name may be reached, at whatever address.
func (f filter) passesName(name string, port uint16) bool {
	return slices.ContainsFunc(f.allow, func(r rule) bool { return r.hasName(name) && r.hasPort(port) })
}

// excepts reports whether a name is an exception on some port. Such a name needs a made-up address, as an intercepted one does.
func (f filter) excepts(name string) bool {
	return len(f.deny) > 0 && slices.ContainsFunc(f.allow, func(r rule) bool { return r.hasName(name) })
}

// passesLookup reports whether a name of the guest's choice may go to DNS, where it could carry data out.
func (f filter) passesLookup(name string) bool {
	return f.excepts(name) || f.passesAddress(e2bResolver)
}

// check refuses the address that is about to be dialled for t, if it is denied.
func (f filter) check(t target, address string) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil || f.passesAddress(to) || f.passesName(canonical(t.host), t.port) {
		return err
	}
	return fmt.Errorf("denyOut has %s", to.Addr())
}
