package handshakes

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// impatient gives up as soon as it would have to wait for the server.
type impatient struct{ *net.TCPConn }

func (c impatient) Read([]byte) (int, error) {
	c.CloseWrite()
	return 0, io.EOF
}

func TestAServerThatHasStalledAnswersNoClientThatHasGivenUp(t *testing.T) {
	var hellos atomic.Int64
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	defer server.Close()
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		hellos.Add(1)
		return nil, nil
	}}
	Bound(server.Config)
	var gone []*net.TCPConn
	for range 20 {
		conn, err := net.DialTCP("tcp", nil, server.Listener.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		tls.Client(impatient{conn}, &tls.Config{ServerName: "example.com"}).Handshake()
		gone = append(gone, conn)
	}
	for _, conn := range gone { // The server's kernel must have each close, however busy the machine is.
		raw, _ := conn.SyscallConn()
		for unacknowledged := 1; unacknowledged > 0; time.Sleep(time.Millisecond) {
			raw.Control(func(fd uintptr) { unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		}
	}

	server.StartTLS()
	for _, conn := range gone {
		io.Copy(io.Discard, conn)
	}
	resp, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if n := hellos.Load(); n != 1 {
		t.Errorf("the server has answered %d hellos, and only one had a client", n)
	}
}
