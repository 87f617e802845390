package network

import (
	"net/netip"
	"testing"
)

// Only an explicit target is looked for in /etc/hosts, and may then be a private address.
func TestANameWithALastDotIsNotTrusted(t *testing.T) {
	for entry, explicit := range map[string]bool{"node.example.test:443": true, "node.example.test.:443": false} {
		p, err := NewPolicy([]string{entry}, new(Machines), nil)
		must(t, err)
		addr, _ := p.alias("node.example.test")
		if to, ok := p.match(netip.AddrPortFrom(addr, 443)); !ok || to.explicit != explicit {
			t.Errorf("%s leads to %+v, %v", entry, to, ok)
		}
	}
}
