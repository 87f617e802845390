package front

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

// stalledBody runs stall before its first read.
type stalledBody struct {
	io.ReadCloser
	stall func()
}

func (b *stalledBody) Read(p []byte) (int, error) {
	b.stall()
	b.stall = func() {}
	return b.ReadCloser.Read(p)
}

// stalling returns a front for one cell, whose handler is given each request, and the front to pass it to.
func stalling(t *testing.T, a *fakeCell, handle func(http.ResponseWriter, *http.Request, http.Handler)) testFront {
	cell := Cell{Name: a.name, Token: "reader-of-" + a.name, Routers: []string{a.routers[0].URL}}
	cells, err := newCells(Config{Cells: []Cell{cell}, Log: slog.New(slog.DiscardHandler), probeTimeout: patience})
	check(t, err)
	f := &front{directory: directory{cells: cells, changed: make(chan struct{})}}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, f) })}
	l, err := listener.Listen(t.Context(), "127.0.0.1:0", server)
	check(t, err)
	listeners := server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return withLinks(listeners(ctx, c)) }
	go f.follow(t.Context(), cells[0])
	go cells[0].routers[0].watch(t.Context(), cells[0].log)
	go server.Serve(l)
	t.Cleanup(func() { server.Close() })
	return testFront{t, l.Addr().String()}
}

func TestACallThatWasGivenUpDuringAStallIsNotDelivered(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hung up", "hung up, in the body", "overdue", "overdue, in the body"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hangsUp := strings.HasPrefix(name, "hung up")
			a := newCell(t, "a", "acme")
			a.guest = func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }
			f := stalling(t, a, func(w http.ResponseWriter, r *http.Request, front http.Handler) {
				stall := func() {
					for hangsUp && !listener.ConnOf(r).HasHungUp() {
						time.Sleep(time.Millisecond)
					}
					if !hangsUp {
						time.Sleep(2 * leastWait)
					}
				}
				switch {
				case r.Method == http.MethodGet:
				case strings.HasSuffix(name, "body"):
					r.Body = &stalledBody{r.Body, stall}
				default:
					stall()
				}
				// After a stall, net/http may not notice in time that the client has gone. The proxy would ask it, if the context could never end.
				ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
				defer cancel()
				front.ServeHTTP(w, r.WithContext(ctx))
			})
			c := f.connect(a.tokenOf("acme"))
			c.send("GET /v1/actors/acme-x/http/ HTTP/1.1", "\r\n")
			c.body(c.answer())
			wait := leastWait
			if hangsUp {
				wait = patience
			}
			io.WriteString(c, "POST /v1/actors/acme-x/http/ HTTP/1.1\r\nHost: front\r\nAuthorization: Bearer "+c.token+
				"\r\nTorpor-Wait: "+wait.String()+"\r\nContent-Length: 3\r\n\r\nold")
			if hangsUp {
				check(t, c.CloseWrite())
			}
			if answer := c.answer(); answer.Header.Get("Torpor-Error") != "not_delivered" {
				t.Fatal("the call got", answer.Status, c.body(answer))
			}
		})
	}
}

func TestAnUploadIsNotOverdueForASlowWayToItsCell(t *testing.T) {
	t.Parallel()
	a := newCell(t, "a", "acme")
	taken, sent := make(chan struct{}), make(chan struct{})
	f := stalling(t, a, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		body := &checkedBody{c: &call{r: r}}
		_, err := body.Read(make([]byte, 1))
		close(taken)
		<-sent
		time.Sleep(2 * leastWait) // The cell is still taking the first byte.
		if err == nil {
			_, err = io.Copy(io.Discard, body)
		}
		if err != nil {
			t.Error(err)
		}
	})
	c := f.connect("")
	io.WriteString(c, "POST /v1/actors/acme-x/http/ HTTP/1.1\r\nHost: front\r\nTorpor-Wait: 0s\r\nContent-Length: 2\r\n\r\na")
	<-taken
	io.WriteString(c, "b")
	close(sent)
	c.answer()
}

// stallAtEnd stands still once it has read the last bytes.
type stallAtEnd struct{ io.ReadCloser }

func (s stallAtEnd) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	if err == io.EOF {
		time.Sleep(2 * leastWait)
	}
	return n, err
}

func TestASlowUploadExcusesNoLaterStall(t *testing.T) {
	t.Parallel()
	taken := make(chan struct{})
	f := stalling(t, newCell(t, "a", "acme"), func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		r.Body = stallAtEnd{r.Body}
		body := &checkedBody{c: &call{r: r}}
		_, err := body.Read(make([]byte, 1))
		time.Sleep(4 * leastWait) // The cell is taking the first byte.
		close(taken)
		if err == nil {
			_, err = io.Copy(io.Discard, body)
		}
		if err != errOverdue {
			t.Error("the body ended with", err)
		}
	})
	c := f.connect("")
	io.WriteString(c, "POST /v1/actors/acme-x/http/ HTTP/1.1\r\nHost: front\r\nTorpor-Wait: 0s\r\nContent-Length: 2\r\n\r\na")
	<-taken
	io.WriteString(c, "b")
	c.answer()
}

// A router would otherwise see nothing taken for minutes, while a slow client works through the front's buffers.
func TestAFrontReadsLittleAheadOfItsClient(t *testing.T) {
	const piece, size, mostAhead = 64 << 10, 32 << 20, 2 << 20
	var written atomic.Int64
	_, c := withGuest(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		conn.(*net.TCPConn).SetWriteBuffer(2 * piece)
		_, err := io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		for zeros := make([]byte, piece); err == nil && written.Load() < size; written.Add(piece) {
			_, err = conn.Write(zeros)
		}
	})
	check(t, c.SetReadBuffer(2*piece))
	c.send("GET /v1/actors/acme-x/http/ HTTP/1.1", "\r\n")
	body := c.answer().Body
	for read := int64(0); read < size; read += piece {
		if ahead := written.Load() - read; ahead > mostAhead {
			t.Fatalf("the cell is %d KiB ahead of the client", ahead>>10)
		}
		_, err := io.CopyN(io.Discard, body, piece)
		check(t, err)
		time.Sleep(time.Millisecond)
	}
}
