package daemon

import (
	"net"
	"net/http"
	"testing"
)

func TestAHeldRequestIsAnsweredAtShutdown(t *testing.T) {
	d := &daemon{lifetime: t.Context(), failed: make(chan error, 1)}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	d.serveOn(l, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		go func() { stopped <- d.cleanups[0]() }()
		<-r.Context().Done()
		w.WriteHeader(http.StatusGatewayTimeout)
	})})
	resp, err := http.Get("http://" + l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if err := <-stopped; err != nil || resp.StatusCode != http.StatusGatewayTimeout {
		t.Fatalf("got %s, and then %v", resp.Status, err)
	}
}
