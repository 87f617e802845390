package headerproxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAnUploadOutlastsAnEarlyAnswer(t *testing.T) {
	const size = 1 << 20
	for name, answer := range map[string]string{
		"with a length": "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok",
		"with no body":  "HTTP/1.1 204 No Content\r\n\r\n",
		"in chunks":     "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			got := make(chan int64, 1)
			c := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
				conn, in, _ := http.NewResponseController(w).Hijack()
				defer conn.Close()
				io.WriteString(conn, answer)
				n, _ := io.CopyN(io.Discard, in, size)
				got <- n
			}).connect(site)
			resp := c.send(fmt.Sprintf("PUT / HTTP/1.1\nHost: example.com\nContent-Length: %d\n\nx", size))
			time.Sleep(200 * time.Millisecond) // This is longer than net/http waits for the rest of a request.
			_, err := io.WriteString(c, strings.Repeat("x", size-1))
			if err == nil {
				_, err = io.ReadAll(resp.Body)
			}
			if n := <-got; n != size || err != nil {
				t.Errorf("the server got %d bytes of %d, and the guest saw %v", n, size, err)
			}
		})
	}
}

func TestAServerThatAnswersEarlyAndClosesEndsTheUpload(t *testing.T) {
	c := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n")
	}).connect(site)
	resp := c.send("PUT / HTTP/1.1\nHost: example.com\nContent-Length: 1000000\n\n")
	if text, err := io.ReadAll(resp.Body); string(text) != "ok" || err != nil {
		t.Errorf("the guest got %q and %v", text, err)
	}
}

// The server learns of the close, and answers all the same.
func TestAGuestThatClosesItsSideGetsItsAnswer(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{
		"with no body": "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n",
		"with a body":  "PUT / HTTP/1.1\r\nHost: example.com\r\nContent-Length: 4\r\n\r\nbody",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRig(t, func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				<-r.Context().Done()
				fmt.Fprintf(w, "got %d of %d", len(body), r.ContentLength)
			}).connect(site)
			_, err := io.WriteString(c, request)
			must(t, err)
			must(t, c.CloseWrite())
			resp, err := http.ReadResponse(c.in, nil)
			must(t, err)
			text, err := io.ReadAll(resp.Body)
			if got := string(text); err != nil || got != "got 0 of 0" && got != "got 4 of 4" {
				t.Errorf("the guest got %q and %v", text, err)
			}
		})
	}
}

// A model would go on with the call, and bill it.
func TestTheServerLearnsThatAGuestHasHungUp(t *testing.T) {
	t.Parallel()
	began, ended := make(chan struct{}), make(chan struct{})
	c := newRig(t, func(_ http.ResponseWriter, r *http.Request) {
		close(began)
		<-r.Context().Done()
		close(ended)
	}).connect(site)
	_, err := io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	must(t, err)
	<-began
	must(t, c.Close())
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("the server still works on the call")
	}
}
