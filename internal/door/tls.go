package door

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// secure is a Conn that net/http knows to speak TLS.
type secure struct{ *Conn }

func inner(c net.Conn) *Conn {
	if s, ok := c.(secure); ok {
		return s.Conn
	}
	return c.(*Conn)
}

func (s secure) ConnectionState() tls.ConnectionState {
	return s.Conn.Conn.(*tls.Conn).ConnectionState()
}

// HandshakeContext leaves a failure for the first read to find, because net/http would write each to the log.
func (s secure) HandshakeContext(ctx context.Context) error {
	err := s.Conn.Conn.(*tls.Conn).HandshakeContext(ctx)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = s.socket.Write(wholeAnswer(errPlain))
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

	mu     sync.Mutex
	tried  [2]version
	latest *tls.Certificate // that was sound
}

type version struct {
	inode   uint64
	size    int64
	changed unix.Timespec
}

func versionOf(path string) version {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // reading it will say what is wrong
	return version{stat.Ino, stat.Size, stat.Ctim}
}

// LoadTLS returns a Door's TLS. Each handshake gets the certificate that the files then
// hold. While they do not fit together, as in the middle of a renewal, it gets the last that did.
func LoadTLS(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	c := &certificate{cert: certFile, key: keyFile, log: log}
	if err := c.loadLocked(); err != nil {
		return nil, err
	}
	// Not HTTP/2: the kernel can tell of a connection's bytes, but not of one stream's.
	return &tls.Config{GetCertificate: c.get, NextProtos: []string{"http/1.1"}, MinVersion: tls.VersionTLS12}, nil
}

func (c *certificate) versions() [2]version { return [2]version{versionOf(c.cert), versionOf(c.key)} }

func (c *certificate) loadLocked() error {
	c.tried = c.versions()
	pair, err := tls.LoadX509KeyPair(c.cert, c.key)
	if errors.Is(err, unix.EMFILE) { // no fault of the files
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
