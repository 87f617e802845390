package network

import (
	"context"
	"net"
	"net/netip"
	"strconv"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A node also connects for a tenant: to its webhook, and to the registry of an image that it builds from.
// It then goes only where a guest with the same --allow-egress entries could.

// targetOf returns where a connection to HOST:PORT goes, if it may be tried.
func targetOf(allow []string, machines *Machines, address string) (*Policy, target, error) {
	p, err := NewPolicy(allow, machines, nil)
	if err != nil {
		return nil, target{}, err
	}
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, target{}, actor.Errorf(actor.BadRequest, "%.200q has no valid port", address)
	}
	addr, err := netip.ParseAddr(host)
	if name := canonical(host); err != nil && p.mayLookUp(name) {
		var listed bool
		if addr, listed = p.alias(name); !listed {
			addr = p.aliases.of(name)
		}
	}
	if addr.IsValid() {
		if t, ok := p.match(netip.AddrPortFrom(unwrap(addr), uint16(port))); ok {
			return p, t, nil
		}
	}
	return nil, target{}, actor.Errorf(actor.Forbidden, "the tenant's allow_egress does not allow %.200s", address)
}

// CheckFor refuses a HOST:PORT that DialFor would not even try. It sends nothing.
func CheckFor(allow []string, address string) error {
	_, _, err := targetOf(allow, nil, address)
	return err
}

// DialFor connects to a HOST:PORT that some --allow-egress entries allow.
func DialFor(ctx context.Context, allow []string, machines *Machines, address string) (net.Conn, error) {
	p, t, err := targetOf(allow, machines, address)
	if err != nil {
		return nil, err
	}
	conn, _, err := p.dial(ctx, t, &buffers{send: 64 << 10, receive: 2 << 20})
	if err != nil {
		return nil, err
	}
	return conn, nil
}
