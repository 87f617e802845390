package hostile

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// A tenant sends 40 KB on each of 200 WebSockets that its guest does not read.
func TestSingleBytesOnWebSocketsCannotFillTheNode(t *testing.T) {
	if knownbug.Open(t, "SEC-5") {
		return
	}
	const streams, each = 200, 40_000
	for _, c := range []struct {
		name  string
		write int
	}{{"control", each}, {"single bytes", 1}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t)
			w.must(w.tenant, "PUT /v1/actors/evil-deaf", `{"template": "guest"}`)
			var conns []net.Conn
			for range streams {
				conn, err := w.dial()
				rig.Check(t, err)
				defer conn.Close()
				conn.SetDeadline(time.Now().Add(5 * time.Minute))
				fmt.Fprintf(conn, "GET /v1/actors/evil-deaf/http/deaf HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n"+
					"Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n", w.tenant.Token)
				resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
				rig.Check(t, err)
				if resp.StatusCode != http.StatusSwitchingProtocols {
					break
				}
				conn.Write(make([]byte, 600<<10)) // This closes the guest's window.
				conns = append(conns, conn)
			}
			w.wantBoundedMemory(func(ctx context.Context) {
				sent := 0
				for ; sent < each && ctx.Err() == nil; sent += c.write {
					for _, conn := range conns {
						conn.Write(make([]byte, c.write))
					}
				}
				time.Sleep(time.Second)
				t.Logf("%d bytes were sent on each of %d streams", sent, len(conns))
			})
		})
	}
}
