package front

import (
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"time"
)

// streamAtFrozenRouter returns a stream that has begun at the first of a cell's two routers. Both are frozen, and the front knows it.
// The stream ends with "late" once finish is closed.
func streamAtFrozenRouter(t *testing.T, upgrade bool) (stream io.Reader, thawOther func(), finish chan struct{}) {
	t.Parallel()
	a := newCell(t, "a", "acme")
	a.addRouter(t)
	other := make(chan struct{})
	a.with(func() { a.routers[1].thawed = other })
	finish = make(chan struct{})
	a.guest = func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/freeze" {
			a.freeze()
			<-r.Context().Done()
			return
		}
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		head := "HTTP/1.1 200 OK\r\n\r\n"
		if upgrade {
			head = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"
		}
		io.WriteString(conn, head)
		select {
		case <-finish:
			io.WriteString(conn, "late")
		case <-t.Context().Done():
		}
	}
	f := startProbing(t, time.Second, a)
	c := f.connect(a.tokenOf("acme"))
	c.send("GET /v1/actors/acme-x/http/ HTTP/1.1", "Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
	stream = c.answer().Body
	if upgrade {
		stream = c.in
	}
	f.expect(f.do("POST /v1/freeze", c.token), 504, "fallen silent")
	return stream, func() { close(other) }, finish
}

func TestAStreamAtASilentRouterIsBrokenOffOnlyIfAnotherIsReady(t *testing.T) {
	t.Parallel()
	for name, upgrade := range map[string]bool{"an answer": false, "an upgrade": true} {
		t.Run(name+", with another router", func(t *testing.T) {
			stream, thawOther, _ := streamAtFrozenRouter(t, upgrade)
			thawOther()
			_, err := io.ReadAll(stream)
			if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal("the stream was not broken off:", err)
			}
		})
		t.Run(name+", with none", func(t *testing.T) {
			stream, _, finish := streamAtFrozenRouter(t, upgrade)
			close(finish)
			if got, err := io.ReadAll(stream); string(got) != "late" || err != nil {
				t.Fatalf("the stream has %q, and %v", got, err)
			}
		})
	}
}
