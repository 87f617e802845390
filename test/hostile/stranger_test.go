package hostile

import (
	"context"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// A stranger sends the head of a request, promises a body of one byte, and hangs up.
// The listener may hold 256 MiB for those who have shown no token.
func TestAStrangerWhoHangsUpCannotFillTheNode(t *testing.T) {
	if knownbug.Open(t, "SEC-1") {
		return
	}
	for _, c := range []struct{ name, target string }{
		{"control", "/v1/actors"},
		{"forged link", "/files?path=a&signature=v1_" + strings.Repeat("A", 43)},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t)
			for range 1000 {
				w.sandbox(w.admin, "")
			}
			request := "POST " + c.target + " HTTP/1.1\r\nHost: x\r\nTorpor-Wait: 5m\r\nContent-Length: 1\r\n" +
				"Padding: " + strings.Repeat("a", 100<<10) + "\r\n\r\n"
			w.wantBoundedMemory(func(ctx context.Context) {
				var sent atomic.Int64
				var strangers sync.WaitGroup
				for range 4 {
					strangers.Go(func() {
						for ctx.Err() == nil && sent.Add(1) <= 20_000 {
							if conn, err := w.dial(); err == nil {
								io.WriteString(conn, request)
								conn.Close()
							}
							time.Sleep(2 * time.Millisecond)
						}
					})
				}
				strangers.Wait()
				t.Logf("%d requests were sent, with no token", sent.Load())
			})
		})
	}
}
