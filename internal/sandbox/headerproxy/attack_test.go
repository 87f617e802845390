package headerproxy

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// serveCarelessly does what many small servers do: it turns a request down, leaves its body unread, and keeps the connection.
// Its one page, /echo, returns a request's body and none of its headers.
func serveCarelessly(w http.ResponseWriter, _ *http.Request) {
	c, buffered, _ := http.NewResponseController(w).Hijack()
	defer c.Close()
	io.WriteString(c, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
	next, err := http.ReadRequest(bufio.NewReader(buffered))
	if err != nil || next.URL.Path != "/echo" {
		return
	}
	body, _ := io.ReadAll(next.Body)
	fmt.Fprintf(c, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func TestTheBodyOfARefusedPostCannotCaptureTheNextRequest(t *testing.T) {
	c := newRig(t, serveCarelessly).connect(site)
	// This is the length of the next request, once it has the key.
	const smuggled = "POST /echo HTTP/1.1\nHost: example.com\nContent-Length: 53\n\n"
	length := len(smuggled) + strings.Count(smuggled, "\n")
	c.send(fmt.Sprintf("POST /missing HTTP/1.1\nHost: example.com\nContent-Length: %d\n\n%s", length, smuggled))
	io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	if answer, _ := io.ReadAll(c.in); len(answer) > 0 {
		t.Errorf("the guest got %q", answer)
	}
}

func TestOnlyARequestWithNoBodyKeepsItsConnection(t *testing.T) {
	c := newRig(t, func(_ http.ResponseWriter, req *http.Request) { io.Copy(io.Discard, req.Body) }).connect(site)
	if c.send("POST / HTTP/1.1\nHost: example.com\nContent-Length: 0\n\n").Close {
		t.Error("the guest was told to close")
	}
	if !c.send("POST / HTTP/1.1\nHost: example.com\nContent-Length: 2\n\nab").Close {
		t.Error("the guest was not told to close")
	}
	c.wantClosed()
}

// Servers of the CGI kind read an underscore in a header's name as a hyphen.
func TestUnderscoresHideNoHeader(t *testing.T) {
	r := newRig(t, nil)
	for _, header := range []string{
		"X_HTTP_Method_Override: TRACE", "Transfer_Encoding: chunked", "Content_Length: 100", "X-Forwarded_Host: evil.test",
	} {
		if resp := r.connect(site).send("POST / HTTP/1.1\nHost: example.com\n" + header + "\n\n"); resp.StatusCode != http.StatusBadRequest {
			t.Errorf("%q got %d", header, resp.StatusCode)
		}
	}
	r.connect(site).send("GET / HTTP/1.1\nHost: example.com\nsession_id: 7\n\n")
	if seen := r.requests(); len(seen) != 1 || seen[0].Header.Get("session_id") != "7" {
		t.Errorf("the server saw %d requests, and should have seen only the harmless one", len(seen))
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// connectAndIdle returns once the proxy has judged the server, and leaves the connection open if the proxy does.
func (r *rig) connectAndIdle() {
	c := r.connect(site)
	io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	http.ReadResponse(c.in, nil)
}

// A tenant may choose the server. A URI of three bytes in a certificate takes some 150 once it has been parsed.
func TestAServersCertificatesCannotFillTheNode(t *testing.T) {
	const connections, mostForEach = 4, 512 << 10
	for _, uris := range []int{9000, 80_000} {
		t.Run(fmt.Sprint(uris, " URIs"), func(t *testing.T) {
			r := newRig(t, nil)
			key := r.proxy.Authority.key
			padding := &x509.Certificate{URIs: slices.Repeat([]*url.URL{{Path: "a"}}, uris)}
			served := &r.server.TLS.Certificates[0]
			before := liveHeap()
			for range connections {
				// Each connection gets another certificate, since crypto/tls shares those that are the same.
				der, err := x509.CreateCertificate(rand.Reader, padding, padding, key.Public(), key)
				must(t, err)
				served.Certificate = [][]byte{served.Certificate[0], der}
				r.connectAndIdle()
			}
			if each := (liveHeap() - before) / connections; each > mostForEach {
				t.Errorf("each connection holds %d KiB", each>>10)
			}
		})
	}
}

// Each read of a secret is a read of the registry, in the batches that also carry the confirms of the node's other actors.
func TestAGuestReadsFewSecretsAtATime(t *testing.T) {
	r := newRig(t, nil)
	r.guest = r.proxy.For([]actor.EgressHeader{{Host: site, Name: "X-Key"}})
	var reading atomic.Int64
	r.proxy.Fill = func(context.Context, actor.EgressHeader) (string, []string, error) {
		defer reading.Add(-1)
		if n := reading.Add(1); n > 8 {
			t.Errorf("%d secrets are being read at once", n)
		}
		time.Sleep(50 * time.Millisecond)
		return "the-key", []string{"the-key"}, nil
	}
	var conns []*guestConn
	for range 16 {
		conns = append(conns, r.connect(site))
	}
	for _, c := range conns {
		io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	}
	for _, c := range conns {
		if resp := c.send(""); resp.StatusCode != http.StatusOK {
			t.Errorf("a request got %d", resp.StatusCode)
		}
	}
}
