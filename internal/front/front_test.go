package front

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// echo upgrades a connection, and sends back all that it has read once that has ended.
func echo(w http.ResponseWriter, r *http.Request) {
	conn, _, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
	text, _ := io.ReadAll(conn)
	io.WriteString(conn, r.Header.Get("X-Forwarded-Proto")+" "+string(text))
}

func TestAFrontSpeaksTLSBothWaysAndLetsAStreamEndWhenItStops(t *testing.T) {
	t.Parallel()
	b := newCell(t, "b", "team-b")
	b.guest = echo
	router := httptest.NewTLSServer(http.HandlerFunc(b.serve))
	t.Cleanup(router.Close)
	key, err := x509.MarshalPKCS8PrivateKey(router.TLS.Certificates[0].PrivateKey)
	check(t, err)
	file := filepath.Join(t.TempDir(), "both.pem")
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: router.Certificate().Raw})
	check(t, os.WriteFile(file, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	cells := []Cell{{Name: "b", Routers: []string{router.URL}, Token: "reader-of-b", CA: file}}
	f := serve(t, ctx, Config{Cells: cells, TLSCert: file, TLSKey: file, Log: slog.New(slog.DiscardHandler), probeTimeout: patience})

	r, _ := http.NewRequest(http.MethodGet, "https://"+f.addr, nil)
	r.Host = preview
	r.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"echo"}, "Torpor-Wait": {"2m"}, "X-Forwarded-Proto": {"http"}}
	answer, err := router.Client().Do(r)
	check(t, err)
	defer answer.Body.Close()
	stop()
	for err == nil {
		var conn net.Conn
		if conn, err = net.Dial("tcp", f.addr); err == nil {
			conn.Close()
			time.Sleep(retryEvery)
		}
	}
	stream := answer.Body.(halfCloser)
	io.WriteString(stream, "after the stop")
	check(t, stream.CloseWrite())
	if got, err := io.ReadAll(stream); string(got) != "https after the stop" || err != nil {
		t.Fatalf("the client got %q, and %v", got, err)
	}
}
