package front

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// withGuest returns a cell whose calls a handler answers, and a connection to a front for it.
func withGuest(t *testing.T, guest http.HandlerFunc) (*fakeCell, rawConn) {
	t.Parallel()
	a := newCell(t, "a", "acme")
	a.guest = guest
	return a, start(t, a).connect(a.tokenOf("acme"))
}

func TestAConnectionsRequestsKeepTheirOrderAndTheirTargets(t *testing.T) {
	a, c := withGuest(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.RequestURI) })
	var sent []string
	for i := range 50 {
		sent = append(sent, fmt.Sprintf(`/v1/actors/acme-x/http//a/../%%2F"{%d}?a=%%zz;b`, i))
		c.send("GET "+sent[i]+" HTTP/1.1", "X-Forwarded-For: its own\r\n\r\n")
	}
	for _, target := range sent {
		if got := c.body(c.answer()); got != target {
			t.Fatalf("the answer to %s is %s", target, got)
		}
	}
	calls := a.received()
	for i, r := range calls {
		if r.RequestURI != sent[i] || r.Host != "front" || r.Header.Get("X-Forwarded-For") != "its own" || r.Header["Accept-Encoding"] != nil {
			t.Fatalf("request %d came as %s, for %s, with %v", i, r.RequestURI, r.Host, r.Header)
		}
	}
	if len(slices.CompactFunc(calls, func(a, b *http.Request) bool { return a.RemoteAddr == b.RemoteAddr })) == len(sent) {
		t.Fatal("the connection to the cell was not kept")
	}
}

func TestAPreviewIsToldOfItsVisitor(t *testing.T) {
	t.Parallel()
	b := newCell(t, "b", "team-b")
	start(t, b).do("GET /", "", "Host", preview, "X-Forwarded-For", "192.0.2.1")
	r := b.received()[0]
	if hops := r.Header["X-Forwarded-For"]; !slices.Equal(hops, []string{"192.0.2.1", "127.0.0.1"}) || r.Host != preview {
		t.Fatal("the cell got", r.Host, r.Header)
	}
}

func TestARequestIsNotSentAgainWhenItsConnectionBreaks(t *testing.T) {
	a, c := withGuest(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "break") {
			panic(http.ErrAbortHandler)
		}
	})
	c.send("GET /v1/actors/acme-x/http/ HTTP/1.1", "\r\n")
	c.body(c.answer())
	c.send("GET /v1/actors/acme-x/http/break HTTP/1.1", "\r\n")
	answer := c.answer()
	c.body(answer)
	calls := a.received()
	key := answer.Header.Get("Idempotency-Key")
	if len(calls) != 2 || answer.Header.Get("Torpor-Error") != "unconfirmed" || key == "" || key != calls[1].Header.Get("Idempotency-Key") {
		t.Fatalf("the cell got %d calls, and the client %s with %v", len(calls), answer.Status, answer.Header)
	}
	c.send("GET /v1/actors/acme-x/http/ HTTP/1.1", "\r\n")
	if status := c.answer().StatusCode; status != 200 {
		t.Fatal("the next request got", status)
	}
}

func TestStreamsAndTrailersPassBothWays(t *testing.T) {
	_, c := withGuest(t, func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		control.EnableFullDuplex()
		w.Header()["Content-Type"] = nil
		for word := make([]byte, 6); ; control.Flush() {
			if _, err := io.ReadFull(r.Body, word); err != nil {
				break
			}
			w.Write(word)
		}
		w.Header().Set(http.TrailerPrefix+"Echo", r.Trailer.Get("Sum"))
	})
	c.send("POST /v1/actors/acme-x/http/ HTTP/1.1", "Transfer-Encoding: chunked\r\nTrailer: Sum\r\n\r\n6\r\n<html>\r\n")
	answer := c.answer()
	if _, err := io.ReadFull(answer.Body, make([]byte, 6)); err != nil || answer.Header["Content-Type"] != nil {
		t.Fatal(err, answer.Header)
	}
	io.WriteString(c, "6\r\nsecond\r\n0\r\nSum: 12\r\n\r\n")
	if rest := c.body(answer); rest != "second" || answer.Trailer.Get("Echo") != "12" {
		t.Fatalf("the answer ends in %q, and the trailer %v", rest, answer.Trailer)
	}
}

