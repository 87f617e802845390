package e2b

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyATrustedProxySpeaksForAVisitor(t *testing.T) {
	_, proxies, err := net.ParseCIDR("10.0.0.0/8")
	must(t, err)
	s := New(Config{TrustedProxies: []net.IPNet{*proxies}})
	for _, c := range []struct{ url, peer, forwardedFor, proto, want string }{
		{"https://a/", "192.0.2.1:1", "", "", "https 192.0.2.1"},
		{"https://a/", "[2001:db8::1]:1", "10.0.0.1", "http", "https 2001:db8::1"},
		{"http://a/", "192.0.2.1:1", "192.0.2.2", "https", "http 192.0.2.1"},
		{"http://a/", "10.0.0.1:1", "", "", "http 10.0.0.1"},
		{"http://a/", "10.0.0.1:1", "192.0.2.9, 192.0.2.2", "http, https", "https 192.0.2.2"},
		{"http://a/", "[::ffff:10.0.0.1]:1", "10.0.0.3, 192.0.2.2:80, 10.0.0.2", "https", "https 192.0.2.2"},
		{"http://a/", "10.0.0.1:1", "192.0.2.9, <b>", "javascript", "http 10.0.0.1"},
	} {
		r := httptest.NewRequest(http.MethodGet, c.url, nil)
		r.RemoteAddr = c.peer
		r.Header.Set(headerForwardedFor, c.forwardedFor)
		r.Header.Set(headerForwardedProto, c.proto)
		if from, scheme := s.visitorOf(r); scheme+" "+from.String() != c.want {
			t.Errorf("%+v: got %s %s", c, scheme, from)
		}
	}
}
