package network

import (
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

const maxRules = 1024

// firstAlias begins the made-up addresses of listed names. It is in a range that is kept for benchmarks (RFC 2544).
var firstAlias = netip.MustParseAddr("198.19.128.1")

// hostName matches a DNS name. Its last label starts with a letter, so that no resolver can take the name for an
// address.
var hostName = regexp.MustCompile(`^([a-z0-9_][a-z0-9_-]{0,62}\.)*[a-z][a-z0-9_-]{0,62}$`)

func isHostName(name string) bool { return len(name) <= 253 && hostName.MatchString(name) }

// canonical returns a name in lower case, and without a final dot.
func canonical(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// A kind is one of the forms that a rule can have.
type kind uint8

const (
	oneName      kind = iota // pypi.org
	oneAddress               // 10.0.0.7
	domain                   // *.example.com
	addressRange             // 10.1.0.0/16
	internet                 // *
)

// rule is one --allow-egress entry.
type rule struct {
	kind kind
	host string // For a domain, host begins with its dot.
	port uint16 // port is 0 for any port.
	// addr is where the guest finds one name or address. For a name it is made up, and depends only on
	// the template's list, so an address that a guest has cached works after any sleep or move.
	addr   netip.Addr
	prefix netip.Prefix // prefix is set for a range of addresses.
	// rooted is set for a public name that was written with a last dot. It is not looked for in /etc/hosts.
	rooted bool
}

func (r rule) hasPort(port uint16) bool { return r.port == 0 || r.port == port }

func (r rule) hasName(name string) bool {
	return r.kind == oneName && r.host == name || r.kind == domain && strings.HasSuffix(name, r.host)
}

// CheckAllow refuses a malformed --allow-egress entry.
func CheckAllow(allow []string) error {
	_, err := NewPolicy(allow, nil, nil)
	return err
}

// parseRules parses the entries, and gives each listed name a made-up address that no other entry has.
func parseRules(allow []string) (rules []rule, _ error) {
	if len(allow) > maxRules {
		return nil, actor.Errorf(actor.BadRequest, "a template may allow egress to at most %d hosts", maxRules)
	}
	taken := map[netip.Addr]bool{}
	for _, entry := range allow {
		r, ok := parseRule(entry)
		if !ok {
			return nil, actor.Errorf(actor.BadRequest, "cannot allow egress to %.80q: write a host name, *.DOMAIN, an IPv4 address or range, "+
				"or * for the public internet, and perhaps a port, such as pypi.org:443, with no scheme or path", entry)
		}
		rules = append(rules, r)
		taken[r.addr] = true
	}
	next := firstAlias
	aliases := map[string]netip.Addr{}
	for i, r := range rules {
		if r.kind != oneName {
			continue
		}
		if !aliases[r.host].IsValid() {
			for taken[next] {
				next = next.Next()
			}
			aliases[r.host] = next
			taken[next] = true
		}
		rules[i].addr = aliases[r.host]
	}
	return rules, nil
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
		r.kind = oneAddress
		r.addr = addr
		return r, !addr.IsUnspecified() && !addr.IsMulticast() && addr != HostIP && addr != GuestIP
	}
	if prefix, err := netip.ParsePrefix(r.host); err == nil {
		r.kind = addressRange
		r.prefix = prefix
		return r, prefix == prefix.Masked()
	}
	if host == "*" {
		r.kind = internet
		return r, true
	}
	if strings.HasPrefix(r.host, "*.") {
		r.kind = domain
		r.host = r.host[1:]
		return r, isHostName(r.host[1:])
	}
	r.rooted = strings.HasSuffix(host, ".") && !actor.IsInternalHost(r.host)
	return r, isHostName(r.host)
}
