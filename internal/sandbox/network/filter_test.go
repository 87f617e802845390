package network

import (
	"net/netip"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// This test makes no connection, and no lookup.
func TestAFilterThatDeniesAllLeavesOnlyItsExceptions(t *testing.T) {
	t.Parallel()
	f := actor.EgressFilter{Deny: []string{"0.0.0.0/0"}, Allow: []string{"*.allowed.test", "198.51.100.0/24"}}
	p, err := NewPolicy(f.Over([]string{"*"}), nil, nil)
	must(t, err)
	const denied, excepted = "203.0.113.1:443", "198.51.100.1:443"
	named, other := target{host: "a.allowed.test.", port: 443}, target{host: "other.test.", port: 443}
	alias, _ := p.alias("a.allowed.test")
	byAlias, _ := p.match(netip.AddrPortFrom(alias, 443))
	_, reachesPrivate := p.match(netip.MustParseAddrPort(excepted))
	shared := netip.MustParseAddrPort(denied)
	for what, holds := range map[string]bool{
		"an excepted name is looked up":            p.mayLookUp("a.allowed.test"),
		"no other name carries data to DNS":        !p.mayLookUp("other.test"),
		"the node learns which name is wanted":     byAlias == named,
		"an excepted name passes at any address":   p.filter.check(named, denied) == nil,
		"an excepted address passes by any name":   p.filter.check(other, excepted) == nil,
		"nothing else passes":                      p.filter.check(other, denied) != nil,
		"IPv6 is no way around":                    p.filter.check(other, "[2001:db8::1]:443") != nil,
		"a shared address serves the excepted one": p.allowsSite("a.allowed.test", shared),
		"a shared address serves no other site":    !p.allowsSite("other.test", shared) && !p.allowsSite("", shared),
		"an exception adds nothing to the rules":   !reachesPrivate,
	} {
		if !holds {
			t.Errorf("it is not so that %s", what)
		}
	}
}
