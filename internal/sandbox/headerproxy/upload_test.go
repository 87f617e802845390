package headerproxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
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

func TestAGuestThatClosesItsSideGetsItsAnswer(t *testing.T) {
	if knownbug.Open(t, "NEW-614") {
		return
	}
	c := newRig(t, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }).connect(site)
	_, err := io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	must(t, err)
	must(t, c.CloseWrite())
	_, err = http.ReadResponse(c.in, nil)
	must(t, err)
}
