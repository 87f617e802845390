package listener

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// secure has the listener speak TLS. Its certificate is for nobody in particular.
func (g *rig) secure() *rig {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	g.listener.TLS = &tls.Config{Certificates: s.TLS.Certificates}
	return g
}

func (g *rig) shake(c net.Conn, version uint16) *tls.Conn {
	secure := tls.Client(c, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
	g.check(secure.Handshake())
	return secure
}

// say is send for any connection.
func (g *rig) say(c net.Conn, records ...string) net.Conn {
	for _, text := range records {
		_, err := io.WriteString(c, text)
		g.check(err)
	}
	time.Sleep(3 * OrderGap)
	return c
}

func TestALateGoroutineIsNotOvertakenOverTLS(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		t.Run(tls.VersionName(version), func(t *testing.T) {
			t.Parallel()
			g := newRig(t).secure()
			go g.server.Serve(g.listener)
			first := g.say(g.shake(g.dial(), version), "POST /late HTTP/1.1\r\nHost: x\r\n", "Content-Length: 2\r\n\r\n", "h", "i")
			second := g.say(g.shake(g.dial(), version), get("/"))
			close(g.proceed)
			g.want(first, 1)
			g.want(second, 2)
		})
	}
}

// clipped keeps back the last byte of each write, once it is told to.
type clipped struct {
	net.Conn
	clip bool
}

func (c *clipped) Write(p []byte) (int, error) {
	if c.clip {
		_, err := c.Conn.Write(p[:len(p)-1])
		return len(p), err
	}
	return c.Conn.Write(p)
}

func TestNoHandshakeCanHoldUpAnother(t *testing.T) {
	t.Parallel()
	g := newRig(t).secure()
	go g.server.Serve(g.listener)
	g.dial()
	g.send(g.dial(), "\x16\x03")
	g.send(g.dial(), "\x16\x03\x01\x02\x00\x01")
	g.send(g.dial(), get("/"))
	// This one says hello, and never reads the answer.
	hello, mute := net.Pipe()
	defer hello.Close()
	go tls.Client(hello, &tls.Config{InsecureSkipVerify: true}).Handshake()
	go io.Copy(g.dial(), mute)
	half := &clipped{Conn: g.dial()}
	secure := g.shake(half, tls.VersionTLS13)
	half.clip = true
	g.say(secure, get("/"))
	g.say(g.shake(g.dial(), tls.VersionTLS13), strings.Repeat("G", 4095))
	g.want(g.say(g.shake(g.dial(), tls.VersionTLS13), get("/")), 1)
}

func TestOneThatHoldsUpTheOthersTooLongIsRefused(t *testing.T) {
	t.Parallel()
	proceed := make(chan struct{})
	stuck := make(chan struct{})
	g := &rig{
		T: t,
		server: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/stuck" {
				close(stuck)
				<-proceed
			}
			if ConnOf(r).Await(r.Context()) == ErrOvertaken {
				fmt.Fprint(w, -1)
			} else {
				fmt.Fprint(w, 1)
			}
		})},
	}
	var err error
	g.listener, err = Listen(t.Context(), "127.0.0.1:0", g.server)
	g.check(err)
	defer g.server.Close()
	g.listener.maxBlocking = OrderGap
	go g.server.Serve(g.listener)

	first := g.send(g.dial(), get("/stuck"))
	<-stuck
	g.want(g.say(g.say(g.dial()), get("/")), 1)
	close(proceed)
	g.want(first, -1)
	g.want(g.send(first, get("/")), 1)
}

func TestAFrozenServerClosesNobodyWhoHasAsked(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.IdleMemory = 1
	var conns []net.Conn
	for range 20 {
		c := g.dial()
		io.WriteString(c, get("/"))
		conns = append(conns, c)
	}
	for range conns {
		c, err := g.listener.Accept()
		g.check(err)
		defer c.Close()
		time.Sleep(2 * kernelTick)
	}
	if closed := g.listener.ShedCount(); closed > 0 {
		t.Errorf("%d were closed", closed)
	}
}

func TestSparedAnonymousConnsPushOutNoAuthenticatedOne(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.IdleMemory = 16 * plainCost
	_, known := g.answering()
	known.resetAfterAnswer()
	for range 40 {
		// The server is too busy to read what these clients have sent.
		io.WriteString(g.dial(), "GET")
		time.Sleep(2 * kernelTick)
		c, err := g.listener.Accept()
		g.check(err)
		defer c.Close()
	}
	if _, open := g.listener.conns.Load(known); !open {
		t.Error("the authenticated connection was closed")
	}
}

