package router

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
)

// Request 2 is pipelined behind a slow one, and request 3 comes later on another connection.
func TestAPipelinedRequestIsNeverDeliveredAfterALaterOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		actors [3]actor.ID
		idle   time.Duration // idle is how long the slow request goes on after the third has been answered.
		want   string
	}{
		"the later one is for the same actor": {actors: [3]actor.ID{"a", "b", "b"}, want: string(actor.NotDelivered)},
		"the router has forgotten it":         {[3]actor.ID{"a", "b", "b"}, 2 * mailbox.RouterQueueLinger, string(actor.NotDelivered)},
		"the later one is for another actor":  {actors: [3]actor.ID{"a", "a", "b"}, want: "1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newRig(t, 1, 2, func(cfg *node.Config) { cfg.Memory = 1 << 30 })
			a := g.create("a")
			g.create("b")
			server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				req := call(actor.ID(r.Host), r.URL.RawQuery, r.URL.Path)
				req.ArrivalOrder = listener.ConnOf(r)
				res := g.do(0, req)
				fmt.Fprint(w, res.body+string(actor.CodeOf(res.err)))
			})}
			l, err := listener.Listen(t.Context(), "127.0.0.1:0", server)
			g.check(err)
			go server.Serve(l)
			defer server.Close()
			send := func(format string, args ...any) *bufio.Reader {
				conn, err := net.Dial("tcp", l.Addr().String())
				g.check(err)
				t.Cleanup(func() { conn.Close() })
				_, err = fmt.Fprintf(conn, format, args...)
				g.check(err)
				return bufio.NewReader(conn)
			}
			want := func(answers *bufio.Reader, want string) {
				t.Helper()
				resp, err := http.ReadResponse(answers, nil)
				g.check(err)
				if got, _ := io.ReadAll(resp.Body); string(got) != want {
					t.Errorf("got %q, want %q", got, want)
				}
			}

			const rest = " HTTP/1.1\r\nHost: %s\r\n\r\n"
			pipeline := send("GET /block?1"+rest+"GET /?2"+rest, c.actors[0], c.actors[1])
			g.await(func() bool { return g.record(a).Seq == 1 })
			time.Sleep(3 * listener.OrderGap)
			want(send("GET /?3"+rest, c.actors[2]), "3")
			time.Sleep(c.idle)
			close(g.proceed)
			want(pipeline, "1")
			want(pipeline, c.want)
		})
	}
}
