package headerproxy

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

var (
	// forbiddenMethods would have the server send the request back, with its secret, or open a tunnel.
	forbiddenMethods = []string{"TRACE", "TRACK", "CONNECT"}
	// methodOverrides are the headers by which some servers let a request change its method.
	methodOverrides = []string{"X-Http-Method-Override", "X-Http-Method", "X-Method-Override"}
	// guardedHeaders are those with a hyphen in their names that the proxy checks, removes or writes afresh.
	guardedHeaders = append([]string{"Content-Length", "Transfer-Encoding", "X-Forwarded-Host"}, methodOverrides...)
)

// A refusal is the node's own answer to a request that it has not sent on.
type refusal struct {
	status  int
	outcome string
	reason  string
}

func (r *refusal) write(w http.ResponseWriter) {
	w.Header().Set("Connection", "close")
	w.Header().Set("Torpor-Egress-Error", r.outcome)
	http.Error(w, "Torpor did not send this request: "+r.reason, r.status)
}

// admit returns the headers to add to a request, and a watch for their secrets, or why the request may not leave.
func (s *session) admit(r *http.Request) (http.Header, *quoteWatch, *refusal) {
	if refused := s.check(r); refused != nil {
		return nil, nil, refused
	}
	if s.server == nil {
		reason := s.distrust + ". An operator can add a private root with --egress-roots"
		return nil, nil, &refusal{http.StatusBadGateway, "untrusted_server", reason}
	}
	added := http.Header{}
	var secrets []string
	size := 0
	for _, h := range s.headers {
		value, inValue, err := s.fill(r.Context(), h)
		if actor.CodeOf(err) == actor.NotFound {
			return nil, nil, &refusal{http.StatusForbidden, "no_secret", err.Error()}
		}
		if err != nil {
			return nil, nil, &refusal{http.StatusServiceUnavailable, "no_secret", "the secret could not be read: try again"}
		}
		size += len(value)
		if size > maxAddedHeaders {
			return nil, nil, &refusal{http.StatusRequestHeaderFieldsTooLarge, "refused", "its egress headers are too large"}
		}
		added.Set(h.Name, value)
		secrets = append(secrets, inValue...)
	}
	return added, newQuoteWatch(secrets, func() { s.proxy.Count("quoted_secret") }), nil
}

// fill returns a header's value, once it is this connection's turn to read secrets.
func (s *session) fill(ctx context.Context, h actor.EgressHeader) (string, []string, error) {
	select {
	case s.reading <- struct{}{}:
		defer func() { <-s.reading }()
		return s.proxy.Fill(ctx, h)
	case <-ctx.Done():
		return "", nil, ctx.Err()
	}
}

// check refuses a request that could bring the secret to another site, or back to the guest.
func (s *session) check(r *http.Request) *refusal {
	if asksForForbiddenMethod(r) {
		return &refusal{http.StatusMethodNotAllowed, "refused", "TRACE, TRACK and CONNECT are not allowed to this host"}
	}
	if disguisesHeader(r) {
		return &refusal{http.StatusBadRequest, "refused", "a header that routes or frames it is spelt with an underscore"}
	}
	// A server goes by the host in a whole URL, if there is one, and not by the Host header.
	if !strings.HasPrefix(r.RequestURI, "/") {
		return &refusal{http.StatusBadRequest, "refused", "its target must be a path"}
	}
	// One address may serve many sites, and the Host header chooses among them.
	host, port, hasPort := strings.Cut(r.Host, ":")
	if !sameHost(host, s.host) || hasPort && port != s.port {
		return &refusal{http.StatusMisdirectedRequest, "refused", "its Host must be " + s.hostHeader()}
	}
	// After an upgrade to HTTP/2, the guest could name other sites.
	for _, protocol := range r.Header["Upgrade"] {
		if !strings.EqualFold(protocol, "websocket") {
			return &refusal{http.StatusNotImplemented, "refused", "the only upgrade that is allowed to this host is to a WebSocket"}
		}
	}
	return nil
}

func asksForForbiddenMethod(r *http.Request) bool {
	methods := []string{r.Method}
	for _, name := range methodOverrides {
		methods = append(methods, r.Header[name]...)
	}
	return slices.ContainsFunc(methods, func(method string) bool { return slices.Contains(forbiddenMethods, strings.ToUpper(method)) })
}

// disguisesHeader reports whether a request has a guarded header under another name. Servers of the CGI kind read _ as -.
func disguisesHeader(r *http.Request) bool {
	for name := range r.Header {
		if strings.Contains(name, "_") && slices.Contains(guardedHeaders, http.CanonicalHeaderKey(strings.ReplaceAll(name, "_", "-"))) {
			return true
		}
	}
	return false
}

// sameHost reports whether what the guest wrote is a spelling of host.
func sameHost(written, host string) bool {
	return strings.EqualFold(strings.TrimSuffix(written, "."), host)
}

// hostHeader returns the Host of every request that the session sends.
func (s *session) hostHeader() string {
	if s.port == httpsPort {
		return s.host
	}
	return net.JoinHostPort(s.host, s.port)
}

// rewrite makes the request that goes to the server. The headers that concern only one connection are gone already,
// so the guest cannot have an added one removed by naming it in Connection.
func (s *session) rewrite(p *httputil.ProxyRequest, added http.Header) {
	out := p.Out
	out.URL.Scheme = "https"
	out.URL.Host = s.hostHeader()
	out.Host = s.hostHeader()
	out.URL.RawQuery = p.In.URL.RawQuery // ReverseProxy drops the parameters that Go cannot parse.
	keepPath(out.URL, p.In.RequestURI)
	out.Trailer = nil
	out.Header.Del("Expect") // net/http answers it when the body is first read.
	// A secret cannot be found in an answer that is compressed.
	out.Header.Del("Sec-Websocket-Extensions")
	if out.Header["Accept-Encoding"] != nil {
		out.Header.Set("Accept-Encoding", "identity")
	}
	for name, values := range added {
		out.Header[name] = values
	}
	// A server that ignores a body takes it for the start of the next request, and could then take
	// the next real request, secret and all, for a body to store or to echo. So there must be no next request.
	// Nothing in an answer shows that the body was read.
	out.Close = p.In.ContentLength != 0
}

// keepPath has u written with the path of target, which is the guest's own. If a path has one byte
// that net/url would escape, that package decodes all of its escapes, and so makes a slash of %2F.
func keepPath(u *url.URL, target string) {
	path, _, _ := strings.Cut(target, "?")
	switch {
	case strings.HasPrefix(path, "//"):
		// In Opaque, this would be taken for a host. So the bytes that need it are escaped, and the guest's own escapes stay.
		escaped := (&url.URL{Path: path}).EscapedPath()
		u.RawPath = strings.ReplaceAll(escaped, "%25", "%")
	case strings.HasPrefix(path, "/"):
		u.Opaque = path
	}
}
