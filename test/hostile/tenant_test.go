package hostile

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
)

// atOnce sends a request on many connections, and reads the answers.
func atOnce(ctx context.Context, c *client.Client, count int, method, path string, header http.Header, body string) {
	var calls sync.WaitGroup
	for range count {
		calls.Go(func() {
			if resp, err := c.Open(ctx, method, path, header, strings.NewReader(body)); err == nil {
				io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
		})
	}
	calls.Wait()
}

// The registry stores each < as six bytes.
var padding = strings.Repeat("<", 16_000)

// GET /snapshots reads every template of the cluster, and only then looks at what the token may see.
func TestListingSnapshotsCannotFillTheNode(t *testing.T) {
	w := newWorld(t)
	header := fmt.Sprintf(`{"host": "a.test", "name": "A", "value": "${secrets.a}%s"}`, padding)
	w.must(w.tenant, "PUT /v1/actors/evil-source", `{"template": "guest", "egress_headers": [`+header+`]}`)
	for i := range 100 {
		w.must(w.tenant, "POST /v1/actors/evil-source/snapshot", fmt.Sprintf(`{"name": "evil-%d"}`, i))
	}
	// Even a sandbox's access token will do, which may see no snapshot at all.
	_, access := w.sandbox(w.tenant, "")
	w.wantBoundedMemory(func(ctx context.Context) {
		atOnce(ctx, w.tenant, 200, http.MethodGet, "/snapshots", http.Header{"X-Api-Key": {access}}, "")
	})
}

// Each of these requests counts as its 1 MiB. Its three bytes for an egress header become 80 in memory, several times over.
func TestSmallJSONCannotFillTheNode(t *testing.T) {
	w := newWorld(t)
	body := `{"egress_headers": [{}` + strings.Repeat(",{}", 349_000) + `]}`
	w.wantBoundedMemory(func(ctx context.Context) {
		atOnce(ctx, w.tenant, 70, http.MethodPatch, "/v1/actors/evil-nobody", nil, body)
	})
}

// The tenant reads all that it is sent, so each of these streams counts as 32 KiB of its share.
func TestAGuestsHeadersCannotFillTheNode(t *testing.T) {
	w := newWorld(t)
	w.must(w.tenant, "PUT /v1/actors/evil-wide", `{"template": "guest"}`)
	w.wantBoundedMemory(func(ctx context.Context) {
		open := 0
		for ; open < 2000 && ctx.Err() == nil; open++ {
			conn, err := w.dial()
			if err != nil {
				break
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			fmt.Fprintf(conn, "GET /v1/actors/evil-wide/http/wide HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", w.tenant.Token)
			status := make([]byte, len("HTTP/1.1 200"))
			io.ReadFull(conn, status)
			if string(status) != "HTTP/1.1 200" {
				break
			}
			go io.Copy(io.Discard, conn)
		}
		t.Logf("%d streams were open", open)
	})
}
