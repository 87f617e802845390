package listener

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// net/http does not watch a connection whose request has a body that nobody has read.
func TestSheddingEndsARequestWhoseBodyIsUnread(t *testing.T) {
	begun, ended := make(chan struct{}), make(chan struct{})
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		ConnOf(r).Pass()
		close(begun)
		<-r.Context().Done()
		close(ended)
	})}
	l, err := Listen(t.Context(), "127.0.0.1:0", server)
	g := &rig{T: t, listener: l}
	g.check(err)
	l.IdleMemory = 8 * plainCost
	defer server.Close()
	go server.Serve(l)
	io.WriteString(g.dial(), "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n")
	<-begun
	for range 32 {
		g.dial()
	}
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Errorf("the request goes on, after %d connections were shed", l.ShedCount())
	}
}

// A signed URL has shown no token while it waits for its search.
func TestLargeHeadsAreShedBeforeAnOlderSmallOne(t *testing.T) {
	begun := make(chan *http.Request)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		ConnOf(r).Pass()
		begun <- r
		<-r.Context().Done()
	})}
	l, err := Listen(t.Context(), "127.0.0.1:0", server)
	g := &rig{T: t, listener: l}
	g.check(err)
	l.IdleMemory = 8 << 20
	defer server.Close()
	go server.Serve(l)
	send := func(padding int) *http.Request {
		io.WriteString(g.dial(), "GET / HTTP/1.1\r\nHost: x\r\nPadding: "+strings.Repeat("a", padding)+"\r\n\r\n")
		return <-begun
	}
	small := send(1)
	for range 50 {
		send(32 << 10)
	}
	if small.Context().Err() != nil || l.ShedCount() == 0 {
		t.Errorf("%d connections were shed, and the small one has the error %v", l.ShedCount(), small.Context().Err())
	}
}
