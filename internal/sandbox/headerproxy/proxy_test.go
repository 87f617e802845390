package headerproxy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// site is a name in the certificate of httptest's servers.
const site = "example.com"

// rig is a proxy in front of a server that notes the requests that reach it.
type rig struct {
	t      *testing.T
	proxy  *Proxy
	server *httptest.Server
	secret atomic.Value // secret is a string, which is empty once the secret has been deleted.
	// guest, if it is set, serves every connection. Otherwise each has a guest of its own.
	guest network.Interceptor

	mu   sync.Mutex
	seen []*http.Request
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t *testing.T, handle http.HandlerFunc) *rig {
	r := &rig{t: t}
	r.secret.Store("the-key")
	r.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.mu.Lock()
		r.seen = append(r.seen, req)
		r.mu.Unlock()
		if handle != nil {
			handle(w, req)
		}
	}))
	r.server.Config.ErrorLog = log.New(io.Discard, "", 0)
	r.server.StartTLS()
	t.Cleanup(r.server.Close)

	authority, err := NewAuthority([32]byte{1})
	must(t, err)
	r.proxy = &Proxy{Authority: authority, Roots: x509.NewCertPool(), Count: func(string) {}}
	r.proxy.Roots.AddCert(r.server.Certificate())
	r.proxy.Fill = func(context.Context, actor.EgressHeader) (string, []string, error) {
		if value := r.secret.Load().(string); value != "" {
			return value, []string{value}, nil
		}
		return "", nil, actor.Errorf(actor.NotFound, "there is no secret")
	}
	return r
}

func (r *rig) requests() []*http.Request {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seen
}

// dial returns the guest's end of a connection to host. The relay must return once that is closed.
func (r *rig) dial(host string) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(r.t, err)
	defer listener.Close()
	guest, err := net.Dial("tcp", listener.Addr().String())
	must(r.t, err)
	must(r.t, guest.SetDeadline(time.Now().Add(5*time.Minute)))
	accepted, err := listener.Accept()
	must(r.t, err)
	server, err := net.Dial("tcp", r.server.Listener.Addr().String())
	must(r.t, err)

	interceptor := r.guest
	if interceptor == nil {
		interceptor = r.proxy.For([]actor.EgressHeader{{Host: host, Name: "X-Key"}})
	}
	relay := interceptor.Relay(host, 443)
	var relaying sync.WaitGroup
	relaying.Go(func() {
		defer server.Close()
		defer accepted.Close()
		relay(context.Background(), abortable{accepted.(*net.TCPConn)}, abortable{server.(*net.TCPConn)})
	})
	r.t.Cleanup(func() {
		guest.Close()
		relaying.Wait()
	})
	return guest
}

// guestConn is a guest's connection, after its handshake.
type guestConn struct {
	*tls.Conn
	t  *testing.T
	in *bufio.Reader
}

func (r *rig) connect(host string) *guestConn {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(r.proxy.Authority.PEM())
	c := tls.Client(r.dial(host), &tls.Config{ServerName: host, RootCAs: roots})
	must(r.t, c.Handshake())
	return &guestConn{c, r.t, bufio.NewReader(c)}
}

// send writes text with HTTP's line ends, and reads one response.
func (c *guestConn) send(text string) *http.Response {
	c.t.Helper()
	_, err := io.WriteString(c, strings.ReplaceAll(text, "\n", "\r\n"))
	must(c.t, err)
	resp, err := http.ReadResponse(c.in, nil)
	must(c.t, err)
	return resp
}

func (c *guestConn) wantClosed() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.in); err != nil || bytes.Contains(rest, []byte("HTTP/")) {
		c.t.Errorf("the connection gave %q and %v, not its end", rest, err)
	}
}

const plainGet = "GET / HTTP/1.1\nHost: example.com\n\n"

