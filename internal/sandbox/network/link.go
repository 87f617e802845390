package network

import (
	"net"
	"net/netip"
)

// The link is a SOCK_SEQPACKET socket pair that carries one Ethernet frame in
// each message. Every guest sees the same addresses, so it can wake on any link.
var (
	HostIP   = netip.MustParseAddr("169.254.7.1") // also the default route and the DNS server
	GuestIP  = netip.MustParseAddr("169.254.7.2")
	HostMAC  = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	GuestMAC = net.HardwareAddr{2, 0, 0, 0, 0, 2}
)

// The shape of the link.
const (
	PrefixLen = 30
	MTU       = 65000
)
