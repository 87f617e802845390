package headerproxy

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"
)

const (
	// handshakeTimeout bounds the server's handshake. The guest's has no bound, since the guest may be waiting for a worker.
	handshakeTimeout = time.Minute
	// A connection keeps all of the server's certificates, also those that nobody has signed, and they grow when they are parsed.
	// URIs grow fifty times, which is the most by far. Real handshakes have under 10 KiB, and hardly any URIs.
	maxHandshake = 32 << 10
	maxURIs      = 64
)

var errLargeCertificates = errors.New("the server's certificates are too large")

// handshake begins TLS with the server, and verifies it.
func (s *session) handshake(ctx context.Context, server net.Conn) (*tls.Conn, error) {
	bounded := &handshakeConn{Conn: server}
	secured := tls.Client(bounded, &tls.Config{
		ServerName:       s.host,
		RootCAs:          s.proxy.Roots,
		NextProtos:       []string{"http/1.1"},
		VerifyConnection: refuseManyURIs,
	})
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	bounded.finished = true
	return secured, nil
}

func refuseManyURIs(state tls.ConnectionState) error {
	uris := 0
	for _, certificate := range state.PeerCertificates {
		uris += len(certificate.URIs)
	}
	if uris > maxURIs {
		return errLargeCertificates
	}
	return nil
}

// isDistrust reports whether a handshake failed because of the server's certificates.
func isDistrust(err error) bool {
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	return unverified || errors.Is(err, errLargeCertificates)
}

// handshakeConn gives at most maxHandshake bytes until the handshake has finished.
type handshakeConn struct {
	net.Conn
	read     int
	finished bool
}

func (c *handshakeConn) Read(p []byte) (int, error) {
	if c.finished {
		return c.Conn.Read(p)
	}
	if c.read == maxHandshake {
		return 0, errLargeCertificates
	}
	n, err := c.Conn.Read(p[:min(len(p), maxHandshake-c.read)])
	c.read += n
	return n, err
}
