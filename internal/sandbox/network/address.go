package network

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
)

var (
	// metadata lists the clouds' metadata services that are not link-local.
	metadata = prefixes("100.100.100.200/32 168.63.129.16/32 192.0.0.192/32")
	// special lists what IANA keeps off the internet, besides private, loopback, link-local and multicast
	// addresses. It includes Teredo and 6to4, which hide an IPv4 address.
	special = prefixes(`0.0.0.0/8 100.64.0.0/10 192.0.0.0/24 192.0.2.0/24 192.88.99.0/24 198.18.0.0/15 198.51.100.0/24
		203.0.113.0/24 240.0.0.0/4 2001::/23 2001:db8::/32 2002::/16 3fff::/20`)
	globalV6 = netip.MustParsePrefix("2000::/3")
	nat64    = netip.MustParsePrefix("64:ff9b::/96")
)

func prefixes(text string) (list []netip.Prefix) {
	for field := range strings.FieldsSeq(text) {
		list = append(list, netip.MustParsePrefix(field))
	}
	return list
}

func within(list []netip.Prefix, addr netip.Addr) bool {
	return slices.ContainsFunc(list, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// unwrap returns the IPv4 address that an IPv6 one stands for, if there is one.
func unwrap(addr netip.Addr) netip.Addr {
	addr = addr.WithZone("")
	if nat64.Contains(addr) {
		return netip.AddrFrom4([4]byte(addr.AsSlice()[12:]))
	}
	return addr.Unmap()
}

// isLocal reports whether an address means something else on each machine.
func isLocal(addr netip.Addr) bool { return !addr.IsGlobalUnicast() || within(metadata, addr) }

// isPublic reports whether an address is on the public internet.
func isPublic(addr netip.Addr) bool {
	return !isLocal(addr) && !addr.IsPrivate() && !within(special, addr) && (addr.Is4() || globalV6.Contains(addr))
}

// Machines is the addresses of the cluster's machines. It forgets none, since a node
// that has lost its lease is still there. The zero value, and nil, know only this machine's.
type Machines struct {
	mu     sync.Mutex
	ranges map[netip.Prefix]bool
}

// Add takes addresses and ranges, with spaces between them. It skips what is neither.
func (m *Machines) Add(list string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ranges == nil {
		m.ranges = map[netip.Prefix]bool{}
	}
	for field := range strings.FieldsSeq(list) {
		if p, err := ParseRange(field); err == nil {
			m.ranges[p] = true
		}
	}
}

// ParseRange reads ADDRESS or ADDRESS/BITS.
func ParseRange(text string) (netip.Prefix, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return netip.PrefixFrom(unwrap(addr), unwrap(addr).BitLen()), nil
	}
	return netip.ParsePrefix(text)
}

// has reports whether an address is one of the cluster's machines. It asks the kernel each time, since an address may
// be given to this machine at any moment. If the kernel cannot say, the answer is yes.
func (m *Machines) has(addr netip.Addr) bool {
	if own, err := ownAddresses(); err != nil || slices.Contains(own, addr) {
		return true
	}
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for p := range m.ranges {
		if p.Contains(addr) {
			return true
		}
	}
	return false
}

func ownAddresses() (own []netip.Addr, _ error) {
	addrs, err := net.InterfaceAddrs()
	for _, a := range addrs {
		if p, err := netip.ParsePrefix(a.String()); err == nil && !isLocal(p.Addr()) {
			own = append(own, p.Addr())
		}
	}
	return own, err
}

// OwnAddresses lists this machine's addresses, with the public ones first, for the Machines of the other nodes.
func OwnAddresses() string {
	const most = 32 // The list is bounded, because every node holds every node's.
	own, _ := ownAddresses()
	var public, private []string
	for _, addr := range own {
		if isPublic(addr) {
			public = append(public, addr.String())
		} else {
			private = append(private, addr.String())
		}
	}
	return strings.Join(append(public, private...)[:min(len(own), most)], " ")
}
