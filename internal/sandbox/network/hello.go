package network

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
)

const (
	httpsPort = 443
	// maxHello bounds what is read in search of a TLS ClientHello.
	maxHello = 32 << 10
)

var errOtherSite = errors.New("the guest did not ask for an allowed site")

// checkHello reads the start of what a guest sends to an address that may serve many sites. It returns
// all that the guest sends, if that is TLS for an allowed name. SSH passes too: it cannot name a site.
func checkHello(guest net.Conn, allowed func(name string) bool) (io.Reader, error) {
	var seen bytes.Buffer
	start := bufio.NewReader(io.TeeReader(io.LimitReader(guest, maxHello), &seen))
	head, _ := start.Peek(4)
	ok := string(head) == "SSH-"
	if !ok {
		checkName := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			ok = allowed(canonical(hello.ServerName))
			return nil, errors.ErrUnsupported // This ends the handshake.
		}
		_ = tls.Server(readOnlyConn{guest, start}, &tls.Config{GetConfigForClient: checkName}).Handshake()
	}
	if !ok {
		return nil, errOtherSite
	}
	return io.MultiReader(&seen, guest), nil
}

// readOnlyConn lets crypto/tls read a hello, and not answer it.
type readOnlyConn struct {
	net.Conn
	from io.Reader
}

func (e readOnlyConn) Read(p []byte) (int, error) { return e.from.Read(p) }
func (readOnlyConn) Write([]byte) (int, error)    { return 0, errors.ErrUnsupported }
