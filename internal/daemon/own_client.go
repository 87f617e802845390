package daemon

import (
	"net"
	"path/filepath"

	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

// newBuilder returns a builder that calls this node's own API with a token, so that it can do only what the token may.
func (d *daemon) newBuilder(token string) *builder.Builder {
	scheme := "http://"
	if d.listener.TLS != nil {
		scheme = "https://"
	}
	return e2b.NewBuilder(scheme+d.ownAPIAddr(), token, filepath.Join(d.Bin, "torpor-agent"))
}

func (d *daemon) ownAPIAddr() string {
	own := *d.listener.Addr().(*net.TCPAddr)
	if own.IP.IsUnspecified() {
		own.IP = net.IPv4(127, 0, 0, 1)
	}
	return own.String()
}