func TestHostileRequestsNeverReachTheServer(t *testing.T) {
	r := newRig(t, nil)
	const host = " HTTP/1.1\nHost: example.com\n"
	for request, status := range map[string]int{
		"GET / HTTP/1.1\nHost: evil.test\n\n":                            421,
		"GET / HTTP/1.1\nHost: example.com.evil.test\n\n":                421,
		"GET / HTTP/1.1\nHost: example.com:8443\n\n":                     421,
		"GET / HTTP/1.0\n\n":                                             421,
		"GET /" + host + "Host: evil.test\n\n":                           400,
		"GET https://evil.test/" + host + "\n":                           400,
		"GET x:https://evil.test/" + host + "\n":                         400,
		"OPTIONS *" + host + "\n":                                        400,
		"PRI * HTTP/2.0\n\nSM\n\n":                                       400,
		"TRACE /" + host + "\n":                                          405,
		"trace /" + host + "\n":                                          405,
		"POST /" + host + "X-HTTP-Method-Override: TRACE\n\n":            405,
		"CONNECT evil.test:443" + host + "\n":                            405,
		"GET /" + host + "Connection: Upgrade\nUpgrade: h2c\n\n":         501,
		"POST /" + host + "Content-Length: 1\nContent-Length: 2\n\nab":   400,
		"POST /" + host + "Transfer-Encoding : chunked\n\n0\n\n":         400,
		"POST /" + host + "Transfer-Encoding: gzip, chunked\n\n0\n\n":    501,
		"GET /" + host + "Long: " + strings.Repeat("a", 40<<10) + "\n\n": 431,
		"GET /" + host + strings.Repeat("A: b\n", 200) + "\n":            431,
	} {
		if resp := r.connect(site).send(request); resp.StatusCode != status {
			t.Errorf("%.80q got %d, not %d", request, resp.StatusCode, status)
		}
	}
	if err := tls.Client(r.dial(site), &tls.Config{ServerName: "evil.test", InsecureSkipVerify: true}).Handshake(); err == nil {
		t.Error("a handshake for another site succeeded")
	}
	plain := r.dial(site)
	io.WriteString(plain, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	if answer, _ := io.ReadAll(plain); bytes.Contains(answer, []byte("HTTP/")) {
		t.Errorf("plain HTTP got %q", answer)
	}
	for _, req := range r.requests() {
		t.Errorf("the server got %s %s for %s", req.Method, req.RequestURI, req.Host)
	}
}

func TestARequestIsWrittenAfresh(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, req *http.Request) { io.Copy(w, req.Body) })
	const smuggled = "GET /smuggled HTTP/1.1\nHost: evil.test\n\n"
	resp := r.connect(site).send("POST /a/../b%2Fc?x=1;y=%zz HTTP/1.1\nHost: EXAMPLE.com.:443\nx-key: mine\nX-Key: mine too\n" +
		"Connection: X-Key\nX-Forwarded-Host: evil.test\nContent-Length: 4\nTransfer-Encoding: chunked\n\n2b\n" + smuggled + "\n0\n\n")
	body, err := io.ReadAll(resp.Body)
	must(t, err)
	seen := r.requests()
	got := fmt.Sprintf("%d %s %s %v %d", len(seen), seen[0].Host, seen[0].RequestURI, seen[0].Header, len(body))
	if want := "1 example.com /a/../b%2Fc?x=1;y=%zz map[Connection:[close] X-Key:[the-key]] 43"; got != want {
		t.Errorf("the server got %s, not %s", got, want)
	}
}

func TestNoRequestFollowsABodyThatTheServerMayIgnore(t *testing.T) {
	r := newRig(t, nil)
	c := r.connect(site)
	c.send("GET / HTTP/1.1\nHost: example.com\nContent-Length: 4\n\nPOST")
	c.wantClosed()
	if !r.requests()[0].Close {
		t.Error("the server was not told to close")
	}
}

func TestAnUpgradeThatTheServerDeclinesOpensNoTunnel(t *testing.T) {
	r := newRig(t, nil)
	c := r.connect(site)
	c.send("GET / HTTP/1.1\nHost: example.com\nConnection: Upgrade\nUpgrade: websocket\n\n")
	if resp := c.send("GET / HTTP/1.1\nHost: evil.test\n\n"); resp.StatusCode != http.StatusMisdirectedRequest {
		t.Errorf("the next request got %d", resp.StatusCode)
	}
}

