package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
)

func TestABodyThatCanBeReadOnlyOnceGoesRoundARouterThatIsDown(t *testing.T) {
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Write(body)
	}))
	defer up.Close()
	c := New("http://down.test", "token")
	c.HTTP = &http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, network, addr string) (net.Conn, error) {
		if addr != up.Listener.Addr().String() {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		return net.Dial(network, addr)
	}}}
	r, w := io.Pipe()
	go func() {
		io.WriteString(w, "whole")
		w.Close()
	}()
	resp, err := c.Retrying(up.URL).Do(t.Context(), http.MethodPost, "/v1/actors/a/import", nil, r)
	if err != nil || string(resp.Body) != "whole" {
		t.Errorf("the call gave %+v and %v", resp, err)
	}
}