func TestAnAnswerThatBreaksOffNeverLooksWhole(t *testing.T) {
	for _, version := range []string{"HTTP/1.1", "HTTP/1.0"} {
		t.Run(version, func(t *testing.T) {
			begun := make(chan struct{})
			_, c := withGuest(t, func(w http.ResponseWriter, _ *http.Request) {
				io.WriteString(w, "half")
				http.NewResponseController(w).Flush()
				<-begun
				panic(http.ErrAbortHandler)
			})
			c.send("GET /v1/actors/acme-x/http/ "+version, "\r\n")
			answer := c.answer()
			close(begun)
			if text, err := io.ReadAll(answer.Body); err == nil {
				t.Fatalf("%q looks whole", text)
			}
		})
	}
}

func TestARefusalComesBeforeTheEndOfAnUpload(t *testing.T) {
	_, c := withGuest(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusForbidden)
	})
	c.send("PUT /v1/templates/x HTTP/1.1", "Content-Length: 1000\r\n\r\nsome")
	if answer := c.answer(); answer.StatusCode != 403 || c.body(answer) != "" || !answer.Close {
		t.Fatal("the upload got", answer.Status, answer.Header)
	}
	if _, err := c.in.ReadByte(); err != io.EOF && !errors.Is(err, syscall.ECONNRESET) {
		t.Fatal("the connection was kept:", err)
	}
}

// upgraded returns the two ends of an upgraded connection. The client has sent "early" with its request.
func upgraded(t *testing.T) (rawConn, *net.TCPConn) {
	ends := make(chan *net.TCPConn, 1)
	_, c := withGuest(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nTorpor-Seq: 7\r\n\r\n")
		ends <- conn.(*net.TCPConn)
	})
	c.send("GET /v1/actors/acme-x/http/ HTTP/1.1", "Connection: Upgrade\r\nUpgrade: websocket\r\n\r\nearly")
	if answer := c.answer(); answer.StatusCode != 101 || answer.Header.Get("Torpor-Seq") != "7" || answer.Header.Get("Upgrade") == "" {
		t.Fatal("the upgrade got", answer.Status, answer.Header)
	}
	guest := <-ends
	t.Cleanup(func() { guest.Close() })
	check(t, guest.SetDeadline(time.Now().Add(patience)))
	return c, guest
}

func TestAnUpgradedConnectionPassesEachEndAsItWas(t *testing.T) {
	t.Run("each side closes its half", func(t *testing.T) {
		c, guest := upgraded(t)
		check(t, c.CloseWrite())
		if got, err := io.ReadAll(guest); string(got) != "early" || err != nil {
			t.Fatalf("the guest got %q, and %v", got, err)
		}
		io.WriteString(guest, "late")
		guest.Close()
		if got, err := io.ReadAll(c.in); string(got) != "late" || err != nil {
			t.Fatalf("the client got %q, and %v", got, err)
		}
	})
	for _, who := range []string{"the cell", "the client"} {
		t.Run(who+" resets it", func(t *testing.T) {
			c, other := upgraded(t)
			_, err := io.ReadFull(other, make([]byte, len("early")))
			check(t, err)
			one := c.TCPConn
			if who == "the cell" {
				one, other = other, one
			}
			check(t, errors.Join(one.SetLinger(0), one.Close()))
			if _, err := io.ReadAll(other); !errors.Is(err, syscall.ECONNRESET) {
				t.Fatal("the other side got", err)
			}
		})
	}
}

func TestACallAtARouterThatFallsSilentIsUnconfirmed(t *testing.T) {
	t.Parallel()
	a := newCell(t, "a", "acme")
	thaws := make(chan func(), 1)
	a.guest = func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/freeze" {
			thaws <- a.freeze()
			<-r.Context().Done()
		}
	}
	f := startProbing(t, time.Second, a)
	f.expect(f.do("POST /v1/freeze", a.tokenOf("acme")), 504, "fallen silent")
	f.expect(f.do("POST /v1/later", a.tokenOf("acme"), "Torpor-Wait", noWait), 503, "not_delivered")
	(<-thaws)()
	f.expect(f.do("POST /v1/thawed", a.tokenOf("acme")), 200, "")
	if calls := a.received(); len(calls) != 2 {
		t.Fatalf("the cell got %d calls", len(calls))
	}
}

func TestCallsGoRoundAFrozenRouterAndADeadOne(t *testing.T) {
	t.Parallel()
	a := newCell(t, "a", "acme")
	a.addRouter(t)
	a.addRouter(t)
	a.freeze()
	f := start(t, a)
	for i := range 20 {
		if i == 10 {
			a.routers[1].kill()
		}
		f.expect(f.do("GET /v1/actors", a.tokenOf("acme")), 200, "a")
	}
}
