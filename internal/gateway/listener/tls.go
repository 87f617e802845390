package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/textfile"
)

// tlsConn is a Conn that net/http knows to speak TLS.
type tlsConn struct{ *Conn }

// unwrap returns the Conn behind what Accept returned.
func unwrap(c net.Conn) *Conn {
	if s, ok := c.(tlsConn); ok {
		return s.Conn
	}
	return c.(*Conn)
}

// ConnectionState is the method by which net/http recognises TLS.
func (s tlsConn) ConnectionState() tls.ConnectionState {
	return s.Conn.Conn.(*tls.Conn).ConnectionState()
}

// HandshakeContext closes the connection after a failure, and leaves that for the first read to find, because net/http
// would write each failure to the log. A client that spoke plain HTTP is told to use TLS.
func (s tlsConn) HandshakeContext(ctx context.Context) error {
	err := s.Conn.Conn.(*tls.Conn).HandshakeContext(ctx)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = s.socket.Write(rawResponse(errPlain))
	}
	if err != nil {
		s.Close()
	}
	return nil
}

// certificate is a pair of PEM files, which are read again when they change.
type certificate struct {
	cert, key string
	log       *slog.Logger

	mu sync.Mutex
	// tried holds the versions of the two files at the last attempt to load them.
	tried [2]version
	// latest is the last pair that could be loaded.
	latest *tls.Certificate
}

// version tells whether a file has changed.
type version struct {
	inode   uint64
	size    int64
	changed unix.Timespec
}

func fileVersionOf(path string) version {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // If this fails, reading the file will say what is wrong.
	return version{stat.Ino, stat.Size, stat.Ctim}
}

// LoadTLS returns a configuration for Listener.TLS. Each handshake gets the certificate that the files then hold. While
// they do not fit together, as in the middle of a renewal, it gets the last pair that did.
func LoadTLS(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	c := &certificate{cert: certFile, key: keyFile, log: log}
	if err := c.loadLocked(); err != nil {
		return nil, err
	}
	// HTTP/2 is not offered, because the kernel can tell when a connection's bytes arrived, but not one stream's.
	return &tls.Config{GetCertificate: c.get, NextProtos: []string{"http/1.1"}, MinVersion: tls.VersionTLS12}, nil
}

func (c *certificate) versions() [2]version {
	return [2]version{fileVersionOf(c.cert), fileVersionOf(c.key)}
}

func (c *certificate) loadLocked() error {
	c.tried = c.versions()
	pair, err := textfile.KeyPair(c.cert, c.key)
	if errors.Is(err, unix.EMFILE) {
		// The files are not at fault, so the next handshake tries again.
		c.tried = [2]version{}
	}
	if err != nil {
		return fmt.Errorf("load the certificate %s with the key %s: %w", c.cert, c.key, err)
	}
	c.latest = &pair
	return nil
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	versions := c.versions()
	c.mu.Lock()
	defer c.mu.Unlock()
	if versions != c.tried {
		if err := c.loadLocked(); err != nil {
			c.log.Warn("keeping the last certificate", "error", err)
		} else {
			c.log.Info("serving a new certificate", "expires", c.latest.Leaf.NotAfter)
		}
	}
	return c.latest, nil
}
