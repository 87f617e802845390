package listener

import (
	"errors"
	"io"
	"net"
	"net/http"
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
