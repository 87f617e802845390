package e2b

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// This file says what a guest's server sees of a request to one of its ports: what it would behind any reverse proxy.
// See journal/previews.md.

const (
	headerForwardedFor   = "X-Forwarded-For"
	headerForwardedHost  = "X-Forwarded-Host"
	headerForwardedProto = "X-Forwarded-Proto"

	// portInMask stands for the port in maskRequestHost.
	portInMask = "${PORT}"
)

// tokenHeaders may hold a token of Torpor's, or a credential of the guest's own.
var tokenHeaders = []string{headerAccess, headerAPIKey, "Authorization"}

// takeTokens removes Torpor's own tokens from a request's headers, and returns them. Any other value is the guest's.
func (s *Server) takeTokens(h http.Header) (texts []string) {
	for _, name := range tokenHeaders {
		h[name] = slices.DeleteFunc(h[name], func(value string) bool {
			before := len(texts)
			for word := range wordsIn(value) {
				if s.Tokens.IsOurs(s.tokenIn(word)) {
					texts = append(texts, word)
				}
			}
			return len(texts) > before
		})
		if len(h[name]) == 0 {
			delete(h, name)
		}
	}
	return texts
}

// wordsIn splits the value of one of the tokenHeaders.
func wordsIn(value string) iter.Seq[string] {
	return strings.FieldsFuncSeq(value, func(c rune) bool { return c == ' ' || c == '\t' || c == ',' })
}

// ofOneAttempt has the headers that say how a request travels, and not who asks or for what. A retry may change them.
var ofOneAttempt = map[string]bool{
	"Connection": true, "Keep-Alive": true, "Content-Length": true, "Expect": true, "Traceparent": true, "Tracestate": true,
	headerID: true, headerPort: true, headerTraffic: true,
}

// visitorIn returns the Way.Visitor of a request. Any header may hold a credential of the guest's, so all count.
// It follows takeTokens. A host that is only an address names a router, and a retry may go to another.
func (s *Server) visitorIn(r *http.Request) func(trailer http.Header) string {
	from, scheme := s.visitorOf(r)
	host := (&url.URL{Host: r.Host}).Hostname()
	if net.ParseIP(host) != nil {
		host = ""
	}
	header := r.Header.Clone()
	maps.DeleteFunc(header, func(name string, _ []string) bool { return ofOneAttempt[name] || strings.HasPrefix(name, "Torpor-") })
	return func(trailer http.Header) string {
		return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %s %q %q %q", from, scheme, host, header, trailer)))
	}
}

// describeVisit returns the headers that tell the guest where a request came from, and under which name.
// It drops what the visitor claims about that.
func (s *Server) describeVisit(r *http.Request, ws registry.Workspace, port int) http.Header {
	from, scheme := s.visitorOf(r)
	for name := range r.Header {
		seenAs := peer.NameAsSeen(name)
		if strings.HasPrefix(seenAs, "X-Forwarded-") || seenAs == "Forwarded" || seenAs == "X-Real-Ip" {
			delete(r.Header, name)
		}
	}
	visit := http.Header{headerForwardedFor: {from.String()}, headerForwardedProto: {scheme}, headerForwardedHost: {r.Host}}
	if ws.HostMask != "" {
		r.Host = strings.ReplaceAll(ws.HostMask, portInMask, strconv.Itoa(port))
	}
	return visit
}

// visitorOf returns the address and the scheme of a request's sender. Only a trusted proxy may speak for another.
func (s *Server) visitorOf(r *http.Request) (from netip.Addr, scheme string) {
	from = addressIn(r.RemoteAddr)
	scheme = "http"
	if r.TLS != nil {
		scheme = "https"
	}
	if !s.trusts(from) {
		return from, scheme
	}
	if told := lastFirst(r.Header[headerForwardedProto])[0]; told == "http" || told == "https" {
		scheme = told
	}
	for _, hop := range lastFirst(r.Header[headerForwardedFor]) { // Each proxy adds the address that it was called from.
		earlier := addressIn(hop)
		if !s.trusts(from) || !earlier.IsValid() {
			break
		}
		from = earlier
	}
	return from, scheme
}

// cameThroughProxy reports whether the other end of a request's connection may not be its client. A false claim harms only its maker.
func (s *Server) cameThroughProxy(r *http.Request) bool {
	has := func(name string) bool { return r.Header[name] != nil }
	marks := []string{headerForwardedProto, headerForwardedFor, "Forwarded", "Via"}
	return slices.ContainsFunc(marks, has) || s.trusts(addressIn(r.RemoteAddr))
}

func (s *Server) trusts(proxy netip.Addr) bool {
	return slices.ContainsFunc(s.TrustedProxies, func(n net.IPNet) bool { return n.Contains(proxy.AsSlice()) })
}

// lastFirst returns the elements of a header's list in reverse. It returns one at least, which may be empty.
func lastFirst(values []string) []string {
	list := strings.Split(strings.ReplaceAll(strings.Join(values, ","), " ", ""), ",")
	slices.Reverse(list)
	return list
}

// addressIn parses an IP address that may have a port. It returns the zero address for any other text.
func addressIn(text string) netip.Addr {
	address, _ := netip.ParseAddr(text)
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}

var maskedHost = regexp.MustCompile(`^([\w.-]{1,253}|\[[0-9a-fA-F:.]{2,45}\])(:[0-9]{1,5})?$`)

func checkHostMask(mask string) error {
	if mask != "" && !maskedHost.MatchString(strings.ReplaceAll(mask, portInMask, "65535")) {
		return actor.Errorf(actor.BadRequest, "maskRequestHost must be a host with an optional port, such as localhost:%s, not %.80q",
			portInMask, mask)
	}
	return nil
}

// replyGone answers a request for a port of a sandbox that does not exist, as E2B's proxy does.
func replyGone(w http.ResponseWriter, id actor.ID) {
	const status = http.StatusBadGateway
	replyWhole(w, status, map[string]any{"code": status, "message": "The sandbox " + wasNotFound, "sandboxId": id})
}