func TestIdleAuthenticatedConnsShutOutNoNewClient(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.IdleMemory = 16 * plainCost
	for i := range 40 {
		g.dial()
		c, err := g.listener.Accept()
		g.check(err)
		defer c.Close()
		if _, open := g.listener.conns.Load(c); !open {
			t.Fatalf("connection %d was closed before it could ask", i)
		}
		c.(*Conn).MarkAuthenticated()
		c.(*Conn).resetAfterAnswer()
	}
	if g.listener.ShedCount() == 0 {
		t.Error("there was room for all")
	}
}

func TestTheServersOwnDelayIsNotTheClients(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.server.ReadHeaderTimeout = time.Nanosecond
	g.listener.StallTimeout = time.Hour
	c := g.send(g.dial(), get("/"))
	go g.server.Serve(g.listener)
	g.want(c, 1)
}

// Whatever is sent, each answer is the handler's or an error of the API's form, and nothing stays behind.
func FuzzRequests(f *testing.F) {
	for _, seed := range []string{
		get("/"),
		get("/") + get("/"),
		"hello\r\n\r\n",
		"GET / HTTP/9.9\r\n\r\n",
		"GET / HTTP/1.1\r\nHost: x\r\nExpect: x\r\n\r\n",
		"POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n" + get("/"),
		"POST / HTTP/1.1\nHost: x\nContent-Length: 3\nTransfer-Encoding: chunked\n\n0\r\n\r\n" + get("/"),
		"POST / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n",
		"OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n",
	} {
		f.Add([]byte(seed))
	}
	var served atomic.Int64
	s := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		served.Add(1)
		io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusNoContent)
	})}
	d, err := Listen(f.Context(), "127.0.0.1:0", s)
	if err != nil {
		f.Fatal(err)
	}
	go s.Serve(d)
	defer s.Close()
	f.Fuzz(func(t *testing.T, data []byte) {
		g, before := &rig{T: t, listener: d}, served.Load()
		c := g.dial()
		c.SetLinger(0) // Otherwise the ports would run out.
		c.Write(data)
		c.CloseWrite()
		for in := bufio.NewReader(c); ; {
			resp, err := http.ReadResponse(in, nil)
			if err != nil {
				break
			}
			if resp.StatusCode != http.StatusNoContent && resp.StatusCode != http.StatusContinue {
				if resp.Header.Get("Torpor-Error") == "" || !resp.Close {
					t.Errorf("got %s %v", resp.Status, resp.Header)
				}
				break
			}
		}
		// Both ways of ending a body, in the first head, may not let a second request in.
		head, _, _ := bytes.Cut(bytes.ToLower(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n"))), []byte("\n\n"))
		c.Close()
		for !d.Empty() || d.IdleBytes() != 0 { // If anything stays behind, the test times out.
			time.Sleep(50 * time.Microsecond)
		}
		ambiguous := bytes.Contains(head, []byte("\ncontent-length:")) && bytes.Contains(head, []byte("\ntransfer-encoding:"))
		if n := served.Load() - before; n > 0 && ambiguous {
			t.Errorf("%d requests were served", n)
		}
	})
}

var idle = flag.Int("idle", 5000, "connections for BenchmarkSweep")

func BenchmarkSweep(b *testing.B) {
	d, err := Listen(b.Context(), "127.0.0.1:0", &http.Server{})
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close()
	d.IdleMemory = 1 << 40
	for range *idle {
		c, err := net.Dial("tcp", d.Addr().String())
		if err != nil {
			b.Fatal(err)
		}
		defer c.Close()
		if c, err = d.Accept(); err != nil {
			b.Fatal(err)
		}
		defer c.Close()
	}
	for b.Loop() {
		d.nextSweep.Store(0)
		d.sweep()
	}
}

// answering returns both ends of a connection whose request has been let in.
func (g *rig) answering() (client *net.TCPConn, server *Conn) {
	client = g.dial()
	c, err := g.listener.Accept()
	g.check(err)
	g.Cleanup(func() { c.Close() })
	server = c.(*Conn)
	server.handled.Store(true)
	server.MarkAuthenticated()
	return client, server
}

func TestMakingRoomLosesNoAnswer(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	client, server := g.answering()
	_, err := io.WriteString(server, "answer")
	g.check(err)
	g.listener.IdleMemory = 1
	server.resetAfterAnswer()
	if got, err := io.ReadAll(client); string(got) != "answer" || err != nil {
		// A reset would have dropped what was yet to be sent.
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAReaderThatGoesOnIsNotCutOff(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.StallTimeout = time.Hour
	client, server := g.answering()
	const size = 64 << 20
	go func() {
		server.Write(make([]byte, size))
		server.Close()
	}()
	first, err := io.CopyN(io.Discard, client, 1<<20)
	g.check(err)
	g.check(server.socket.SetWriteDeadline(time.Now())) // It is as if the write had begun an hour ago.
	if rest, err := io.Copy(io.Discard, client); first+rest != size {
		t.Errorf("got %d bytes of %d: %v", first+rest, size, err)
	}
}
