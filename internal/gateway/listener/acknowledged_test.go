package listener

import (
	"context"
	"io"
	"net/http"
	"testing"
)

func TestOnlyAClientThatIsThereAcknowledges(t *testing.T) {
	for _, stays := range []bool{true, false} {
		acknowledged := make(chan bool)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !stays {
				<-r.Context().Done()
			}
			http.NewResponseController(w).Flush()
			acknowledged <- ConnOf(r).AwaitAcknowledged(context.Background())
		})}
		l, err := Listen(t.Context(), "127.0.0.1:0", server)
		g := &rig{T: t, listener: l}
		g.check(err)
		defer server.Close()
		go server.Serve(l)
		c := g.dial()
		io.WriteString(c, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
		if !stays {
			c.Close()
		}
		if got := <-acknowledged; got != stays {
			t.Errorf("the client stays: %v, and has acknowledged: %v", stays, got)
		}
	}
}
