package headerproxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// serveWithoutReading accepts a POST without reading its body, and keeps the connection.
// Its page /echo returns a request's body, as any service that stores a note does. It never returns a header.
func serveWithoutReading(w http.ResponseWriter, _ *http.Request) {
	c, buffered, _ := http.NewResponseController(w).Hijack()
	defer c.Close()
	io.WriteString(c, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
	next, err := http.ReadRequest(buffered.Reader)
	if err != nil || next.URL.Path != "/echo" {
		return
	}
	body, _ := io.ReadAll(next.Body)
	fmt.Fprintf(c, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func TestTheBodyOfAnAcceptedPostCannotCaptureTheNextRequest(t *testing.T) {
	if knownbug.Open(t, "SEC-3") {
		return
	}
	c := newRig(t, serveWithoutReading).connect(site)
	// This is the length of the next request, once it has the key.
	const smuggled = "POST /echo HTTP/1.1\nHost: example.com\nContent-Length: 53\n\n"
	length := len(smuggled) + strings.Count(smuggled, "\n")
	c.send(fmt.Sprintf("POST /ping HTTP/1.1\nHost: example.com\nContent-Length: %d\n\n%s", length, smuggled))
	io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
	if answer, _ := io.ReadAll(c.in); strings.Contains(string(answer), "the-key") {
		t.Errorf("the guest has read its secret: %q", answer)
	}
}

func TestAServerThatQuotesTheKeyDoesNotGiveItToTheGuest(t *testing.T) {
	if knownbug.Open(t, "SEC-3") {
		return
	}
	r := newRig(t, func(w http.ResponseWriter, req *http.Request) {
		w.Header().Set("X-Rejected-Key", req.Header.Get("X-Key"))
		http.Error(w, "the key "+req.Header.Get("X-Key")+" may not use this model", http.StatusForbidden)
	})
	c := r.connect(site)
	io.WriteString(c, "GET / HTTP/1.1\r\nHost: example.com\r\nConnection: close\r\n\r\n")
	if answer, _ := io.ReadAll(c.in); strings.Contains(string(answer), "the-key") {
		t.Errorf("the guest has read its secret: %q", answer)
	}
}
