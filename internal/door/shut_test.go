package door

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

func TestAShutDoorAnswersAllWhoGotIn(t *testing.T) {
	g := newRig(t)
	go g.server.Serve(g.door)
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var answered atomic.Int64
	var clients sync.WaitGroup
	for range 32 {
		clients.Go(func() {
			for {
				resp, err := client.Post("http://"+g.door.Addr().String(), "", nil)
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
	g.door.Shut()
	clients.Wait()
	for !g.door.Empty() { // or the test times out
		time.Sleep(time.Millisecond)
	}
}
