// Package headerproxy adds an actor's egress headers to its HTTPS requests, so that the guest never holds a secret.
//
// The guest's network hands it each connection to a host that has such headers. It ends the guest's TLS with a certificate
// of the cluster's egress authority (authority.go), begins its own with the real server (handshake.go), and passes on one
// request at a time (session.go). The guest is hostile, so each request is parsed, checked (request.go) and written afresh.
// An answer that quotes a secret is broken off (quotes.go).
//
// One connection of the guest's is one connection to the server, which the network has already made. So this package
// dials nothing, pools nothing, follows no redirect and repeats no request. The network's rules, bounds and gate all apply as they are.
package headerproxy

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/support/textfile"
)

// Proxy is what all of a node's guests share.
type Proxy struct {
	Authority *Authority
	// Roots are the authorities that may vouch for a real server. Nil means this machine's.
	Roots *x509.CertPool
	// Fill returns a header's value. It is called for each request, so a secret's change or deletion counts at once.
	// secrets has the texts that no answer may quote.
	Fill func(context.Context, actor.EgressHeader) (value string, secrets []string, _ error)
	// Count is told the outcome of each request: "sent", "refused", "no_secret" or "untrusted_server".
	// After "sent" it is also told "quoted_secret", if the answer is broken off for that.
	Count func(outcome string)
}

// LoadRoots returns this machine's authorities, and those in a PEM file. It returns nil if path is empty.
func LoadRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s has no certificate in PEM", path)
	}
	return roots, nil
}

// For returns the interceptor for a guest that has these headers, or nil if it has none.
func (p *Proxy) For(headers []actor.EgressHeader) network.Interceptor {
	if len(headers) == 0 {
		return nil
	}
	return interceptor{proxy: p, headers: headers, reading: make(chan struct{}, maxReading)}
}

// maxReading is how many of a guest's connections may be reading secrets at once. Those reads share
// their batches with the confirms of the node's other actors, so one guest must not fill them.
const maxReading = 8

// interceptor implements network.Interceptor.
type interceptor struct {
	proxy   *Proxy
	headers []actor.EgressHeader
	// reading has a value for each connection that is reading secrets.
	reading chan struct{}
}

func (i interceptor) Covers(name string) bool {
	return slices.ContainsFunc(i.headers, func(h actor.EgressHeader) bool {
		pattern, _ := splitPort(h.Host)
		return closeness(pattern, name) > 0
	})
}

func (i interceptor) Relay(host string, port uint16) network.Relay {
	portText := strconv.Itoa(int(port))
	headers := i.headersFor(host, portText)
	if len(headers) == 0 {
		return nil
	}
	return func(ctx context.Context, guest, server net.Conn) {
		s := &session{proxy: i.proxy, host: host, port: portText, headers: headers, reading: i.reading, ended: make(chan struct{})}
		s.run(ctx, guest, server)
	}
}

// headersFor returns the headers of the one pattern that is closest to a host.
func (i interceptor) headersFor(host, port string) (chosen []actor.EgressHeader) {
	best := 1
	for _, h := range i.headers {
		pattern, itsPort := splitPort(h.Host)
		n := closeness(pattern, host)
		if itsPort != port || n < best {
			continue
		}
		if n > best {
			best = n
			chosen = nil
		}
		// Of two headers with one name, the later counts.
		chosen = slices.DeleteFunc(chosen, func(earlier actor.EgressHeader) bool { return earlier.Name == h.Name })
		chosen = append(chosen, h)
	}
	return chosen
}

// closeness is zero if a pattern does not match a host. It is highest for the host itself, and then for the longest wildcard.
func closeness(pattern, host string) int {
	if pattern == host {
		return len(host) + 1
	}
	domain, isWildcard := strings.CutPrefix(pattern, "*")
	if isWildcard && strings.HasSuffix(host, domain) {
		return len(domain)
	}
	return 0
}

// splitPort takes HOST[:PORT] apart.
func splitPort(text string) (host, port string) {
	host, port, hasPort := strings.Cut(text, ":")
	if !hasPort {
		port = httpsPort
	}
	return host, port
}

const httpsPort = "443"
