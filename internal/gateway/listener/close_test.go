package listener

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestAGracefulCloseAnswersAllWhoGotIn(t *testing.T) {
	server := &http.Server{Handler: http.NotFoundHandler()}
	// On this address no other test will take the port once it is free.
	front, err := Listen(t.Context(), "127.0.0.77:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go server.Serve(front)
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var answered atomic.Int64
	var clients sync.WaitGroup
	for range 32 {
		clients.Go(func() {
			for {
				resp, err := client.Post("http://"+front.Addr().String(), "", nil)
				if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" && errors.Is(err, syscall.ECONNREFUSED) {
					return
				} else if err != nil {
					t.Error(err)
					return
				}
				io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
				answered.Add(1)
			}
		})
	}
	for answered.Load() < 100 && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	front.CloseGracefully()
	clients.Wait()
	for !front.Empty() { // If a connection stays open, the test times out.
		time.Sleep(time.Millisecond)
	}
}

func TestOnlyChunksThatAreBrokenOffEndInWhatIsNoChunk(t *testing.T) {
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/sized" {
			w.Header().Set("Content-Length", "5")
		}
		_, _ = io.WriteString(w, "part")
		if r.URL.Path != "/unbegun" {
			_ = http.NewResponseController(w).Flush()
		}
		if r.URL.Path != "/whole" {
			panic(http.ErrAbortHandler)
		}
	})}
	front, err := Listen(t.Context(), "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go server.Serve(front)
	for path, want := range map[string]string{"/cut": "4\r\npart\r\n!", "/whole": "4\r\npart\r\n0\r\n\r\n", "/sized": "part", "/unbegun": ""} {
		conn, err := net.Dial("tcp", front.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
		all, _ := io.ReadAll(conn)
		conn.Close()
		if _, body, _ := strings.Cut(string(all), "\r\n\r\n"); body != want || want == "" && len(all) > 0 {
			t.Errorf("%s gave %q, want the body %q", path, all, want)
		}
	}
}

func TestACloseThatIsToBeAResetIsNotAnnouncedThroughTLS(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	wasRead := make(chan struct{})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ConnOf(r).ResetOnClose(true)
		_ = http.NewResponseController(w).Flush()
		<-wasRead
		panic(http.ErrAbortHandler)
	})}
	front, err := Listen(t.Context(), "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	front.TLS = &tls.Config{Certificates: certified.TLS.Certificates}
	defer server.Close()
	go server.Serve(front)
	conn, err := tls.Dial("tcp", front.Addr().String(), certified.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
	_, _ = conn.Read(make([]byte, 1))
	close(wasRead)
	if all, err := io.ReadAll(conn); err == nil {
		t.Errorf("the answer has ended cleanly after %q", all)
	}
}
