package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const connectTimeout = 30 * time.Second

// Policy says where one guest may connect.
//
// An address that the operator wrote explicitly may be anywhere, and so may such a name from /etc/hosts or an internal
// domain. What the guest chose, through a wildcard or a range, and what public DNS answered, may never lead to a
// machine of the cluster.
type Policy struct {
	rules    []rule
	filter   filter
	machines *Machines
	aliases  aliases
	// interceptor is nil if every connection is only copied.
	interceptor Interceptor
}

// NewPolicy takes a template's --allow-egress entries. saved is what Save returned at the guest's checkpoint, if anything.
func NewPolicy(allow []string, machines *Machines, saved []byte) (p *Policy, err error) {
	p = &Policy{machines: machines}
	reach, given := actor.SplitEgress(allow)
	if p.filter, err = parseFilter(given); err != nil {
		return nil, err
	}
	if p.rules, err = parseRules(reach); err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(saved)) {
		p.aliases.restore(line)
	}
	return p, nil
}

// Save returns what the guest has been told about names under a wildcard, which it may still believe when it wakes.
func (p *Policy) Save() []byte { return p.aliases.save() }

// With returns a policy that has other --allow-egress entries, and knows the names that the guest has looked up under p.
func (p *Policy) With(allow []string) (*Policy, error) { return NewPolicy(allow, p.machines, p.Save()) }

func (p *Policy) find(match func(rule) bool) (rule, bool) {
	if i := slices.IndexFunc(p.rules, match); i >= 0 {
		return p.rules[i], true
	}
	return rule{}, false
}

// has reports whether a rule of some kind allows a port.
func (p *Policy) has(k kind, port uint16) bool {
	return slices.ContainsFunc(p.rules, func(r rule) bool { return r.kind == k && r.hasPort(port) })
}

// allowsName reports whether a name is allowed by a rule for it or for its domain.
func (p *Policy) allowsName(name string, port uint16) bool {
	return slices.ContainsFunc(p.rules, func(r rule) bool { return r.hasName(name) && r.hasPort(port) })
}

// mayLookUp reports whether the guest may look a name up.
func (p *Policy) mayLookUp(name string) bool {
	return isHostName(name) && slices.ContainsFunc(p.rules, func(r rule) bool {
		// A listed name is not of the guest's choice, so it carries no data.
		return (r.hasName(name) || r.kind == internet) && (r.kind == oneName || p.filter.passesLookup(name))
	})
}

// allowsSite reports whether a guest may ask an address that serves many sites for one of them. The empty name stands for all.
func (p *Policy) allowsSite(name string, at netip.AddrPort) bool {
	allowed := p.has(internet, at.Port()) || p.allowsName(name, at.Port())
	return allowed && (p.filter.passesAddress(at) || p.filter.passesName(name, at.Port()))
}

// alias returns the made-up address of a name that is listed or intercepted.
func (p *Policy) alias(name string) (netip.Addr, bool) {
	if r, ok := p.find(func(r rule) bool { return r.kind == oneName && r.host == name }); ok {
		return r.addr, true
	}
	if _, ok := p.find(func(r rule) bool { return r.hasName(name) }); ok || p.intercepts(name) || p.filter.excepts(name) {
		return p.aliases.of(name), true
	}
	return netip.Addr{}, false
}

// lookUp returns the real addresses of a name, for a guest that may use the whole internet.
func (p *Policy) lookUp(ctx context.Context, name string) ([]netip.Addr, error) {
	addrs, err := publicDNS.LookupNetIP(ctx, "ip4", name+".")
	for i, addr := range addrs {
		addrs[i] = addr.Unmap()
	}
	return slices.DeleteFunc(addrs, func(addr netip.Addr) bool { return !addr.Is4() || !isPublic(addr) }), err
}

// A target is where a connection goes.
type target struct {
	host     string
	port     uint16
	explicit bool // explicit is set if the operator wrote this very host.
}

// match finds where a connection to an address in the guest's world should go, if it may be tried.
func (p *Policy) match(to netip.AddrPort) (target, bool) {
	addr := to.Addr()
	port := to.Port()
	isExplicit := func(r rule) bool {
		// A guest's own loopback hides the node's, so a rule for the node's loopback is also found at HostIP.
		loopback := r.host == "localhost" || r.addr.IsLoopback()
		return r.hasPort(port) && (r.addr == addr || loopback && addr == HostIP)
	}
	if r, ok := p.find(isExplicit); ok && r.rooted {
		return target{host: r.host + ".", port: port}, true
	} else if ok {
		return target{host: r.host, port: port, explicit: true}, true
	}
	name := p.aliases.name(addr)
	if r, ok := p.find(func(r rule) bool { return r.kind == oneName && r.addr == addr }); ok {
		name = r.host // That rule is for another port, but a wider rule may allow this one.
	}
	if name != "" {
		allowed := p.allowsName(name, port) || p.has(internet, port)
		// The dot keeps the node's search domains out of the lookup.
		return target{host: name + ".", port: port}, allowed && p.mayLookUp(name)
	}
	return target{host: addr.String(), port: port}, p.inRange(to) || isPublic(addr) && p.has(internet, port)
}

// inRange reports whether a rule for a range of addresses allows a destination.
func (p *Policy) inRange(to netip.AddrPort) bool {
	return slices.ContainsFunc(p.rules, func(r rule) bool { return r.prefix.Contains(to.Addr()) && r.hasPort(to.Port()) })
}

// hostsFile resolves only addresses, and the names in this machine's /etc/hosts.
var hostsFile = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}}

// publicDNS is replaced by tests.
var publicDNS = net.DefaultResolver

// dial connects to t. shared says that it went by a public name, whose address may serve other sites too.
func (p *Policy) dial(ctx context.Context, t target, b *buffers) (_ *net.TCPConn, shared bool, _ error) {
	trusted := true
	d := net.Dialer{Timeout: connectTimeout, Resolver: hostsFile, Control: func(_, address string, socket syscall.RawConn) error {
		if err := p.filter.check(t, address); err != nil {
			return err
		}
		if err := b.setOn(socket); err != nil || trusted {
			return err
		}
		return p.checkDestination(address)
	}}
	if _, err := hostsFile.LookupHost(ctx, t.host); err != nil || !t.explicit {
		d.Resolver = publicDNS
		trusted = t.explicit && actor.IsInternalHost(t.host)
	}
	c, err := d.DialContext(ctx, "tcp", net.JoinHostPort(t.host, strconv.Itoa(int(t.port))))
	if err != nil {
		return nil, false, err
	}
	return c.(*net.TCPConn), !trusted && isHostName(canonical(t.host)), nil
}

// checkDestination refuses an address that is inside the cluster, or otherwise not allowed. It sees the very address
// that is about to be dialled, so a second DNS answer cannot slip past it.
func (p *Policy) checkDestination(address string) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	addr := unwrap(to.Addr())
	port := to.Port()
	if _, ok := p.find(func(r rule) bool { return r.kind == oneAddress && r.addr == addr && r.hasPort(port) }); ok {
		return nil
	}
	inAllowedRange := p.inRange(netip.AddrPortFrom(addr, port)) && !isLocal(addr)
	if (isPublic(addr) || inAllowedRange) && !p.machines.has(addr) {
		return nil
	}
	return fmt.Errorf("an allowed name may not lead to %s", addr)
}