func TestAnUpgradedConnectionCarriesBytesUntilItCloses(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		c, buffered, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		io.WriteString(c, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		io.CopyN(c, buffered, 4)
	})
	c := r.connect(site)
	c.send("GET / HTTP/1.1\nHost: example.com\nConnection: Upgrade\nUpgrade: websocket\n\n")
	io.WriteString(c, "ping")
	if got, err := io.ReadAll(c.in); string(got) != "ping" || err != nil {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestAServerThatCannotProveItsNameGetsNoRequest(t *testing.T) {
	r := newRig(t, nil)
	otherName := r.connect("other.test").send("GET / HTTP/1.1\nHost: other.test\n\n")
	r.proxy.Roots = x509.NewCertPool()
	unknownRoot := r.connect(site).send(plainGet)
	if otherName.StatusCode != http.StatusBadGateway || unknownRoot.StatusCode != http.StatusBadGateway || len(r.requests()) > 0 {
		t.Errorf("got %d and %d, and the server saw %d requests", otherName.StatusCode, unknownRoot.StatusCode, len(r.requests()))
	}
}

func TestAnOpenConnectionSeesAChangeOfTheSecret(t *testing.T) {
	r := newRig(t, nil)
	c := r.connect(site)
	c.send(plainGet)
	r.secret.Store("the-next")
	c.send(plainGet)
	r.secret.Store("")
	refused := c.send(plainGet)
	seen := r.requests()
	if len(seen) != 2 || seen[1].Header.Get("X-Key") != "the-next" || refused.StatusCode != http.StatusForbidden {
		t.Errorf("the server saw %d requests, and the third got %d", len(seen), refused.StatusCode)
	}
}

func TestTheGuestSeesTheServerClose(t *testing.T) {
	r := newRig(t, nil)
	c := r.connect(site)
	c.send(plainGet)
	r.server.CloseClientConnections()
	c.wantClosed()
}

func TestABrokenResponseIsBrokenForTheGuest(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, req *http.Request) {
		c, _, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		if req.URL.Path == "/short" {
			io.WriteString(c, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n")
		} else {
			fmt.Fprintf(c, "%s\r\n\r\n", req.Header.Get("X-Key"))
		}
	})
	if body, err := io.ReadAll(r.connect(site).send("GET /short HTTP/1.1\nHost: example.com\n\n").Body); err == nil {
		t.Errorf("%q passed for a whole body", body)
	}
	c := r.connect(site)
	io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	if answer, _ := io.ReadAll(c); len(answer) > 0 || len(r.requests()) != 2 {
		t.Errorf("a response that is not HTTP gave %q, after %d requests", answer, len(r.requests()))
	}
}

func TestSecretsAndResponsesCannotFillTheNode(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		for i := range maxResponseFields + 1 {
			w.Header().Set(fmt.Sprint("H", i), "a")
		}
	})
	c := r.connect(site)
	io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	c.wantClosed()

	r.secret.Store(strings.Repeat("a", maxAddedHeaders+1))
	if resp := r.connect(site).send(plainGet); resp.StatusCode != http.StatusRequestHeaderFieldsTooLarge || len(r.requests()) != 1 {
		t.Errorf("got %d, and the server saw %d requests", resp.StatusCode, len(r.requests()))
	}
}

func TestTheClosestPatternCounts(t *testing.T) {
	i := interceptor{headers: []actor.EgressHeader{
		{Host: "*.b.test", Name: "A", Value: "near"},
		{Host: "a.b.test", Name: "A", Value: "earlier"},
		{Host: "*.test", Name: "B", Value: "far"},
		{Host: "a.b.test", Name: "A", Value: "exact"},
		{Host: "a.b.test:8443", Name: "A", Value: "port"},
	}}
	for to, want := range map[string]string{
		"a.b.test": "exact", "c.d.b.test": "near", "b.test": "far", "ab.test": "far", "a.b.test:8443": "port",
		"test": "", "a.b.test:80": "", "a.b.test.evil": "",
	} {
		got := ""
		for _, h := range i.headersFor(splitPort(to)) {
			got += h.Value
		}
		if got != want {
			t.Errorf("%s gets %q, not %q", to, got, want)
		}
	}
}

func TestASeedGivesOneAuthority(t *testing.T) {
	pemOf := func(seed [32]byte) string {
		a, err := NewAuthority(seed)
		must(t, err)
		return string(a.PEM())
	}
	first := pemOf([32]byte{1})
	tooLarge := [32]byte(bytes.Repeat([]byte{0xff}, 32))
	if first != pemOf([32]byte{1}) || first == pemOf(tooLarge) {
		t.Error("the certificate does not follow from the seed")
	}
}

// abortable can be reset, as a guest's real connection can.
type abortable struct{ *net.TCPConn }

func (c abortable) Abort() {
	_ = c.SetLinger(0)
	c.Close()
}

func TestAnAnswerThatIsBrokenOffNeverLooksWholeToAnOldGuest(t *testing.T) {
	for _, brokenOff := range []bool{false, true} {
		begun := make(chan struct{})
		r := newRig(t, func(w http.ResponseWriter, req *http.Request) {
			io.WriteString(w, "the first half")
			w.(http.Flusher).Flush()
			select {
			case <-begun:
			case <-req.Context().Done():
			}
			if brokenOff {
				panic(http.ErrAbortHandler)
			}
		})
		resp := r.connect(site).send("GET / HTTP/1.0\nHost: " + site + "\n\n")
		close(begun)
		if body, err := io.ReadAll(resp.Body); (err != nil) != brokenOff {
			t.Errorf("broken off: %v, and the guest read %q with the error %v", brokenOff, body, err)
		}
	}
}
