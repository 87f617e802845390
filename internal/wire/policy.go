package wire

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	maxRules       = 1024
	connectTimeout = 30 * time.Second
)

// firstAlias begins the made-up addresses of allowed names. It is in a range that is kept for benchmarks (RFC 2544).
var firstAlias = netip.MustParseAddr("198.19.128.1")

// The last label starts with a letter, so that no resolver can take the name for an address.
var hostName = regexp.MustCompile(`^([a-z0-9_][a-z0-9_-]{0,62}\.)*[a-z][a-z0-9_-]{0,62}$`)

// rule is one --allow-egress entry.
type rule struct {
	host string
	port uint16 // 0 for any
	// addr is where the guest finds host. For a name it is made up, and depends only on the
	// template's list, so an address that a guest has cached works after any sleep or move.
	addr   netip.Addr
	isName bool
}

type policy []rule

// CheckAllow refuses a malformed --allow-egress entry.
func CheckAllow(allow []string) error {
	_, err := parsePolicy(allow)
	return err
}

func parsePolicy(allow []string) (policy, error) {
	if len(allow) > maxRules {
		return nil, actor.Errorf(actor.BadRequest, "a template may allow egress to at most %d hosts", maxRules)
	}
	var p policy
	for _, entry := range allow {
		r, ok := parseRule(entry)
		if !ok {
			return nil, actor.Errorf(actor.BadRequest, "cannot allow egress to %.80q: write a host name or an IPv4 address, and perhaps a port, such as pypi.org:443, with no scheme, path or wildcard", entry)
		}
		p = append(p, r)
	}
	taken := map[netip.Addr]bool{}
	for _, r := range p {
		taken[r.addr] = true
	}
	next := firstAlias
	for i, r := range p {
		if r.isName {
			for taken[next] {
				next = next.Next()
			}
			if p[i].addr = p.lookUp(r.host); !p[i].addr.IsValid() {
				p[i].addr, taken[next] = next, true
			}
		}
	}
	return p, nil
}

func parseRule(entry string) (r rule, ok bool) {
	host, port, hasPort := strings.Cut(entry, ":")
	r.host = canonical(host)
	if hasPort {
		n, err := strconv.ParseUint(port, 10, 16)
		if err != nil || n == 0 {
			return r, false
		}
		r.port = uint16(n)
	}
	if addr, err := netip.ParseAddr(r.host); err == nil {
		r.addr = addr
		return r, !addr.IsUnspecified() && !addr.IsMulticast() && addr != HostIP && addr != GuestIP
	}
	r.isName = true
	return r, len(r.host) <= 253 && hostName.MatchString(r.host)
}

func canonical(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// lookUp returns the address of an allowed name, or the zero Addr.
func (p policy) lookUp(name string) netip.Addr {
	for _, r := range p {
		if r.isName && r.host == name {
			return r.addr
		}
	}
	return netip.Addr{}
}

// match finds the rule that allows a connection. A guest's own loopback
// hides the node's, so a rule for the node's loopback is also found at HostIP.
func (p policy) match(to netip.AddrPort) (rule, bool) {
	for _, r := range p {
		loopback := r.host == "localhost" || r.addr.IsLoopback()
		if (r.port == 0 || r.port == to.Port()) && (r.addr == to.Addr() || loopback && to.Addr() == HostIP) {
			return r, true
		}
	}
	return rule{}, false
}

// hostsFile resolves only the names in this machine's /etc/hosts.
var hostsFile = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}}

// publicDNS is replaced by tests.
var publicDNS = net.DefaultResolver

// dial connects to the rule's host. What the operator wrote, in the rule or in /etc/hosts,
// may lead anywhere. What DNS says is up to the name's owner, so it may not lead inwards.
func (r rule) dial(ctx context.Context, port uint16) (*net.TCPConn, error) {
	d := net.Dialer{Timeout: connectTimeout, Resolver: hostsFile}
	if _, err := hostsFile.LookupHost(ctx, r.host); err != nil {
		d.Resolver, d.Control = publicDNS, refuseInward
	}
	c, err := d.DialContext(ctx, "tcp", net.JoinHostPort(r.host, strconv.Itoa(int(port))))
	if err != nil {
		return nil, err
	}
	return c.(*net.TCPConn), nil
}

// metadata lists the clouds' metadata services that are not link-local.
var metadata = []netip.Addr{
	netip.MustParseAddr("100.100.100.200"), netip.MustParseAddr("168.63.129.16"), netip.MustParseAddr("192.0.0.192"),
	netip.MustParseAddr("fd00:ec2::254"), netip.MustParseAddr("fd20:ce::254"),
}

// refuseInward sees the very address that is about to be dialled, so a second answer cannot slip past it.
func refuseInward(_, address string, _ syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	if addr := to.Addr().Unmap(); !addr.IsGlobalUnicast() || slices.Contains(metadata, addr) {
		return fmt.Errorf("an allowed name may not lead to %s", addr)
	}
	return nil
}
