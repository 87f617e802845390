package network

import (
	"net"
	"net/netip"
)

// The link is a SOCK_SEQPACKET socket pair that carries one Ethernet frame in
// each message. Every guest sees the same addresses, so it can wake on any link.
var (
	HostIP   = netip.MustParseAddr("169.254.7.1") // HostIP is also the guest's default route and DNS server.
	GuestIP  = netip.MustParseAddr("169.254.7.2")
	HostMAC  = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	GuestMAC = net.HardwareAddr{2, 0, 0, 0, 0, 2}
)

// These are the length of the link's subnet prefix, and its largest frame.
const (
	PrefixLen = 30
	MTU       = 65000
)
